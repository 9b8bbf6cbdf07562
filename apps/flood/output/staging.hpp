#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace flood {

// Creates the folder. Throws InputError if files cannot be written there.
void prepare_folder(const std::filesystem::path& folder);

// A hidden folder inside the results folder, in which files are written before anybody sees them.
// Each attempt has its own, because a machine that was given up for lost may still be writing.
class Staging {
 public:
  // Makes one, and returns its number.
  static std::uint64_t create(const std::filesystem::path& folder);

  Staging(std::filesystem::path folder, std::uint64_t number);

  const std::filesystem::path& path() const { return path_; }

  // Whether this machine sees it, and nobody has begun to publish it.
  bool is_open() const;

  // Renames everything here over the folder's entries of the same names. False if it is not open.
  bool publish() const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path path_;
};

// Removes the overviews, masks and statistics that a GIS keeps beside a file. It would go on
// showing those in place of a new file's own values.
void remove_side_files(const std::filesystem::path& file);

// Durably, and cutting nothing off, so that several writers of the same bytes may race.
void write_file(const std::filesystem::path& path, std::string_view bytes,
                std::uint64_t offset = 0);

[[noreturn]] void cannot_write(const std::filesystem::path& path, std::string_view reason);

}  // namespace flood
