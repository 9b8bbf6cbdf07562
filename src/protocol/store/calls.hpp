// The calls that a machine has under way, its own and those that it passes on. Each is repeated, by
// one way after another, until it is answered or nobody has asked for it for some seconds.
#pragma once

#include <functional>
#include <set>

#include "protocol/store/store_letters.hpp"

namespace polder::store {

class Calls {
 public:
  using Replied = std::function<void(Reply)>;

  // In the order in which to try them.
  struct Ways {
    std::vector<std::string> for_own;
    std::vector<std::string> for_others;  // only to keepers, so that no call goes in a circle
    Duration lag{};
  };

  struct Attempt {
    std::string way;
    Call call;
    std::optional<std::string> unanswered;  // the way that it took before
  };

  Calls(MachineId self, const Time& now) : self_(self), now_(now) {}

  // A repeat of a call that is under way only keeps that alive.
  void write(Transaction transaction, Replied replied);
  void list(const std::string& prefix, Replied replied);
  void pass_on(const std::string& from, Call call);

  // Returns what to run, if the call was this machine's own.
  std::function<void()> settle(Reply reply, Outbox& outbox);

  std::vector<Attempt> take_due(const Ways& ways);
  bool empty() const { return pending_.empty(); }

 private:
  struct Askers {
    Replied own;
    std::set<std::pair<std::string, CallId>> others;
    Time own_asked;
    Time others_asked;
  };

  struct Pending {
    std::variant<Write, Listing> request;
    Askers askers;
    // Who asked for the same listing after it had left. It may be older than what they have seen,
    // so they share the next.
    Askers latecomers;
    std::vector<std::string> tried;  // in this round
    Duration patience{};
    Time sent;  // its last attempt, with all its bytes
  };

  Pending& add(std::variant<Write, Listing> request);
  Pending& listing_of(const std::string& prefix);
  Askers remove(CallId id);
  void drop_unwanted();

  MachineId self_;
  const Time& now_;
  std::map<CallId, Pending> pending_;
  std::map<Ticket, CallId> writes_;
  std::map<std::string, CallId> listings_;
  std::uint64_t sequence_ = 0;
  CallId last_id_{index(self_) / 2};  // so no reply to an earlier agent at this address fits
};

}  // namespace polder::store
