#include "output/staging.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <random>
#include <regex>
#include <vector>

#include "core/problem.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".polder-partial-";
constexpr const char* kOpenMark = ".open";

void sync(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  if (error != 0) cannot_write(path, std::strerror(error));
}

std::vector<fs::path> entries(const fs::path& folder) {
  return {fs::directory_iterator(folder), fs::directory_iterator()};
}

}  // namespace

void prepare_folder(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) cannot_write(folder, error.message());
  if (access(folder.c_str(), W_OK | X_OK) != 0) cannot_write(folder, std::strerror(errno));
}

std::uint64_t Staging::create(const fs::path& folder) {
  std::random_device random;
  const std::uint64_t number = std::uint64_t{random()} << 32 | random();
  const Staging staging(folder, number);
  prepare_folder(staging.path_);
  write_file(staging.path_ / kOpenMark, "");
  return number;
}

Staging::Staging(fs::path folder, std::uint64_t number)
    : folder_(std::move(folder)), path_(folder_ / fmt::format("{}{:016x}", kPrefix, number)) {}

bool Staging::is_open() const {
  std::error_code unreachable;
  return fs::exists(path_ / kOpenMark, unreachable);
}

bool Staging::publish() const {
  // Only one can remove the mark, so no later attempt takes half of the files for all of them.
  if (!fs::remove(path_ / kOpenMark)) return false;
  for (const auto& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_directory()) sync(entry.path());
  }
  for (const fs::path& file : entries(path_)) remove_side_files(folder_ / file.filename());
  for (const fs::path& file : entries(path_)) {
    const fs::path target = folder_ / file.filename();
    // A rename cannot replace a folder that has files in it.
    if (fs::is_directory(file) && fs::exists(target)) fs::rename(target, file.string() + ".old");
    fs::rename(file, target);
  }
  sync(folder_);
  for (const fs::path& entry : entries(folder_)) {
    std::error_code ignored;
    if (entry.filename().string().starts_with(kPrefix)) fs::remove_all(entry, ignored);
  }
  return true;
}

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

void write_file(const fs::path& path, std::string_view bytes, std::uint64_t offset) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
  if (descriptor < 0) cannot_write(path, std::strerror(errno));
  int error = 0;
  while (!bytes.empty() && error == 0) {
    const ssize_t count =
        pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno != EINTR) error = errno;
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
    offset += std::max<ssize_t>(count, 0);
  }
  if (error == 0 && fsync(descriptor) != 0) error = errno;
  close(descriptor);
  if (error != 0) cannot_write(path, std::strerror(error));
}

void cannot_write(const fs::path& path, std::string_view reason) {
  throw InputError(fmt::format("cannot write results to {}: {}", path.string(), reason));
}

}  // namespace flood
