#include "polder/local_path.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "polder/error.hpp"

namespace polder {
namespace {

// GDAL's virtual file systems, as in /vsis3/bucket and /vsicurl?url=.
bool is_of_gdal(std::string_view path) {
  constexpr std::array kSystems{"s3",    "gs",      "az",     "adls",    "oss",    "swift",
                                "hdfs",  "webhdfs", "curl",   "zip",     "gzip",   "tar",
                                "7z",    "rar",     "mem",    "stdin",   "stdout", "subfile",
                                "crypt", "sparse",  "cached", "kerchunk"};
  if (!path.starts_with("/vsi")) return false;
  const std::string_view name = path.substr(4, path.find_first_of("/?_", 4) - 4);
  return std::ranges::count(kSystems, name) > 0;
}

// Python's pathlib makes s3:/bucket of s3://bucket, and scp has host:/folder and user@host:folder.
bool begins_with_a_host(std::string_view path) {
  const std::string_view first = path.substr(0, path.find('/'));
  return (first.ends_with(':') && first.size() < path.size()) ||
         (first.find('@') < first.find(':') && first.find(':') != first.npos) ||
         first.starts_with("arn:aws") || first.starts_with(R"(\\)");
}

}  // namespace

// A scheme need not come first: simplecache::s3://bucket, or an address that a script has put
// behind a folder.
std::string refusal_of_address(const std::string& path) {
  if (path.find("://") == path.npos && !begins_with_a_host(path) && !is_of_gdal(path)) return "";
  return fmt::format(
      "'{}' is an address, but only the path of a file or folder can stand here. Mount that "
      "storage and give its path, or use a local one and copy the data yourself",
      path);
}

const std::filesystem::path& local_path(const std::filesystem::path& path) {
  const std::string refusal = refusal_of_address(path);
  if (!refusal.empty()) throw UsageError(refusal);
  return path;
}

}  // namespace polder
