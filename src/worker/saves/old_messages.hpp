// Up to 0.3.0, mailboxes and journals held each message after its sender's rank. These read them
// as runs of one message.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker::old_messages {

// After the catalog has been restored from `state`.
void restore(Catalog& catalog, const Snapshot& state);

// On the way back in: what receive() gave at this place, if such a release journalled it.
std::optional<std::string> replay(LoopStack& loops, Catalog& catalog, core::MailboxId mailbox);

}  // namespace polder::worker::old_messages
