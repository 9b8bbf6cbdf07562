// A hidden folder with a job's notes on the files of one mount, so a host sees the notes on exactly
// the files that it sees. Each agent appends to a file of its own there, and so needs no lock.
#pragma once

#include <filesystem>

#include "files/changes/note.hpp"
#include "files/changes/unsynced.hpp"
#include "files/changes/versions.hpp"
#include "os/files/file_stamp.hpp"
#include "protocol/timer.hpp"

namespace polder::changes {

// The folder that holds the notebook for this absolute name: the working directory if that is on
// the same mount, and otherwise the mount's highest folder above the name. Both must be writable.
std::filesystem::path home_of_notebook(const std::filesystem::path& name);

// All names that go in and out are absolute.
class Notebook : public NoteIndex {
 public:
  // Names are stored relative to `base`, by default the folder above, as a later run or another
  // host may have that elsewhere.
  explicit Notebook(std::filesystem::path folder, std::filesystem::path base = {});

  void add(const std::string& name, const Author& author, const Note& note);
  void note_end(const Author& author, Stretch stretch);  // of one in which it has changed files

  // Writes what those two have added. Throws std::system_error, and then keeps that for next time.
  void flush();

  // Makes all that it has written or read survive a power cut. Throws std::system_error.
  void sync(DiskWatch* watch = nullptr);

  // Reads what other agents have added.
  void refresh();
  // Gives other runs' notes to the files that have been moved, with a link left in their place.
  void follow_moves_before(std::uint64_t run);
  bool is_read_since(Time then) const { return refreshed_ >= then; }
  bool is_stale() const;  // so that reading it again takes at most a tenth of the time

  // Whether a renamed file has this name only if it has stayed behind as the base moved. If the job
  // was copied, that is the original's file.
  bool may_be_of_original(const std::string& name) const {
    return renamed_under_other_base_.contains(name);
  }

  Versions versions_of(const std::string& name, std::uint64_t run, Pod pod, ViewNumber view) const;
  std::filesystem::path folder_of_overwrites(const std::string& name, std::uint64_t run) const;

 private:
  struct Entry {
    std::string name;  // empty for the end of the stretch `note.last`
    Author author;
    Note note;
    std::string base;  // unless it is the default

    template <class Archive>
    void serialize(Archive& archive) {
      archive(name, author, note, base);
      if constexpr (requires { archive.at_end(); }) {
        if (archive.at_end()) return;
      }
      note.serialize_additions(archive);
    }
  };

  std::filesystem::path folder_on(const std::string& name, const std::string& prefix) const;
  std::string record_of(Entry entry) const;
  std::size_t take_records(std::string_view bytes);
  bool read_news(const std::filesystem::path& file);
  void begin_own_file();

  std::filesystem::path folder_;
  std::filesystem::path base_;
  Unsynced unsynced_;
  std::set<std::string> renamed_under_other_base_;

  std::filesystem::path own_file_;
  std::set<std::pair<std::string, Author>> own_notes_;
  std::size_t own_records_ = 0;
  std::size_t own_bytes_ = 0;
  std::string unwritten_;
  bool is_own_file_whole_ = false;

  std::map<std::filesystem::path, std::size_t> bytes_read_;
  std::optional<std::uint64_t> followed_before_;
  std::optional<Time> refreshed_;
  Duration refresh_time_{};
};

}  // namespace polder::changes
