#include "agent/inputs/finished_inputs.hpp"

#include <algorithm>

#include "agent/disk/folder.hpp"
#include "agent/inputs/folder_digests.hpp"
#include "model/codec.hpp"
#include "os/files/frame_file.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// Too large to read again, so it goes by time stamps: its own, and those of all that is in it.
bool was_touched(const fs::path& input, std::int64_t since_ns) {
  const auto is_newer = [=](const fs::path& path) {
    const std::optional<Stamp> stamp = stamp_of(path);
    return !stamp || stamp->changed_ns > since_ns;
  };
  return is_newer(input) ||
         (is_directory(input) &&
          std::ranges::any_of(fs::recursive_directory_iterator(input), is_newer));
}

bool has_changed(const std::string& name, const Record& record, Contents& contents) {
  using enum Record::Kind;
  if (record.written || record.kind == kUnread) return false;
  if (record.kind == kSmallFolder) return !fs::is_directory(name);  // the rest has its own records
  if (record.kind == kInParts || record.kind == kLargeFolder)
    return was_touched(name, record.first_seen_ns);
  return digest_by_name(name, contents) != record.digest;
}

}  // namespace

void keep_finished_inputs(const fs::path& directory, const Ledger& ledger) {
  write_frame_file(directory / kFinishedInputsFile, kFinishedInputsFile, encode(ledger));
}

std::optional<std::string> find_changed_input(const fs::path& directory) {
  const fs::path path = directory / kFinishedInputsFile;
  if (!exists(path)) return std::nullopt;
  Contents contents;
  try {
    for (const auto& [name, record] : decode<Ledger>(read_frame_file(path))) {
      if (has_changed(name, record, contents)) return name;
    }
  } catch (const std::runtime_error&) {
    return path.string();
  }
  return std::nullopt;
}

}  // namespace polder::inputs
