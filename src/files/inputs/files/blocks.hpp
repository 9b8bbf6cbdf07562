// Digests of inputs that are too large for every machine to read. All calls block.
//
// A block's digest is kept under its number and its file's whole stamp. So machines that share a
// file share the work of reading it, and any other stamp has the file read again.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "files/inputs/files/digests.hpp"
#include "files/inputs/ledger/parts.hpp"

namespace polder::inputs {

// Followed by an input. The parts of that record are the digests which machines have shared.
inline const std::string kContentOf = "the content of ";

struct Block {
  static constexpr std::uint64_t kBytes = 16 << 20;

  std::string file;
  FileStamp stamp;
  std::uint64_t number = 0;

  std::uint64_t key() const;
};

class Blocks {
 public:
  // Of every byte. None if it cannot be read.
  std::optional<std::uint64_t> digest_of(const std::string& file, const Parts& shared);
  bool knows(const std::string& file, const FileStamp& stamp) const;

  // Returns its digest, if that was unknown and will hold for as long as its stamp does.
  std::optional<std::uint64_t> learn(const Block& block, const Parts& shared);

  // On tmpfs, a store through a mapping leaves no stamp. So this reads the files there anew whose
  // digest has been given since the last call, and returns one that has another.
  std::optional<std::string> find_stored_into();

 private:
  std::optional<std::uint64_t> digest_of(const Block& block, const Parts& shared);
  std::optional<std::uint64_t> digest_of(const std::string& file, const FileStamp& stamp,
                                         const Parts& shared);

  Parts known_;
  std::map<std::string, std::pair<FileStamp, std::uint64_t>> unproven_;
};

// Reads an input a little at a time. The order is random, so that each machine hears of most blocks
// before it comes to them, and waits for no other.
class Survey {
 public:
  Survey(const std::string& input, const Blocks& blocks);

  Parts advance(Blocks& blocks, const Parts& shared);  // returns what to share
  bool is_done() const { return left_.empty(); }

 private:
  std::vector<Block> left_;
  std::size_t most_shared_ = 0;
};

}  // namespace polder::inputs
