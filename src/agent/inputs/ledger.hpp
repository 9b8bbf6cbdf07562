// Which version of each file a job has read. Records outlive a release: see docs/formats.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "model/ids.hpp"

namespace polder::inputs {

struct Record {
  enum class Kind : std::uint8_t {
    kUnread,  // the job has only written it
    kData,
    kCode,
    kInParts,      // the program gives the digests of its parts
    kSmallFolder,  // every file in it has a record
    kLargeFolder,  // its files are its parts
  };

  Kind kind{};
  std::uint64_t digest = 0;  // of the content, or with kInParts the size
  bool copied = false;
  bool written = false;  // by the job itself, so it is no input
  std::int64_t first_seen_ns = 0;
  std::int64_t modified_ns = 0;  // as of then
  std::map<std::uint64_t, std::uint64_t> parts;

  bool is_folder() const { return kind == Kind::kSmallFolder || kind == Kind::kLargeFolder; }
  // Parts are read as the job comes to need them, so it would mix two versions of such a file.
  bool is_whole_data() const { return is_folder() || (kind == Kind::kData && parts.empty()); }
  POLDER_FIELDS(kind, digest, copied, written, first_seen_ns, modified_ns, parts)
};

// By name: a path, which is relative if the file is under the agent's working directory.
using Ledger = std::map<std::string, Record>;

// Gives the same in any order. Returns the name of a file of which the two have different versions.
std::optional<std::string> merge(Ledger& into, const Ledger& news);

// Leaves only what would be news to `known`.
void subtract(Ledger& from, const Ledger& known);

}  // namespace polder::inputs
