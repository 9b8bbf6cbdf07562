#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <set>
#include <string_view>

namespace flood {

// Creates the folder. Throws InputError if files cannot be written there.
void prepare_folder(const std::filesystem::path& folder);

// A hidden folder inside the results folder, in which files are written before anybody sees them.
// Each attempt has its own number, because a machine that was given up for lost may still be
// writing.
//
// A replay may make the folder again after it has been published, and fill only a part of it. So
// each writer leaves a mark before it writes, and turns that into its signature afterwards. Only
// a folder that all have signed is published, and it first loses its name, with the marks in it.
class Staging {
 public:
  Staging(std::filesystem::path folder, std::uint64_t number);

  const std::filesystem::path& path() const { return path_; }

  // Unless it exists. It appears with all that `furnish` has put into the folder that it is given.
  void create(const std::function<void(const std::filesystem::path&)>& furnish) const;

  bool exists() const;  // as this machine sees it

  // Runs `write` and signs. False if the folder is not there, or was not the same throughout.
  bool contribute(int writer, const std::function<void()>& write) const;

  // Shows one file at once. It does nothing if the folder is gone.
  void replace(const std::string& name, std::string_view bytes) const;

  // Renames its files over the folder's entries of the same names, if so many writers have signed.
  // It is gone either way.
  bool publish(int writers) const;

  void discard() const;  // under every name that it has had

 private:
  std::filesystem::path folder_;
  std::filesystem::path path_;
};

// Removes the overviews, masks and statistics that a GIS keeps beside a file. It would go on
// showing those in place of a new file's own values.
void remove_side_files(const std::filesystem::path& file);

// Makes the renames in it durable.
void sync_folder(const std::filesystem::path& folder);

// Durably, and cutting nothing off, so that several writers of the same bytes may race.
void write_file(const std::filesystem::path& path, std::string_view bytes);

// As write_file, from any thread, but durable only after `sync`. So many files share a disk's
// commits, and it works while more are made.
class UnsyncedFiles {
 public:
  void write(const std::filesystem::path& path, std::string_view bytes, std::uint64_t offset = 0);
  void sync();

 private:
  std::mutex mutex_;
  std::set<std::string> paths_;
};

[[noreturn]] void cannot_write(const std::filesystem::path& path, std::string_view reason);

}  // namespace flood
