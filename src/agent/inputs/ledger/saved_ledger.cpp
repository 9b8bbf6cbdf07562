#include "agent/inputs/ledger/saved_ledger.hpp"

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::inputs {
namespace {

// A space without it is of the first form, which starts with the edition.
constexpr std::string_view kSecondForm = "ledger-2";

struct FirstRecord {
  Record::Kind kind{};
  std::uint64_t digest = 0;
  bool copied = false;
  bool written = false;
  std::int64_t first_seen_ns = 0;
  std::int64_t modified_ns = 0;
  Parts parts;
  POLDER_FIELDS(kind, digest, copied, written, first_seen_ns, modified_ns, parts)
};

SavedLedger load_first_form(std::string_view text) {
  SavedLedger saved;
  std::map<std::string, FirstRecord> records;
  Decoder(text, {})(saved.edition, saved.copies, records);
  for (auto& [name, old] : records) {
    const auto copy = saved.copies.find(old.digest);
    saved.ledger[name] = {.kind = old.kind,
                          .digest = old.digest,
                          .copied = old.copied,
                          .written = old.written,
                          .size = copy == saved.copies.end() ? 0 : copy->second.size() + 1,
                          .first = {old.first_seen_ns},
                          .parts = std::move(old.parts)};
  }
  return saved;
}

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
  out.write(kSecondForm.data(), kSecondForm.size());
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

SavedLedger load_ledger(const Chain& chain) {
  const std::vector<std::byte> space = to_bytes(chain.at(0).pages);
  const auto length = load_unaligned<std::uint64_t>(space.data());
  const std::string_view text = chars_in(space).substr(sizeof length, length);
  if (!text.starts_with(kSecondForm)) return load_first_form(text);
  SavedLedger saved;
  Decoder(text.substr(kSecondForm.size()), {})(saved.edition, saved.run, saved.copies,
                                               saved.ledger);
  return saved;
}

}  // namespace polder::inputs
