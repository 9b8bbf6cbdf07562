#include "protocol/messages/post.hpp"

#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr std::size_t kBulkBytes = std::size_t{64} * 1024;

// Every question is repeated sooner than this, so a longer gap means that it no longer mattered.
constexpr Duration kQuestionLapses = 3s;
constexpr Duration kQuestionDropped = 500ms;
constexpr Duration kPeerIdle = 60s;

bool is_standing(const LetterBody& message) {
  return std::holds_alternative<Report>(message) || std::holds_alternative<Orders>(message) ||
         std::holds_alternative<Bulletin>(message);
}

std::uint32_t stamp_of(Time time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

Lane lane_for(std::size_t bytes) { return bytes > kBulkBytes ? Lane::kBulk : Lane::kStep; }

Lane lane_for_round(std::size_t bytes, bool in_pod) {
  return in_pod && bytes <= kMaxUnstripedBytes ? Lane::kStep : lane_for(bytes);
}

Post::Peer& Post::peer(const Endpoint& machine) {
  Peer& peer = peers_[machine.id];
  if (peer.contact.address.empty()) peer.contact = Contact(machine);
  peer.used = now_;
  return peer;
}

void Post::dispatch(const Contact& to, LetterBody message, Lane lane, bool wants_reply) {
  Letter letter{self_, to.id, ++sequence_, wants_reply, std::move(message), postmark_};
  if (to.id == self_.id) return own_.push_back(std::move(letter));
  if (is_standing(letter.message)) peer(to).standing_sent = letter.sequence;
  if (const auto known = peers_.find(to.id); known != peers_.end())
    letter.last_standing = known->second.standing_sent;
  letter.has_inflow = waits_.has_inflow(to.address);
  letter.observes = observes_;
  letter.is_kept_out = now_ < kept_out_until_;
  letter.does_disk_stand = does_disk_stand_;
  if (!to.via && lane == Lane::kStep) {
    const std::optional<std::uint32_t> ahead = peer(to).clock_ahead;
    letter.stamps = {stamp_of(now_), ahead ? stamp_of(now_) + *ahead : 0};
  }
  Frame frame = seal(letter);
  if (to.via && lane == Lane::kStep) {
    return bundler_.add(*to.via, {to, std::move(frame.header), std::move(frame.attachments)},
                        wants_reply);
  }
  peer(to);  // so that a refusal of its address is noted
  effects_.emplace_back(effect::Transmit{to.address, lane, std::move(frame)});
}

void Post::forward(Enclosure letter) {
  const Endpoint hop = letter.to;
  bundler_.add(hop, std::move(letter), false);
}

// A question through a relay is a question to the relay too, which is how a silent one is noticed.
void Post::send_bundles() {
  for (auto& [hop, bundle, has_question] : bundler_.take_due(now_)) {
    has_question ? ask(Contact(hop), std::move(bundle)) : send(Contact(hop), std::move(bundle));
  }
}

void Post::send(const Contact& to, LetterBody message, Lane lane) {
  dispatch(to, std::move(message), lane, false);
}

void Post::ask(const Contact& to, LetterBody message) {
  dispatch(to, std::move(message), Lane::kStep, true);
  if (to.id == self_.id) return;
  Peer& receiver = peer(to);
  if (!receiver.first_asked || now_ - receiver.last_asked > kQuestionLapses) {
    receiver.first_asked = now_;
    receiver.was_asked_directly = false;
  }
  receiver.was_asked_directly = receiver.was_asked_directly || !to.via;
  receiver.last_asked = now_;
  // Its other letters show that it lives, but only the reply shows that it hears this machine.
  if (!to.via && heard_within(to.id, kQuestionDropped)) waits_.repeat(to, {Wait::Kind::kPulse});
}

void Post::follow_up(const std::function<bool(MachineId)>& matters) {
  for (const auto& [id, debtor] : peers_) {
    const Duration gap = now_ - debtor.last_asked;
    if (debtor.first_asked && gap > kQuestionDropped && gap <= kQuestionLapses && matters(id)) {
      dispatch(debtor.contact, Pulse{}, Lane::kStep, true);
    }
  }
}

std::optional<Letter> Post::take_own() {
  if (own_.empty()) return std::nullopt;
  Letter letter = std::move(own_.front());
  own_.pop_front();
  return letter;
}

bool Post::accept(const Letter& letter) {
  if (letter.to != self_.id) {
    if (!std::holds_alternative<Gone>(letter.message)) send(letter.from, Gone{letter.to});
    return false;
  }
  observes_ = observes_ || letter.observes;
  if (letter.wants_reply) send(letter.from, Pulse{});
  if (letter.has_inflow) waits_.note_outflow(letter.from.id);
  // Or a machine would keep track of the whole fleet.
  if (letter.from.via && !peers_.contains(letter.from.id)) return true;
  Peer& sender = peer(letter.from);
  sender.heard = last_heard_anybody_ = now_;
  if (!letter.from.via || !sender.was_asked_directly) sender.first_asked.reset();
  sender.gone = false;
  sender.postmark = letter.postmark;
  note_stamps(sender, letter);
  sender.is_kept_out = letter.is_kept_out;
  sender.does_disk_stand = letter.does_disk_stand;
  note_progress(sender, letter);
  return true;
}

// An earlier agent at that address is soon known to be gone, and stays so.
void Post::note_inflow(const std::string& address) {
  waits_.note_inflow(address);
  for (auto& [id, sender] : peers_) {
    if (sender.gone || sender.contact.address != address) continue;
    sender.heard = last_heard_anybody_ = now_;
    sender.first_asked.reset();
  }
}

// Nobody asks for a standing message, so other letters tell that one more has been lost.
void Post::note_progress(Peer& sender, const Letter& letter) {
  if (!letter.from.via && std::holds_alternative<Pulse>(letter.message))
    waits_.settle(letter.from.id, {Wait::Kind::kPulse});
  if (is_standing(letter.message)) {
    sender.standing_heard = std::max(sender.standing_heard, letter.sequence);
  } else if (letter.last_standing > std::max(sender.standing_heard, sender.standing_missed)) {
    sender.standing_missed = letter.last_standing;
    waits_.repeat(sender.contact, {Wait::Kind::kStanding, {sender.standing_heard}});
  }
}

bool Post::is_newest(const Letter& letter) {
  if (letter.from.id == self_.id) return true;
  std::uint64_t& newest = peer(letter.from).newest;
  newest = std::max(newest, letter.sequence);
  return newest == letter.sequence;
}

void Post::mark_gone(MachineId id) {
  if (const auto found = peers_.find(id); found != peers_.end()) found->second.gone = true;
}

void Post::mark_refused(const std::string& address) {
  for (auto& [id, peer] : peers_) peer.gone = peer.gone || peer.contact.address == address;
}

std::optional<Time> Post::last_heard(MachineId id) const {
  if (id == self_.id) return now_;
  const auto found = peers_.find(id);
  return found == peers_.end() ? std::nullopt : found->second.heard;
}

bool Post::heard_within(MachineId id, Duration span) const {
  const std::optional<Time> heard = last_heard(id);
  return heard && now_ - *heard <= span && !is_gone(id);
}

bool Post::is_gone(MachineId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second.gone;
}

// A trip that seems to be negative has met a pause of this machine, in which its clock stood still.
void Post::note_stamps(Peer& sender, const Letter& letter) {
  const TimeStamps& stamps = letter.stamps;
  // Nobody waits for a letter that comes again, or that a later one has overtaken.
  if (stamps.sent == 0 || letter.sequence <= sender.newest_stamped) return;
  sender.newest_stamped = letter.sequence;
  sender.clock_ahead = stamps.sent - stamp_of(now_);
  if (stamps.echo == 0) return;
  const double trip = 1e-6 * std::max(1, static_cast<std::int32_t>(stamp_of(now_) - stamps.echo));
  RoundTrips& all = sender.round_trips;
  all = {all.count + 1, all.seconds + trip, all.squares + trip * trip};
}

Post::RoundTrips Post::round_trips(MachineId id) const {
  const auto found = peers_.find(id);
  return found == peers_.end() ? RoundTrips() : found->second.round_trips;
}

bool Post::is_kept_out(MachineId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second.is_kept_out;
}

bool Post::shares_view(MachineId id) const {
  const auto found = peers_.find(id);
  return id == self_.id || (found != peers_.end() && found->second.postmark == postmark_);
}

Post::Census Post::census(Duration span) const {
  Census census;
  for (const auto& [id, sender] : peers_) {
    if (!sender.heard || now_ - *sender.heard > span) continue;
    ++census.heard;
    census.standing += sender.does_disk_stand;
  }
  return census;
}

bool Post::owes_answer(MachineId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second.first_asked;
}

Duration Post::silence(MachineId id) const {
  if (!owes_answer(id)) return {};
  const Peer& debtor = peers_.at(id);
  return now_ - debtor.last_asked > kQuestionLapses ? Duration() : now_ - *debtor.first_asked;
}

Duration Post::unanswered(MachineId id) const {
  const auto found = peers_.find(id);
  if (found == peers_.end() || !found->second.first_asked) return {};
  return found->second.last_asked - *found->second.first_asked;
}

std::vector<MachineId> Post::unanswered_for(Duration span) const {
  // One that hears nobody finds that out first, and leaves so that it can be replaced.
  std::vector<MachineId> silent = waits_.deaf_for(span + kQuestionLapses);
  for (const auto& [id, peer] : peers_) {
    if (peer.first_asked && peer.last_asked - *peer.first_asked > span) silent.push_back(id);
  }
  return silent;
}

void Post::forget_idle_peers() {
  std::erase_if(peers_, [&](const auto& entry) { return now_ - entry.second.used > kPeerIdle; });
}

}  // namespace polder
