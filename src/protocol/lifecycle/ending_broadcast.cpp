#include "protocol/lifecycle/ending_broadcast.hpp"

namespace polder {
namespace {

// Longer than a pause of 200 ms, and short enough not to be noticed when somebody has died.
constexpr Duration kLastWord = 500ms;

// The first machines of a pod pass the news on. With two, one crash in every pod cannot stop it.
constexpr std::size_t kRelays = 2;

std::vector<Member> relays_of(const PodView& view) {
  std::vector<Member> relays;
  for (const Member& member : view.seats) {
    if (relays.size() < kRelays && !includes(relays, member.id)) relays.push_back(member);
  }
  return relays;
}

}  // namespace

EndingBroadcast::EndingBroadcast(Context& context, Ending ending)
    : context_(context), ending_(std::move(ending)), began_(context.now) {}

void EndingBroadcast::tell_pods(Pod own, const std::vector<Pod>& neighbours) {
  const PodView& view = context_.roster->view(own);
  for (const Member& relay : relays_of(view)) tell(relay);
  if (!context_.verdict && !includes(relays_of(view), context_.self.id)) return;
  for (const Member& member : view.seats) tell(member);
  for (const Member& former : former_members(view)) {
    if (context_.post.heard_within(former.id, kLastWord)) tell(former);
  }
  for (const Pod pod : neighbours) {
    for (const Member& relay : relays_of(context_.roster->view(pod))) tell(relay);
  }
}

void EndingBroadcast::receive(const Letter& letter) {
  if (std::holds_alternative<Ending>(letter.message)) untold_.erase(letter.from.id);
  if (const auto* gone = std::get_if<Gone>(&letter.message)) untold_.erase(gone->id);
  if (letter.wants_reply) context_.post.send(letter.from, ending_);
}

bool EndingBroadcast::think() {
  std::erase_if(untold_, [&](const auto& entry) {
    return entry.first == context_.self.id || context_.post.is_gone(entry.first);
  });
  if (repeating_.allows(context_.now, kPatience)) {
    for (const auto& [id, listener] : untold_) context_.post.ask(listener, ending_);
  }
  return untold_.empty() || context_.now - began_ >= kLastWord;
}

}  // namespace polder
