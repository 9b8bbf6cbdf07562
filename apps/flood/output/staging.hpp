#pragma once

#include <filesystem>
#include <string_view>

namespace flood {

// Creates the folder. Throws InputError if files cannot be written there.
void prepare_folder(const std::filesystem::path& folder);

// A hidden folder inside the results folder, in which files are written before anybody sees them.
// Each writer has its own, because a machine that was given up for lost may still be writing.
class Staging {
 public:
  explicit Staging(std::filesystem::path folder);
  ~Staging();
  Staging(const Staging&) = delete;
  Staging& operator=(const Staging&) = delete;

  const std::filesystem::path& path() const { return path_; }

  // Makes everything here durable, and renames it over the folder's entries of the same names.
  void publish();

 private:
  std::filesystem::path folder_;
  std::filesystem::path path_;
};

// Removes the overviews, masks and statistics that a GIS keeps beside a file. It would go on
// showing those in place of a new file's own values.
void remove_side_files(const std::filesystem::path& file);

void write_file(const std::filesystem::path& path, std::string_view bytes);

[[noreturn]] void cannot_write(const std::filesystem::path& path, std::string_view reason);

}  // namespace flood
