#include "zarr/kept_write.hpp"

#include <map>

#include "zarr/files.hpp"

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKept = ".polder-kept";
constexpr std::string_view kUntil = "until";
constexpr std::string_view kStore = "store";

void write_file(const fs::path& path, std::string_view bytes, const fs::path& kept) {
  replace_file(path, bytes, kept / "drafts", [] { return true; });
}

Index number_in(const std::string& text) { return std::strtoll(text.c_str(), nullptr, 10); }

}  // namespace

std::vector<fs::path> files_of_array(const fs::path& array) {
  std::vector<fs::path> files;
  if (fs::exists(array / ".zarray")) files.push_back(array / ".zarray");
  for (const fs::path& path : list_folder(array)) {
    if (path.filename().string().find_first_not_of("0123456789.") == std::string::npos)
      files.push_back(path);
  }
  return files;
}

KeptWrite::KeptWrite(const fs::path& array, Index write)
    : array_(array), folder_(array / kKept / std::to_string(write)), write_(write) {}

bool KeptWrite::exists() const { return fs::exists(folder_ / kUntil); }

void KeptWrite::keep_until(Index superstep) const {
  write_file(folder_ / kUntil, std::to_string(superstep), folder_);
}

fs::path KeptWrite::place_of(const fs::path& path) const {
  return folder_ / kStore / path.lexically_relative(array_.parent_path());
}

void KeptWrite::copy_in(const fs::path& path) const {
  if (!exists() || fs::exists(place_of(path))) return;
  if (const auto bytes = read_file(path)) write_file(place_of(path), *bytes, folder_);
}

void KeptWrite::move_array_in() const {
  if (exists()) move_files(files_of_array(array_), place_of(array_));
}

void KeptWrite::put_back() const {
  if (!fs::exists(folder_ / kStore)) return;
  // Readers take an array for whole once it has a description, so those come last.
  std::map<std::pair<bool, fs::path>, std::vector<fs::path>> moves;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder_ / kStore)) {
    const fs::path home = array_.parent_path() / file.path().lexically_relative(folder_ / kStore);
    if (file.is_regular_file())
      moves[{home.filename() == ".zarray", home.parent_path()}].push_back(file);
  }
  for (const auto& [target, files] : moves) move_files(files, target.second);
}

void KeptWrite::drop_others(Index on_disks) const {
  for (const fs::path& other : list_folder(folder_.parent_path())) {
    const Index write = number_in(other.filename());
    const bool is_passed = number_in(read_file(other / kUntil).value_or("")) < on_disks;
    if (write > write_ || (write < write_ && is_passed)) {
      remove_file(other / kUntil);
      fs::remove_all(other);
    }
  }
}

void KeptWrite::drop_all() const {
  KeptWrite(array_, -1).drop_others(0);
  fs::remove_all(folder_.parent_path());
}

}  // namespace polder::zarr
