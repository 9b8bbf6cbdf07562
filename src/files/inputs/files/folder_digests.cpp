#include "files/inputs/files/folder_digests.hpp"

#include <fmt/core.h>

#include "files/inputs/files/names.hpp"

namespace polder::inputs {

std::optional<std::uint64_t> digest_by_name(const std::string& name, Contents& contents) {
  namespace fs = std::filesystem;
  std::uint64_t sum = 0;
  if (name.starts_with(kListOfFiles)) {
    for (const fs::path& entry : fs::directory_iterator(name.substr(kListOfFiles.size()))) {
      if (!is_kept_by_polder(entry.native())) sum += digest_of_text(entry.filename().native());
    }
  } else if (name.starts_with(kAllFiles)) {
    for (const fs::path& file : all_entries_of(name.substr(kAllFiles.size()))) {
      if (is_kept_by_polder(file.native())) continue;
      const std::uint64_t digest = contents.digest_of(file).value_or(0);
      sum += digest_of_text(fmt::format("{} {}", file.native(), digest));
    }
  } else if (name.starts_with(kLogOf)) {
    const std::string log = target_of(name.substr(kLogOf.size())) + "-wal";
    if (stamp_of(log).value_or(FileStamp{}).size > 0) sum = contents.digest_of(log).value_or(0);
  } else {
    return contents.digest_of(name);
  }
  return sum;
}

bool has_other_log(const Ledger& ledger, const std::string& name, Contents& contents) {
  const std::optional<std::uint64_t> now = digest_by_name(kLogOf + name, contents);
  if (ledger.contains(kLogOf + name)) return now != ledger.at(kLogOf + name).digest;
  // 0.4.0 noted none, so a log that is older than the job's first look is no change.
  const std::optional<FileStamp> log = stamp_of(target_of(name) + "-wal");
  return now != 0 && log && ledger.contains(name) &&
         nanoseconds_of(log->modified + tick_of(log->modified)) > ledger.at(name).first.time_ns;
}

}  // namespace polder::inputs
