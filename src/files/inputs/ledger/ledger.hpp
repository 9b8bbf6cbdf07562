// Which version of each file a job has read. Records outlive a release: see docs/formats.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "files/inputs/ledger/parts.hpp"
#include "model/ids.hpp"

namespace polder::inputs {

// Where and when a file was first seen.
struct Sighting {
  std::int64_t time_ns = 0;
  std::uint64_t detail = 0;       // of a listing, whether it is late. See also side_files.hpp
  std::uint64_t host = 0;         // a digest of its name
  std::uint64_t search_path = 0;  // of a script: see modules.hpp
  std::string path;               // of a library
  std::string place;              // of code: see modules.hpp
  POLDER_FIELDS(time_ns, detail, host, search_path, path, place)
};

struct Record {
  enum class Kind : std::uint8_t {
    kUnread,  // the job has only written it
    kData,
    kCode,
    kInParts,      // the program gives the digests of its parts
    kSmallFolder,  // every file in it has a record
    kLargeFolder,  // its files are its parts
    kListing,      // of an input that is read bit by bit: see listings.hpp and blocks.hpp
    kState,        // of an argument: see arguments.hpp
  };

  Kind kind{};
  std::uint64_t digest = 0;  // of the content, or with kInParts the size
  bool copied = false;
  bool written = false;  // by the job itself, so it is no input
  // The bytes of a file that some machine would copy, and one more. Of a listing, its files.
  std::uint64_t size = 0;
  std::uint64_t accepted_in = 0;  // the run that took it in place of any earlier version
  Sighting first;
  Parts parts;
  bool declared = false;  // so saves hold its digest in their declarations too

  bool is_folder() const { return kind == Kind::kSmallFolder || kind == Kind::kLargeFolder; }
  bool is_listed() const { return kind == Kind::kInParts || kind == Kind::kLargeFolder; }
  Record without_parts() const { return {kind, digest, copied, written, size, accepted_in, first}; }
  POLDER_FIELDS(kind, digest, copied, written, size, accepted_in, first, parts, declared)
};

// By name: a path, which is relative if the file is under the agent's working directory.
using Ledger = std::map<std::string, Record>;

// Followed by a database. SQLite reads what is in there in place of the database's own pages.
inline const std::string kLogOf = "the -wal file of ";

bool is_written(const Ledger& ledger, const std::string& name);

// Gives the same in any order. Returns the name of a file of which the two have different versions.
std::optional<std::string> merge(Ledger& into, const Ledger& news);

// The same, but of two versions the first stays, unless the other was accepted later.
void overlay(Ledger& into, const Ledger& later);

// Leaves only what would be news to `known`.
void subtract(Ledger& from, const Ledger& known);

// The nearest input folder that holds it, or input that is checked in parts.
std::optional<std::string> folder_of(const Ledger& ledger, const std::string& name);

}  // namespace polder::inputs
