#include "cli/remote/results/marks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "files/results/books.hpp"
#include "os/files/folder_listing.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerPrefix = ".polder-collect-";

// A marker holds its launcher's host and --dir, on a line each.
bool is_of_a_lost_dir(const fs::path& marker) {
  std::ifstream file(marker);
  std::string host;
  std::string job;
  std::error_code unknown;
  return std::getline(file, host) && std::getline(file, job) && host == host_name() &&
         fs::status(job, unknown).type() == fs::file_type::not_found;
}

// Removes the markers and drafts of killed launchers: those with that prefix, and those whose --dir
// is gone.
void remove_leftovers(const fs::path& folder, const std::string& prefix) {
  std::error_code ignored;
  for (const fs::path& marker : fs::directory_iterator(folder, ignored)) {
    const std::string name = marker.filename();
    if (!name.starts_with(kMarkerPrefix)) continue;
    if (!name.starts_with(prefix) && !is_of_a_lost_dir(marker)) continue;
    for (const ListedFile& file :
         list_files(folder, {.hidden_prefixes = {".polder-results"}}).files) {
      const std::string other = fs::path(file.name).filename();
      if (other.starts_with(draft_name(name)) || other.starts_with(name))
        fs::remove(folder / file.name, ignored);
    }
  }
}

}  // namespace

// Other jobs may collect to this folder too, and need their markers.
std::string mark_folder(const fs::path& folder, const fs::path& job) {
  std::error_code ignored;
  const fs::path directory = fs::weakly_canonical(fs::absolute(job), ignored);
  const std::string prefix = fmt::format("{}{:016x}-", kMarkerPrefix, fs::hash_value(directory));
  std::string marker = fmt::format("{}{:08x}", prefix, std::random_device()());
  remove_leftovers(folder, prefix);
  write_marker(folder / marker, job);
  return marker;
}

void write_marker(const fs::path& marker, const fs::path& job) {
  std::error_code ignored;
  const fs::path directory = fs::weakly_canonical(fs::absolute(job), ignored);
  fs::create_directories(marker.parent_path(), ignored);
  if (!(std::ofstream(marker) << host_name() << '\n' << directory.native() << '\n'))
    throw UsageError(fmt::format("cannot write to --collect {}", marker.parent_path().string()));
}

std::string receiver_mark(const Order& order) {
  std::string mark = order.marker + '-' + order.name;
  std::ranges::replace(mark, '/', '+');
  return mark;
}

std::string draft_name(const std::string& mark) { return ".draft-" + mark; }

std::string destination_of(const fs::path& folder, const fs::path& name) {
  std::error_code nowhere;
  const fs::path place = fs::canonical(folder / name, nowhere);
  if (nowhere) return "";
  return lies_within(place, folder) ? fs::proximate(place, folder, nowhere) : place;
}

}  // namespace polder::remote
