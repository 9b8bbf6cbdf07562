#include "worker/saves/old_messages.hpp"

#include "model/spaces.hpp"
#include "worker/rounds/message_runs.hpp"

namespace polder::worker::old_messages {
namespace {

std::string as_runs(Bytes messages, std::size_t size) {
  std::string runs;
  for (; !messages.empty(); messages = messages.subspan(sizeof(Rank) + size)) {
    runs += chars_in(core::bytes_of(RunHeader{index(load_unaligned<Rank>(messages.data())), size}));
    runs += chars_in(messages.subspan(sizeof(Rank), size));
  }
  return runs;
}

}  // namespace

void restore(Catalog& catalog, const Snapshot& state) {
  for (const auto& [space, chain] : state) {
    if (space != space_id(SpaceKind::kMailbox, number_of(space))) continue;
    PrivateBytes& mailbox = catalog[static_cast<core::MailboxId>(number_of(space) + 1)].whole();
    mailbox.edit() = as_runs(bytes_in(load_string(chain)), mailbox.element().size);
  }
}

std::optional<std::string> replay(LoopStack& loops, Catalog& catalog, core::MailboxId mailbox) {
  if (!loops.reentering()) return std::nullopt;
  const auto known = loops.replay_if_next(source_of_value(ValueKind::kOldMessages, index(mailbox)));
  if (!known) return std::nullopt;
  return as_runs(*known, catalog[mailbox].declared().element().size);
}

}  // namespace polder::worker::old_messages
