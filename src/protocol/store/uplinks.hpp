// Chooses the machines that this one follows, and keeps in touch with them.
//
// A machine follows the first three of its block, which are its envoys. Each of those also follows
// a keeper of its own, so a block that loses an envoy and a keeper at once has a way left. While no
// envoy answers, the next machines of the block step in, one by one.
#pragma once

#include <set>

#include "protocol/store/pace.hpp"
#include "protocol/store/store_letters.hpp"
#include "protocol/timer.hpp"

namespace polder::store {

inline constexpr std::size_t kEnvoys = 3;
inline constexpr Duration kFollowEvery = 2s;
inline constexpr Duration kRepeatAfter = 200ms;  // of a letter that has had no answer

// Before the plan, a machine's block is its share of the host list. The hosts are dealt out as the
// planner deals them, so blocks become pods.
std::vector<std::string> block_of(std::size_t host_number, const std::vector<std::string>& hosts,
                                  std::size_t pods);

class Uplinks {
 public:
  Uplinks(std::string self, const Time& now, std::size_t most_followers)
      : self_(std::move(self)), now_(now), most_followers_(most_followers) {}

  void set_block(std::vector<std::string> block);  // an empty one is ignored
  void set_keepers(std::vector<std::string> keepers);
  const std::vector<std::string>& keepers() const { return keepers_; }
  void clear();  // for another store

  void hear(const std::string& from, const News& news);
  void note_reply(const std::string& from) { quickest_ = from; }
  void note_refused(const std::string& address);
  void doubt(const std::string& address);  // it is asked for a sign of life

  // `is_followed` makes any machine an envoy, since others go by their own idea of the block.
  void choose(bool is_followed, bool has_joined, Outbox& outbox);
  void keep_in_touch(Revision heard, Outbox& outbox);
  Time next_turn(Revision heard) const;

  bool is_envoy() const { return is_envoy_; }
  Reach best_reach() const;  // among those that answer
  bool hears_only_blank_disks() const;
  // Other keepers that are silent, or whose address a new agent has taken.
  std::size_t count_lost_keepers() const;

  // Those with at least that reach, the most promising first.
  std::vector<std::string> ways(Reach least) const;
  Duration lag() const;  // the least of the best ways

 private:
  struct Link {
    std::optional<Standing> standing;  // once it has answered
    std::optional<Time> unanswered_since;
    std::optional<Time> asked;
    Duration lag{};  // of its last answer
    bool is_refused = false;
    bool is_doubted = true;
    Revision newest{};    // that it has
    Revision believed{};  // that it takes this machine to have heard
  };

  bool has_failed(const Link& link) const;
  bool answers(const Link& link) const { return link.standing && !has_failed(link); }
  Reach reach_of(const Link& link) const;
  void find_envoys(bool has_joined);
  void add_keepers(std::set<std::string>& wanted, bool has_joined);
  std::optional<std::string> usual_source() const;  // of large news, if that is of use now
  void ask_for_large_news(Revision heard, Outbox& outbox);

  std::string self_;
  const Time& now_;
  std::size_t most_followers_;
  std::vector<std::string> block_;
  std::size_t place_ = 0;         // in the block, or else its size
  std::size_t envoys_ = kEnvoys;  // how many of the block are taken for envoys
  ConditionTimer unheard_;        // since the last one was added
  bool is_envoy_ = false;
  std::vector<std::string> keepers_;
  std::map<std::string, Link> links_;
  std::string quickest_;  // that replied last
  Time next_beat_ = now_;

  struct Request {
    std::string to;
    Revision after{};
    Time overdue;
    Duration patience{};
  };
  std::optional<Request> large_news_;
};

}  // namespace polder::store
