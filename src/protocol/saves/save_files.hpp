// The files of saves on this machine's disk, and which of them this run may use.
#pragma once

#include "protocol/context.hpp"
#include "protocol/saves/image.hpp"

namespace polder {

class SaveFiles {
 public:
  struct Reading {
    bool in_place = false;
    std::vector<Contact> askers;
  };

  SaveFiles(Context& context, bool is_seated, const std::vector<SaveFile>& files);

  const SaveFile* find(const Item& item) const;  // null unless it is written, or being written
  bool is_synced(const Item& item) const;

  void write(SaveFile name, const Frame& frame);
  void note_written(const SaveFile& file);

  // The archive may have the run's origins. They can be read, but are on no disk for that.
  bool is_archived(const Item& item) const { return archived_.contains(item); }
  void note_archived(Pod pod);

  // Begins to read a synced or archived file, unless that is under way.
  Reading& read(const Item& item, bool in_place);
  bool is_reading() const;
  // None if the file was missing or corrupt, or is no longer wanted.
  std::optional<Reading> note_read(const Item& item, bool is_sound);

  void delete_outdated();
  void delete_all();

 private:
  struct File {
    SaveFile name;
    bool synced = false;
    std::optional<Reading> reading;
  };

  bool is_of_this_history(const SaveFile& file) const;
  void delete_earlier_halts();

  Context& context_;
  std::map<Item, File> files_;
  std::map<Item, File> archived_;
  std::vector<SaveFile> foreign_files_;  // of earlier jobs, or that this run has left behind
};

}  // namespace polder
