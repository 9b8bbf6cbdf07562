#include "output/staging.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <future>
#include <regex>
#include <vector>

#include "core/problem.hpp"
#include "core/results.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".polder-partial-";
constexpr std::string_view kSignature = ".signed-";

void sync(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  if (error != 0) cannot_write(path, std::strerror(error));
}

// A replay may come to any step on a machine whose disk has nothing yet.
std::vector<fs::path> entries(const fs::path& folder) {
  if (!fs::exists(folder)) return {};
  return {fs::directory_iterator(folder), fs::directory_iterator()};
}

fs::path unused_name(const fs::path& path) {
  return fmt::format("{}-{:016x}", path.string(), new_draft_number());
}

std::vector<fs::path> entries_that_start(const fs::path& folder, std::string_view start) {
  std::vector<fs::path> found = entries(folder);
  std::erase_if(
      found, [&](const fs::path& entry) { return !entry.filename().string().starts_with(start); });
  return found;
}

}  // namespace

void prepare_folder(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) cannot_write(folder, error.message());
  if (access(folder.c_str(), W_OK | X_OK) != 0) cannot_write(folder, std::strerror(errno));
}

Staging::Staging(fs::path folder, std::uint64_t number)
    : folder_(std::move(folder)), path_(folder_ / fmt::format("{}{:016x}", kPrefix, number)) {}

void Staging::create(const std::function<void(const fs::path&)>& furnish) const {
  if (exists()) return;
  const fs::path unfinished = unused_name(path_);
  prepare_folder(unfinished);
  furnish(unfinished);
  std::error_code another_was_first;
  fs::rename(unfinished, path_, another_was_first);
}

bool Staging::exists() const {
  std::error_code unreachable;
  return fs::exists(path_, unreachable);
}

bool Staging::contribute(int writer, const std::function<void()>& write) const {
  const fs::path mark = unused_name(path_ / ".writing");
  std::error_code gone;
  bool marked = false;
  try {
    write_file(mark, "");
    marked = true;
    write();
  } catch (const InputError&) {
    if (fs::exists(marked ? mark : path_, gone)) throw;
    return false;
  }
  fs::rename(mark, path_ / fmt::format("{}{}", kSignature, writer), gone);
  return !gone;
}

void Staging::replace(const std::string& name, std::string_view bytes) const {
  try {
    write_file(path_ / name, bytes);
    std::error_code error;
    if (fs::rename(path_ / name, folder_ / name, error); error)
      cannot_write(folder_ / name, error.message());
  } catch (const InputError&) {
    if (exists()) throw;
  }
}

bool Staging::publish(int writers) const {
  const fs::path claimed = unused_name(path_);
  std::error_code ignored;
  if (fs::rename(path_, claimed, ignored); ignored) return false;
  if (std::ssize(entries_that_start(claimed, kSignature)) != writers) {
    fs::remove_all(claimed, ignored);
    return false;
  }
  std::vector<fs::path> files = entries(claimed);
  std::erase_if(files,
                [](const fs::path& file) { return file.filename().string().starts_with('.'); });
  for (const auto& entry : fs::recursive_directory_iterator(claimed)) {
    if (entry.is_directory()) sync(entry.path());
  }
  for (const fs::path& file : files) remove_side_files(folder_ / file.filename());
  for (const fs::path& file : files) {
    const fs::path target = folder_ / file.filename();
    // A rename cannot replace a folder that has files in it.
    if (fs::is_directory(file) && fs::exists(target)) fs::rename(target, file.string() + ".old");
    fs::rename(file, target);
  }
  sync(folder_);
  for (const fs::path& entry : entries_that_start(folder_, kPrefix)) fs::remove_all(entry, ignored);
  sync(folder_);
  return true;
}

void Staging::discard() const {
  std::error_code ignored;
  for (const fs::path& entry : entries_that_start(folder_, path_.filename().string()))
    fs::remove_all(entry, ignored);
}

void sync_folder(const fs::path& folder) { sync(folder); }

void remove_side_files(const fs::path& file) {
  // Those of GDAL, ArcGIS and Erdas, and theirs in turn. Styles and notes are the user's own work.
  static const std::regex ending(R"((\.(ovr|aux|aux\.xml|msk|rrd|vat\.dbf|vat\.cpg|gmac))+)",
                                 std::regex::icase);
  for (const fs::path& entry : entries(file.parent_path())) {
    const std::string name = entry.filename();
    for (const std::string base : {file.filename(), file.stem()}) {
      if (name.starts_with(base) && std::regex_match(name.substr(base.size()), ending))
        fs::remove(entry);
    }
  }
}

void write_file(const fs::path& path, std::string_view bytes) {
  UnsyncedFiles().write(path, bytes);
  sync(path);
}

void UnsyncedFiles::write(const fs::path& path, std::string_view bytes, std::uint64_t offset) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
  if (descriptor < 0) cannot_write(path, std::strerror(errno));
  const auto start = static_cast<off_t>(offset);
  int error = 0;
  for (off_t done = 0; done < std::ssize(bytes) && error == 0;) {
    const ssize_t count = pwrite(descriptor, &bytes[done], bytes.size() - done, start + done);
    if (count < 0 && errno != EINTR) error = errno;
    done += std::max<ssize_t>(count, 0);
  }
  sync_file_range(descriptor, start, std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
  // A network file system tells of a full disk here.
  if (close(descriptor) != 0 && error == 0) error = errno;
  if (error != 0) cannot_write(path, std::strerror(error));
  const std::scoped_lock lock(mutex_);
  paths_.insert(path);
}

void UnsyncedFiles::sync() {
  constexpr std::size_t kAtOnce = 8;  // they wait for a disk rather than a core
  const std::vector paths(paths_.begin(), paths_.end());
  paths_.clear();
  std::vector<std::future<void>> shares;
  for (std::size_t first = 0; first < std::min(kAtOnce, paths.size()); ++first) {
    shares.push_back(std::async(std::launch::async, [&paths, first] {
      for (std::size_t at = first; at < paths.size(); at += kAtOnce) flood::sync(paths[at]);
    }));
  }
  for (std::future<void>& share : shares) share.get();
}

void cannot_write(const fs::path& path, std::string_view reason) {
  throw InputError(fmt::format("cannot write results to {}: {}", path.string(), reason));
}

}  // namespace flood
