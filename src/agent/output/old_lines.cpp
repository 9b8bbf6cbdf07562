#include "agent/output/old_lines.hpp"

#include <fmt/core.h>

#include <map>
#include <random>
#include <regex>

#include "agent/disk/folder.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/output/kept_lines.hpp"
#include "agent/output/receipt.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

void move_to_the_end_of(const fs::path& refuge, const fs::path& lines) {
  if (const std::error_code error = append_lines(refuge, read_file(lines)))
    throw std::system_error(error, "cannot write " + refuge.string());
  fs::remove(lines);
}

}  // namespace

void number_lines_of_earlier_release(const fs::path& disk) {
  if (fs::exists(disk / kOriginsFile)) return;
  // Release 0.2.0 had no such file, and did not note how much was kept.
  if (!fs::exists(disk / "output-of")) {
    if (const std::error_code error = ReceiptFile(disk).keep(fs::file_size(disk / kOutputFile)))
      throw std::system_error(error, "cannot write in " + disk.string());
  }
  const JobId job = read_record(disk).record.value_or(DiskRecord()).job;
  write_origins(disk, {{0, {job, std::random_device()()}}});
  for (const char* name : {"output-of", "output-origins", "output-owner"}) fs::remove(disk / name);
}

std::string set_first_releases_lines_aside(const fs::path& disk) {
  const fs::path output = disk / kOutputFile;
  if (ReceiptFile::exists_in(disk) || !fs::exists(output) || fs::is_empty(output)) return "";
  const fs::path refuge = disk / kUnreadOutputFile;
  fs::exists(refuge) ? move_to_the_end_of(refuge, output) : fs::rename(output, refuge);
  return fmt::format(
      "polder: the lines of an earlier release's last run are in {} on {}. If that run lost its "
      "launcher, some may never have been printed\n",
      refuge.string(), host_name());
}

bool set_old_held_lines_aside(const fs::path& folder, const fs::path& refuge) {
  static const std::regex kName(R"(\.polder-held-(\w+)-(\d{1,18}))");
  std::map<std::pair<std::string, std::uint64_t>, fs::path> files;
  for (const fs::path& path : folder.empty() ? std::vector<fs::path>() : list_directory(folder)) {
    const std::string name = path.filename();
    if (std::smatch parts; std::regex_match(name, parts, kName))
      files[{parts[1], std::stoull(parts[2])}] = path;
  }
  bool has_lines = false;
  for (const auto& [place, path] : files) {
    has_lines = has_lines || !fs::is_empty(path);
    fs::is_empty(path) ? void(fs::remove(path)) : move_to_the_end_of(refuge, path);
  }
  return has_lines;
}

}  // namespace polder
