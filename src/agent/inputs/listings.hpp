// What an input held when the job declared it, for those that it then reads bit by bit: a large
// folder, and a file or folder that is checked in parts. All calls block.
//
// A listing has a mark for each file. That is the digest of its content if the input is cheap to
// read, and otherwise of its size, a sample, its time stamp and where the input's links led. Hosts
// may have copies of their own with other stamps, so a listing is named after its marks, and never
// conflicts.
#pragma once

#include "agent/inputs/contents.hpp"
#include "agent/inputs/ledger.hpp"

namespace polder::inputs {

std::uint64_t this_host();

class Listings {
 public:
  // The ledger must have a record of `input`.
  Listings(const Ledger& ledger, const std::string& input, Contents& contents);

  bool exist() const { return !listings_.empty(); }

  // A new one. If the input was first seen `long_ago`, it leaves out what has been written since.
  Ledger take(bool long_ago) const;

  // A file that was missing has to stay so.
  bool hold(const std::string& file) const;
  bool hold_all() const;

 private:
  std::uint64_t key_of(const std::string& file) const;
  std::optional<std::uint64_t> mark_of(const std::string& file, bool by_content) const;
  bool is_older_than_job(const Stamp& stamp) const;
  bool is_own_copy(const std::string& file) const;

  const std::string& input_;
  const Record& record_;
  Contents& contents_;
  std::string target_;
  std::vector<const Record*> listings_;  // only those that have arrived whole
};

}  // namespace polder::inputs
