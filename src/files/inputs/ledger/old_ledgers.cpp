#include "files/inputs/ledger/old_ledgers.hpp"

#include "files/inputs/arguments.hpp"
#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "model/codec.hpp"

namespace polder::migration {
namespace {

using namespace inputs;

constexpr std::string_view kAbsenceOf = "the absence of ";
constexpr std::string_view kPresenceOf = "the presence of ";

struct UnmarkedRecord {
  Record::Kind kind{};
  std::uint64_t digest = 0;
  bool copied = false;
  bool written = false;
  std::int64_t first_seen_ns = 0;
  std::int64_t modified_ns = 0;
  Parts parts;
  POLDER_FIELDS(kind, digest, copied, written, first_seen_ns, modified_ns, parts)
};

// 0.2.0 named whatever lies in the working directory by a relative path.
std::string name_today(const std::string& name, const Names& names) {
  if (name.starts_with(kLibrary)) return name;
  const std::string prefix = name.starts_with(kListOfFiles) ? kListOfFiles : "";
  return prefix + names.of(name.substr(prefix.size()));
}

}  // namespace

SavedLedger load_unmarked_ledger(std::string_view space, const Names& names) {
  SavedLedger saved;
  std::map<std::string, UnmarkedRecord> records;
  Decoder(space, {})(saved.edition, saved.copies, records);
  for (auto& [name, old] : records) {
    const auto copy = saved.copies.find(old.digest);
    saved.ledger[name_today(name, names)] = {
        .kind = old.kind,
        .digest = old.digest,
        .copied = old.copied,
        .written = old.written,
        .size = copy == saved.copies.end() ? 0 : copy->second.size() + 1,
        .first = {old.first_seen_ns},
        .parts = std::move(old.parts)};
  }
  return saved;
}

// Those records are only about regular files. They do not say whether the job has since made a
// folder there, such as that of its results, nor where it asked, nor whether the path was a link.
// One that counts as written was waited for, which stays allowed in that job.
void upgrade_arguments(Ledger& ledger) {
  Ledger states;
  std::erase_if(ledger, [&](const auto& one) {
    const auto& [name, old] = one;
    const bool was_there = name.starts_with(kPresenceOf);
    if (!was_there && !name.starts_with(kAbsenceOf)) return false;
    Record state{.kind = Record::Kind::kState,
                 .written = old.written,
                 .accepted_in = old.accepted_in,
                 .first = old.first};
    const std::uint64_t found =
        was_there ? number_of(Finding::kEmptyFile, old.first.detail) : number_of(Finding::kMissing);
    state.parts.add(found, 0);
    for (const Finding untold :
         {Finding::kLink, Finding::kNoLink, Finding::kFolder, Finding::kSpecial})
      state.parts.add(number_of(untold), 0);
    const std::string argument = name.substr((was_there ? kPresenceOf : kAbsenceOf).size());
    merge(states, {{kStateOf + argument, state}, {kStateInLoopsOf + argument, state}});
    return true;
  });
  merge(ledger, states);
}

}  // namespace polder::migration
