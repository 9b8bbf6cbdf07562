#include "files/inputs/ledger/saved_ledger.hpp"

#include "files/inputs/ledger/old_ledgers.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::inputs {
namespace {

constexpr std::string_view kMark = "ledger-2";

}  // namespace

// What changes least comes first, so that successive saves share its pieces.
Chain save_ledger(std::uint64_t edition, std::uint64_t run, const Ledger& ledger,
                  const Contents& contents) {
  std::map<std::uint64_t, std::string> copies;
  for (const auto& [name, record] : ledger) {
    if (contents.has_copy(record.digest)) copies[record.digest] = contents.read_copy(record.digest);
  }
  Encoder out;
  out(std::uint64_t{});
  out.write(kMark.data(), kMark.size());
  out(edition, run, copies, ledger);
  std::string& space = out.frame.header;
  const std::uint64_t length = space.size() - sizeof length;
  space.replace(0, sizeof length, encode(length).header);
  const std::uint64_t pages = (space.size() + kPageBytes - 1) / kPageBytes;
  space.resize(pages * kPageBytes);
  Chain chain{{{{0, pages, 0}}, to_blob(bytes_in(space))}};
  for (const Piece& piece : chain.front().pages) piece->digest();  // or the agent's loop would
  return chain;
}

SavedLedger load_ledger(const Chain& chain, const Names& names) {
  const std::vector<std::byte> space = to_bytes(chain.at(0).pages);
  const auto length = load_unaligned<std::uint64_t>(space.data());
  const std::string_view text = chars_in(space).substr(sizeof length, length);
  if (!text.starts_with(kMark)) return migration::load_unmarked_ledger(text, names);
  SavedLedger saved;
  Decoder(text.substr(kMark.size()), {})(saved.edition, saved.run, saved.copies, saved.ledger);
  migration::upgrade_arguments(saved.ledger);
  return saved;
}

}  // namespace polder::inputs
