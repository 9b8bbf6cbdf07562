#include "input/live_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <polder/input.hpp>
#include <set>
#include <thread>
#include <utility>

#include "core/results.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kVersionNumbers = 1'000'000'000'000;

// A file, or a folder and all in it.
std::set<fs::path> all_in(const fs::path& path) {
  std::set<fs::path> paths{path};
  if (fs::is_directory(path)) paths.insert(fs::recursive_directory_iterator(path), {});
  return paths;
}

LiveFile::Stamp stamp_of(const fs::path& store) {
  LiveFile::Stamp stamp;
  for (const fs::path& path : all_in(store)) {
    struct stat file {};
    if (::stat(path.c_str(), &file) != 0)
      throw fs::filesystem_error("stat", path, {errno, std::generic_category()});
    stamp[path] = {file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  }
  return stamp;
}

// Saves will count on it.
void sync_to_disk(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const std::error_code error(::fsync(descriptor) == 0 ? 0 : errno, std::generic_category());
  ::close(descriptor);
  if (error) throw fs::filesystem_error("cannot sync", path, error);
}

// Syncs a file or folder, and returns a digest of all in it.
std::uint64_t seal(const fs::path& copy) {
  Fingerprint digest;
  std::string bytes(1 << 20, '\0');
  for (const fs::path& path : all_in(copy)) {
    digest.add(path.lexically_relative(copy).string());
    for (std::ifstream file(path); file.read(bytes.data(), std::ssize(bytes)).gcount() > 0;) {
      digest.add(std::string_view(bytes.data(), file.gcount()));
    }
    sync_to_disk(path);
  }
  return digest.value();
}

}  // namespace

LiveFile::LiveFile(RasterFile file, double start_time, std::chrono::milliseconds least_standing)
    : file_(std::move(file)),
      path_((fs::path(file_.path) / "").parent_path()),
      start_time_(start_time),
      least_standing_(least_standing) {}

// Nothing in a folder tells that it is half rewritten. So it must stand for a period of the run,
// where there is one before, and for the least time, however often it is read meanwhile. A change
// during the wait shows in copy().
bool LiveFile::has_stood(const Stamp& stamp, double now) {
  if (stamp.size() == 1) return true;
  if (stamp != first_.stamp) first_ = {stamp, now, std::chrono::steady_clock::now()};
  if (now == first_.look && now != start_time_) return false;
  std::this_thread::sleep_until(first_.when + least_standing_);
  return true;
}

Series LiveFile::read(double now, double duration,
                      const std::function<void(double version)>& check) try {
  if (const Stamp stamp = stamp_of(path_); stamp != stamp_ && has_stood(stamp, now)) {
    newest_ = copy(stamp);
    stamp_ = stamp;
  }
  if (stamp_.empty()) return {};
  if (const std::pair asked(newest_, duration); asked != checked_) {
    checked_ = asked;
    refusal_.reset();
    try {
      check(newest_);
    } catch (const InputError& error) {
      refusal_ = error.what();
    }
  }
  if (refusal_) throw InputError(*refusal_);
  return Series::constant(newest_);
} catch (const fs::filesystem_error& error) {
  refuse(path_.string(), "cannot copy it into {}: {}", folder().string(), error.code().message());
}

RasterFile LiveFile::copy_of(double version) const {
  RasterFile copy = file_;
  copy.path = path_of(version);
  if (!fs::exists(copy.path)) {
    refuse(copy.path,
           "this copy of a live file is missing. All machines must share its folder, and the "
           "copies must stay while a run may be resumed or repeated.");
  }
  return copy;
}

bool LiveFile::read_any_copy(const std::function<void(const RasterFile&)>& read) const {
  RasterFile file = file_;
  std::error_code missing;
  for (const fs::path& copy : std::set<fs::path>(fs::directory_iterator(folder(), missing), {})) {
    if (copy.filename().string().starts_with('.')) continue;
    file.path = copy;
    try {
      read(file);
      return true;
    } catch (const InputError&) {
      continue;  // a version is copied before it is checked
    }
  }
  return false;
}

void LiveFile::agree_on(const RasterFile& copy, const Fingerprint& reading) {
  Fingerprint part;
  part.add(copy.stating(""));
  for (const std::string& misreading : reading.misreadings()) part.add(misreading);
  const std::uint64_t value = reading.value();
  polder::InputInParts(copy.path).check({{{part.value(), std::as_bytes(std::span(&value, 1))}}});
}

fs::path LiveFile::path_of(double version) const {
  return folder() / fmt::format("{:.0f}{}", version, path_.extension().string());
}

double LiveFile::copy(const Stamp& stamp) const {
  fs::create_directories(folder());
  const fs::path draft = folder() / fmt::format(".draft-{:x}", new_draft_number());
  const auto remove = [](const fs::path* path) {
    std::error_code ignored;
    fs::remove_all(*path, ignored);
  };
  const std::unique_ptr<const fs::path, decltype(remove)> removed_at_the_end(&draft);
  fs::copy(path_, draft, fs::copy_options::recursive);
  if (stamp_of(path_) != stamp) refuse(path_.string(), "it is being written");
  const auto version = static_cast<double>(seal(draft) % kVersionNumbers);
  if (!fs::exists(path_of(version))) fs::rename(draft, path_of(version));
  sync_to_disk(folder());
  return version;
}

}  // namespace flood
