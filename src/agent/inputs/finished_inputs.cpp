#include "agent/inputs/finished_inputs.hpp"

#include "agent/disk/folder.hpp"
#include "agent/inputs/contents.hpp"
#include "model/codec.hpp"
#include "os/files/frame_file.hpp"

namespace polder::inputs {
namespace {

bool has_changed(const std::string& name, const Record& record, Contents& contents) {
  using Kind = Record::Kind;
  if (record.written || record.kind == Kind::kUnread) return false;
  if (record.kind == Kind::kData || record.kind == Kind::kCode) {
    return contents.digest_of(name) != record.digest;
  }
  const std::optional<Stamp> stamp = stamp_of(name);
  return !stamp || stamp->changed_ns > record.first_seen_ns;
}

}  // namespace

void keep_finished_inputs(const std::filesystem::path& directory, const Ledger& ledger) {
  write_frame_file(directory / kFinishedInputsFile, kFinishedInputsFile, encode(ledger));
}

std::optional<std::string> find_changed_input(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFinishedInputsFile;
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
