#include "protocol/store/store_access.hpp"

#include <limits>

#include "model/errors.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/messages/post.hpp"

namespace polder::store {
namespace {

const std::string kOwnMember;  // as a way

constexpr Duration kTurnWithCalls = 25ms;
constexpr Duration kLongestDelay = 100ms;       // of a turn, unless this machine was paused
constexpr Duration kRestForEachFollower = 3ms;  // between a keeper's batches of notices
constexpr Duration kLongestWaitForABatch = 2s;
constexpr Duration kLostAfter = 2s;  // longer than an election

}  // namespace

StoreAccess::StoreAccess(Options options, Time now)
    : options_(std::move(options)), real_now_(now), now_(now) {
  uplinks_.set_block(std::move(options_.block));
}

void StoreAccess::keep_time(Time now) {
  const Duration gap = now - std::exchange(real_now_, now);
  now_ += std::min(gap, rest_ + kLongestDelay);
  rest_ -= std::min(gap, rest_);
}

void StoreAccess::transact(Transaction transaction, std::function<void(bool)> answered, Time now) {
  if (!has_joined_) return;
  keep_time(now);
  calls_.write(std::move(transaction),
               [answered = std::move(answered)](const Reply& reply) { answered(reply.applied); });
}

void StoreAccess::list(const std::string& prefix,
                       std::function<void(std::vector<StoreEntry>)> listed, Time now) {
  if (!has_joined_) return;
  keep_time(now);
  if (is_watched(prefix)) {
    const bool is_of_offers = prefix.starts_with(keys::kVolunteers);
    if (is_of_offers ? !has_own_member_ : !is_served()) return;
    output_.answers.emplace_back(
        [listed = std::move(listed),
         entries = (is_of_offers ? offers_ : watched_).list(prefix)]() mutable {
          listed(std::move(entries));
        });
    return;
  }
  calls_.list(prefix,
              [listed = std::move(listed)](Reply reply) { listed(std::move(reply.entries)); });
}

void StoreAccess::announce(Values values) {
  if (has_joined_) notices_.add(std::move(values));
}

void StoreAccess::try_store(StoreId store, std::vector<std::string> keepers) {
  if (store != store_) {
    if (has_joined_) return;
    store_ = store;
    watched_ = offers_ = {};
    at_first_word_ = {};
    has_own_member_ = has_kept_ = false;
    uplinks_.clear();
  }
  uplinks_.set_keepers(std::move(keepers));
}

void StoreAccess::receive(const Frame& frame, Time now) {
  keep_time(now);
  Letter letter;
  try {
    letter = store::unseal(frame);
  } catch (const Malformed&) {
    return;
  }
  if (letter.stops_following) followers_.forget(letter.from);
  if (letter.news) hear(letter);
  const bool is_ours = letter.store == store_;
  // Either side may yet come to the other's store.
  if (letter.follow && (is_ours || letter.store == StoreId{} || !has_joined_)) {
    if (!is_ours) letter.follow->heard = {};
    followers_.receive(letter.from, *letter.follow);
  }
  if (!is_ours || !has_joined_) return;
  for (Call& call : letter.calls) calls_.pass_on(letter.from, std::move(call));
  // Only toward a keeper, so that none goes in a circle.
  if (!letter.notices.empty() && standing().reach != Reach::kNone)
    announce(std::move(letter.notices));
  if (!letter.replies.empty()) uplinks_.note_reply(letter.from);
  for (Reply& reply : letter.replies) settle(std::move(reply));
}

void StoreAccess::hear(Letter& letter) {
  News& news = *letter.news;
  const bool is_open = news.standing.reach != Reach::kNone && !news.standing.is_ending &&
                       !options_.ended_stores.contains(letter.store);
  if (store_ == StoreId{} && !is_searching_ && is_open && !news.keepers.empty()) {
    store_ = letter.store;
    uplinks_.set_keepers(std::move(news.keepers));
  }
  if (letter.store != store_ && (has_joined_ || letter.store != StoreId{})) {
    // One that is still founding its store is alive, and has nothing more to say.
    if (store_ == StoreId{} && news.newest == Revision{}) uplinks_.hear(letter.from, news);
    return;
  }
  uplinks_.hear(letter.from, news);
  if (at_first_word_ == Revision{}) at_first_word_ = news.newest;
  watched_.take(std::move(news));
}

void StoreAccess::note_refused(const std::string& address) {
  uplinks_.note_refused(address);
  followers_.forget(address);
}

void StoreAccess::take_own_news(StoreId store, Revision up_to, std::vector<Change> changes) {
  if (store != store_) return;
  has_own_member_ = has_kept_ = true;
  News offers{.up_to = up_to};
  News others{.up_to = up_to};
  for (Change& change : changes) {
    News& news = change.entry.key.starts_with(keys::kVolunteers) ? offers : others;
    news.changes.push_back(std::move(change));
  }
  offers_.take(std::move(offers));
  // Followers would be told of a new revision, even with nothing in it.
  if (!others.changes.empty() || watched_.heard() == Revision{}) watched_.take(std::move(others));
}

void StoreAccess::settle(Reply reply) {
  if (auto answer = calls_.settle(std::move(reply), outbox_))
    output_.answers.push_back(std::move(answer));
}

bool StoreAccess::is_served() const {
  return has_own_member_ || uplinks_.best_reach() != Reach::kNone;
}

Standing StoreAccess::standing() const {
  const Reach reach = !has_joined_                              ? Reach::kNone
                      : has_own_member_                         ? Reach::kKeeper
                      : uplinks_.best_reach() == Reach::kKeeper ? Reach::kEnvoy
                                                                : Reach::kNone;
  return {reach, is_closed_ || watched_.contains(keys::kEnding), options_.has_job_save, has_kept_};
}

bool StoreAccess::has_lost_keepers() const {
  if (!is_lost_ || keepers().empty()) return false;
  const std::size_t own = has_kept_ ? 0 : std::ranges::count(keepers(), options_.address);
  return 2 * (own + uplinks_.count_lost_keepers()) >= keepers().size();
}

void StoreAccess::send_calls() {
  if (calls_.empty()) return;
  Calls::Ways ways{uplinks_.ways(Reach::kEnvoy), uplinks_.ways(Reach::kKeeper),
                   has_own_member_ ? Duration() : uplinks_.lag()};
  if (has_own_member_) {
    ways.for_own.insert(ways.for_own.begin(), kOwnMember);
    ways.for_others = {kOwnMember};
  }
  for (auto& [way, call, unanswered] : calls_.take_due(ways)) {
    if (unanswered) uplinks_.doubt(*unanswered);
    // Its ticket still goes, as an earlier copy may be what has ruled it out.
    auto* const write = std::get_if<Write>(&call.request);
    if (write != nullptr && watched_.rule_out(write->transaction))
      write->transaction = {.expect = std::move(write->transaction.expect)};
    if (way != kOwnMember) outbox_[way].calls.push_back(call);
    // Another way may only lead back here.
    if (has_own_member_) output_.for_own_member.push_back(std::move(call));
  }
}

void StoreAccess::pass_on_notices() {
  const std::vector<std::string> ways =
      uplinks_.ways(std::max(uplinks_.best_reach(), Reach::kEnvoy));
  if (ways.empty()) return;
  const std::size_t repeats = notices_.repeats();
  Values batch = notices_.take_batch_to_pass_on();
  if (batch.empty()) return;
  const std::string& way = ways[notices_.repeats() % ways.size()];
  outbox_[way].notices = std::move(batch);
  if (notices_.repeats() > repeats) uplinks_.doubt(ways[repeats % ways.size()]);
}

// A batch is refused if another keeper has stored one of its keys, which this one is about to hear.
void StoreAccess::store_notices() {
  if (now_ < stores_notices_until_) return;
  Transaction transaction{.put = notices_.take_batch(kRestForEachFollower * followers_.size())};
  if (transaction.put.empty()) return;
  for (const auto& [key, value] : transaction.put) transaction.expect[key] = 0;
  stores_notices_until_ = now_ + kLongestWaitForABatch;
  auto replied = [this, batch = transaction.put](const Reply& reply) mutable {
    stores_notices_until_ = now_;
    if (!reply.applied) notices_.add(std::move(batch));
  };
  calls_.write(std::move(transaction), std::move(replied));
}

StoreAccess::Output StoreAccess::advance(Time now) {
  keep_time(now);
  uplinks_.choose(!followers_.empty(), has_joined_, outbox_);
  const bool is_served = this->is_served();
  if (!has_joined_ && is_served && watched_.heard() >= at_first_word_)
    output_.has_joined = has_joined_ = true;
  // Founders with blank disks wait for a caller that has a job save, so one must call them.
  const bool needs_search =
      uplinks_.is_envoy() || (options_.has_job_save && uplinks_.hears_only_blank_disks());
  if (!has_joined_ && !is_searching_ && needs_search) output_.must_search = is_searching_ = true;
  is_lost_ = unserved_.held(now_, has_joined_ && !is_served) > kLostAfter;

  if (!notices_.empty()) has_own_member_ ? store_notices() : pass_on_notices();
  send_calls();
  uplinks_.keep_in_touch(watched_.heard(), outbox_);
  followers_.tell(standing(), uplinks_.keepers(), outbox_);
  for (auto& [address, letter] : std::exchange(outbox_, {})) {
    letter.from = options_.address;
    letter.store = store_;
    Frame frame = store::seal(letter);
    const Lane lane = lane_for(frame.header.size());
    output_.letters.push_back({address, lane, std::move(frame)});
  }
  if (has_joined_ && delivered_ < watched_.heard()) {
    News news = watched_.since(delivered_, std::numeric_limits<std::size_t>::max());
    for (Change& change : news.changes) output_.changes.push_back(std::move(change.entry));
    delivered_ = news.up_to;
  }

  rest_ = uplinks_.next_turn(watched_.heard()) - now_;
  if (owes_news()) rest_ = std::min(rest_, followers_.next_turn() - now_);
  if (!is_served) rest_ = std::min(rest_, kRepeatAfter / 2);
  if (!calls_.empty() || !notices_.empty() || now_ < stores_notices_until_)
    rest_ = std::min(rest_, kTurnWithCalls);
  return std::exchange(output_, {});
}

}  // namespace polder::store
