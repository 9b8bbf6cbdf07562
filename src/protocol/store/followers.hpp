// The machines that hear of the store through this one: an envoy's block, or a keeper's envoys.
#pragma once

#include "protocol/store/pace.hpp"
#include "protocol/store/watched_keys.hpp"

namespace polder::store {

class Followers {
 public:
  Followers(const Time& now, const WatchedKeys& watched) : now_(now), watched_(watched) {}

  void receive(const std::string& from, const Follow& follow);
  void forget(const std::string& address) { followers_.erase(address); }

  void tell(const Standing& standing, const std::vector<std::string>& keepers, Outbox& outbox);

  bool empty() const { return followers_.empty(); }
  std::size_t size() const { return followers_.size(); }
  bool have_heard_all() const;
  Time next_turn() const;  // while they have not

 private:
  struct Follower {
    Follow said;  // with the wishes that are still open
    Time spoke;
    Revision told{};
    Standing told_standing;
    Time told_at;
    Duration patience{};  // until it is told again
  };

  std::optional<News> news_for(Follower& follower, const Standing& standing, bool is_rested);

  const Time& now_;
  const WatchedKeys& watched_;
  std::map<std::string, Follower> followers_;
  std::string served_last_;  // with changes
  Pace letters_{std::chrono::seconds(2)};
  Pace bytes_{std::chrono::milliseconds(30)};
};

}  // namespace polder::store
