// A machine's use of the control store, and its part in carrying the calls and the news of others.
// Calls go from a machine to an envoy of its block, on to a keeper, and from that keeper's agent to
// its own member of the store. News of the watched keys comes back the same way. Envoys decide
// nothing and answer no call from memory. See journal/envoys.md.
//
// Like a Machine, it has no I/O: after any other call, and at `next_turn`, call `advance`.
#pragma once

#include "model/lane.hpp"
#include "protocol/store/calls.hpp"
#include "protocol/store/followers.hpp"
#include "protocol/store/notices.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder::store {

class StoreAccess {
 public:
  struct Options {
    MachineId id{};
    std::string address;
    std::vector<std::string> block;
    bool has_job_save = false;
    std::set<StoreId> ended_stores;
    std::size_t most_followers = 0;
  };

  struct Sealed {
    std::string address;
    Lane lane{};
    Frame frame;
  };

  // To be carried out in this order.
  struct Output {
    std::vector<Sealed> letters;
    std::vector<Call> for_own_member;
    bool must_search = false;  // once: no envoy will bring it a store, so it needs `try_store`
    bool has_joined = false;   // once: the store has answered
    std::vector<StoreEntry> changes;
    std::vector<std::function<void()>> answers;
  };

  StoreAccess(Options options, Time now);

  // As in Control.
  void transact(Transaction transaction, std::function<void(bool applied)> answered, Time now);
  void list(const std::string& prefix, std::function<void(std::vector<StoreEntry>)> listed,
            Time now);
  void announce(Values values);

  // Once the agent searches for itself, this joins only the store that it is told to try, where 0
  // gives up on the last. After it has joined, that call brings it new keepers.
  void note_search() { is_searching_ = true; }
  void try_store(StoreId store, std::vector<std::string> keepers);
  void set_block(std::vector<std::string> block) { uplinks_.set_block(std::move(block)); }
  void close_to_newcomers() { is_closed_ = true; }

  void receive(const Frame& frame, Time now);  // which may be lost, repeated, late or malformed
  void note_refused(const std::string& address);

  // From this machine's member of that store. Its news leaves no gaps.
  void take_own_news(StoreId store, Revision up_to, std::vector<Change> changes);
  void take_own_reply(Reply reply) { settle(std::move(reply)); }
  void note_own_member_lost() { has_own_member_ = false; }

  Output advance(Time now);
  Time next_turn() const { return real_now_ + rest_; }

  StoreId store() const { return store_; }
  const std::vector<std::string>& keepers() const { return uplinks_.keepers(); }
  bool is_envoy() const { return uplinks_.is_envoy(); }
  bool is_lost() const { return is_lost_; }  // no way has led to the store for some seconds
  // And too few of its keepers are left for a quorum. Only envoys find that out.
  bool has_lost_keepers() const;
  bool owes_news() const { return !followers_.have_heard_all(); }

 private:
  void keep_time(Time now);
  void hear(Letter& letter);
  void settle(Reply reply);
  bool is_served() const;
  Standing standing() const;
  void send_calls();
  void pass_on_notices();
  void store_notices();

  Options options_;
  Time real_now_;
  Time now_;  // stands still while this machine is paused
  Duration rest_{};
  StoreId store_{};
  bool is_searching_ = false;
  bool has_joined_ = false;
  bool has_own_member_ = false;
  bool has_kept_ = false;
  bool is_closed_ = false;
  bool is_lost_ = false;
  ConditionTimer unserved_;
  Revision at_first_word_{};  // of the store, which a newcomer hears in full before it acts
  Revision delivered_{};

  WatchedKeys watched_;
  WatchedKeys offers_;  // on a keeper, which tells no follower of them
  Uplinks uplinks_{options_.address, now_, options_.most_followers};
  Followers followers_{now_, watched_};
  Calls calls_{options_.id, now_};
  Notices notices_{now_, watched_, options_.most_followers};
  Time stores_notices_until_;  // a batch of them is under way
  Outbox outbox_;
  Output output_;
};

}  // namespace polder::store
