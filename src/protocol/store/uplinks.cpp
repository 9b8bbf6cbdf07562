#include "protocol/store/uplinks.hpp"

#include <algorithm>
#include <utility>

namespace polder::store {
namespace {

constexpr Duration kSilence = 1s;

// For a link that has carried nothing yet. Address caches and tunnels are slow to wake.
constexpr Duration kFirstSilence = 3s;

// A keeper that answers late is busy. To give it up, or to ask it again, would make all three
// busier.
constexpr int kLagsInASilence = 4;
constexpr Duration kMostLag = 2s;

// At a start all links are cold at once, and each further envoy costs the keepers two more.
constexpr Duration kNextEnvoyAfter = 400ms;
constexpr Duration kNextEnvoyAtTheStart = 2s;

constexpr Duration kLongestWaitForLargeNews = 4s;

}  // namespace

std::vector<std::string> block_of(std::size_t host_number, const std::vector<std::string>& hosts,
                                  std::size_t pods) {
  std::vector<std::string> block;
  for (std::size_t host = host_number % pods; host < hosts.size(); host += pods) {
    block.push_back(hosts[host]);
  }
  return block;
}

void Uplinks::set_block(std::vector<std::string> block) {
  if (block.empty() || block == block_) return;
  block_ = std::move(block);
  place_ = std::ranges::find(block_, self_) - block_.begin();
  envoys_ = kEnvoys;
  unheard_ = {};
}

// Sorted, so that an envoy has the same keeper however they are listed.
void Uplinks::set_keepers(std::vector<std::string> keepers) {
  keepers_ = std::move(keepers);
  std::ranges::sort(keepers_);
}

void Uplinks::clear() {
  keepers_.clear();
  links_.clear();
  large_news_.reset();
}

void Uplinks::hear(const std::string& from, const News& news) {
  const auto found = links_.find(from);
  if (found == links_.end()) return;
  const std::optional<Time> since = found->second.unanswered_since;
  found->second = {.standing = news.standing,
                   .asked = found->second.asked,
                   .lag = since ? std::min(now_ - *since, kMostLag) : found->second.lag,
                   .is_doubted = false,
                   .newest = news.newest,
                   .believed = news.after};
}

void Uplinks::note_refused(const std::string& address) {
  if (const auto found = links_.find(address); found != links_.end())
    found->second.is_refused = found->second.is_doubted = true;
}

void Uplinks::doubt(const std::string& address) {
  if (const auto found = links_.find(address); found != links_.end())
    found->second.is_doubted = true;
}

bool Uplinks::has_failed(const Link& link) const {
  const Duration limit =
      link.standing ? std::max(kSilence, kLagsInASilence * link.lag) : kFirstSilence;
  return link.is_refused || (link.unanswered_since && now_ - *link.unanswered_since > limit);
}

Reach Uplinks::reach_of(const Link& link) const {
  return answers(link) ? link.standing->reach : Reach::kNone;
}

Reach Uplinks::best_reach() const {
  Reach best = Reach::kNone;
  for (const auto& [address, link] : links_) best = std::max(best, reach_of(link));
  return best;
}

bool Uplinks::hears_only_blank_disks() const {
  bool hears_any = false;
  for (const auto& [address, link] : links_) {
    if (answers(link) && link.standing->has_job_save) return false;
    hears_any = hears_any || answers(link);
  }
  return hears_any;
}

std::size_t Uplinks::count_lost_keepers() const {
  return std::ranges::count_if(keepers_, [&](const std::string& keeper) {
    const auto found = links_.find(keeper);
    if (found == links_.end()) return false;
    const Link& link = found->second;
    return has_failed(link) || (link.standing && !link.standing->has_kept);
  });
}

// An envoy that answers is enough, even if the store behind it does not. Or the whole fleet would
// call on keepers that are in trouble already.
void Uplinks::find_envoys(bool has_joined) {
  bool are_all_refused = true;
  for (std::size_t place = 0; place < std::min(envoys_, place_); ++place) {
    const Link& link = links_[block_[place]];
    are_all_refused = are_all_refused && link.is_refused;
    if (!answers(link)) continue;
    envoys_ = std::max(kEnvoys, place + 1);
    unheard_ = {};
    return;
  }
  const bool is_needed = envoys_ <= place_ && best_reach() == Reach::kNone;
  const Duration wait = has_joined ? kNextEnvoyAfter : kNextEnvoyAtTheStart;
  if (unheard_.held(now_, is_needed) < wait && !(is_needed && are_all_refused)) return;
  ++envoys_;
  unheard_ = {};
}

void Uplinks::add_keepers(std::set<std::string>& wanted, bool has_joined) {
  const std::size_t shares =
      std::min({std::max<std::size_t>(block_.size(), 1), kEnvoys, keepers_.size()});
  bool has_hope = best_reach() != Reach::kNone;
  for (std::size_t keeper = 0; keeper < keepers_.size(); ++keeper) {
    if (keeper % shares != place_ % shares || keepers_[keeper] == self_) continue;
    wanted.insert(keepers_[keeper]);
    const Link& link = links_[keepers_[keeper]];
    has_hope = has_hope || (!has_failed(link) && !(has_joined && link.standing));
  }
  if (!has_hope) wanted.insert(keepers_.begin(), keepers_.end());
}

void Uplinks::choose(bool is_followed, bool has_joined, Outbox& outbox) {
  find_envoys(has_joined);
  is_envoy_ = is_followed || place_ < envoys_;
  std::set<std::string> wanted;
  for (std::size_t place = 0; place < std::min(envoys_, block_.size()); ++place) {
    wanted.insert(block_[place]);
  }
  if (is_envoy_) add_keepers(wanted, has_joined);
  wanted.erase(self_);

  // A way that works is kept until a wanted one does.
  bool is_served = false;
  for (const std::string& address : wanted) {
    is_served = reach_of(links_[address]) != Reach::kNone || is_served;
  }
  std::erase_if(links_, [&](const auto& one) {
    const auto& [address, link] = one;
    if (wanted.contains(address) || (!is_served && reach_of(link) != Reach::kNone)) return false;
    if (answers(link)) outbox[address].stops_following = true;
    return true;
  });
}

void Uplinks::keep_in_touch(Revision heard, Outbox& outbox) {
  const bool is_beat = now_ >= next_beat_;
  if (is_beat) next_beat_ = now_ + kFollowEvery;
  for (auto& [address, link] : links_) {
    const Duration unanswered = now_ - link.unanswered_since.value_or(now_);
    const Duration rest = std::max({kRepeatAfter, 2 * link.lag, unanswered / 2});
    const bool is_rested =
        !link.asked ||
        now_ - *link.asked >= (link.standing && !link.is_refused ? rest : kRepeatAfter);
    if (is_beat || (is_rested && (link.is_doubted || link.unanswered_since))) {
      outbox[address].follow = {heard, true};
      link.asked = now_;
      link.unanswered_since = link.unanswered_since.value_or(now_);
    } else if (link.believed < std::min(heard, link.newest)) {
      outbox[address].follow = {heard};
    } else {
      continue;
    }
    link.believed = heard;
  }
  ask_for_large_news(heard, outbox);
}

// Large news enters a block once. That envoy passes it to the other two, and each serves a third.
std::optional<std::string> Uplinks::usual_source() const {
  if (block_.size() < kEnvoys) return std::nullopt;
  const std::size_t importer = std::hash<std::string>()(block_.front()) % kEnvoys;
  const std::vector<std::string> sources =
      place_ == importer ? keepers_
                         : std::vector{block_[place_ < kEnvoys ? importer : place_ % kEnvoys]};
  const Reach least = place_ == importer ? Reach::kKeeper : Reach::kEnvoy;
  for (const std::string& source : sources) {
    const auto link = links_.find(source);
    if (link != links_.end() && reach_of(link->second) >= least) return source;
  }
  return std::nullopt;
}

void Uplinks::ask_for_large_news(Revision heard, Outbox& outbox) {
  const auto is_there = [&](const std::string& address) {
    return links_.contains(address) && answers(links_.at(address));
  };
  if (large_news_ && (heard > large_news_->after || !is_there(large_news_->to)))
    large_news_.reset();
  if (large_news_ && now_ < large_news_->overdue) return;
  std::vector<std::string> ahead;
  for (const auto& [address, link] : links_) {
    if (link.newest > heard && answers(link)) ahead.push_back(address);
  }
  if (ahead.empty()) return;
  if (large_news_) {
    const std::size_t turn = std::ranges::upper_bound(ahead, large_news_->to) - ahead.begin();
    const Duration patience = std::min(2 * large_news_->patience, kLongestWaitForLargeNews);
    large_news_ = {ahead[turn % ahead.size()], heard, now_ + patience, patience};
  } else {
    const Duration patience = time_for_a_turn(most_followers_);
    large_news_ = {usual_source().value_or(ahead[place_ % ahead.size()]), heard, now_ + patience,
                   patience};
  }
  std::optional<Follow>& follow = outbox[large_news_->to].follow;
  follow = {heard, follow && follow->wants_answer, true};
}

Time Uplinks::next_turn(Revision heard) const {
  const bool is_waiting = std::ranges::any_of(links_, [&](const auto& one) {
    const Link& link = one.second;
    return link.unanswered_since || link.is_doubted || link.newest > heard;
  });
  return is_waiting ? std::min(next_beat_, now_ + kRepeatAfter / 2) : next_beat_;
}

Duration Uplinks::lag() const {
  const Reach best = best_reach();
  Duration least = kMostLag;
  for (const auto& [address, link] : links_) {
    if (reach_of(link) == best) least = std::min(least, link.lag);
  }
  return least;
}

std::vector<std::string> Uplinks::ways(Reach least) const {
  std::vector<std::string> ways;
  for (const auto& [address, link] : links_) {
    if (link.standing && link.standing->reach >= least && !link.is_refused) ways.push_back(address);
  }
  // The members of a block begin with different envoys.
  if (!ways.empty()) std::ranges::rotate(ways, std::next(ways.begin(), place_ % std::ssize(ways)));
  std::ranges::stable_sort(ways, {}, [&](const std::string& address) {
    const Link& link = links_.at(address);
    const bool is_late = link.unanswered_since && now_ - *link.unanswered_since >= kRepeatAfter / 2;
    return std::tuple(is_late, link.standing->reach != Reach::kKeeper, address != quickest_);
  });
  return ways;
}

}  // namespace polder::store
