// What an input held when the job declared it, for those that it then reads bit by bit: a large
// folder, and a file or folder that is checked in parts. All calls block.
//
// A listing has the digest of each file's content. Hosts may hold different files of a folder, so a
// listing is named after what it holds, and never conflicts.
#pragma once

#include "files/inputs/files/contents.hpp"
#include "files/inputs/ledger/ledger.hpp"

namespace polder::inputs {

std::uint64_t this_host();

using Files = std::vector<std::pair<std::string, FileStamp>>;
Files files_of(const std::string& input);  // also behind links

// The digests of blocks that machines have shared.
const Parts& shared_blocks(const Ledger& ledger, const std::string& input);

class Listings {
 public:
  // The ledger must have a record of `input`.
  Listings(const Ledger& ledger, const std::string& input, Contents& contents);

  bool exist() const { return !listings_.empty(); }

  // A new one. If the input was first seen `long_ago`, it leaves out what has been written since.
  Ledger take(bool long_ago) const;

  // A file that was missing has to stay so.
  bool hold(const std::string& file) const;
  bool include(const std::string& file) const;  // in whichever version
  bool hold_all() const;

 private:
  std::uint64_t key_of(const std::string& file) const;
  std::optional<std::uint64_t> mark_of(const std::string& file) const;
  bool is_older_than_job(const FileStamp& stamp) const;

  const std::string& input_;
  const Record& record_;
  Contents& contents_;
  const Parts& shared_;
  std::vector<const Record*> listings_;  // only those that have arrived whole
};

}  // namespace polder::inputs
