// Shares what this machine has read with all others, through the control store.
//
// Records go under watched keys that are never put again, so every agent hears of all of them, in
// one order. Of two machines that read different versions, the later finds out before its own
// record comes back. Equal records have one key, and are merged on their way to the store.
//
// A copy is stored before the record that names it, and fetched only by a machine whose own file
// has changed. Before that, the record goes out without it: the store's order then decides which
// files fit into the job's room for copies. The machine whose request came first sends the copy,
// and the others only if that stands still. The names of files that the job writes are also stored
// apart, where they are cheap to list.
#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <random>
#include <set>
#include <utility>

#include "files/inputs/files/contents.hpp"
#include "files/inputs/ledger/ledger.hpp"
#include "model/store.hpp"

namespace polder::inputs {

// As in Control.
struct Store {
  std::function<void(Transaction, std::function<void(bool applied)> answered)> transact;
  std::function<void(std::string prefix, std::function<void(std::vector<StoreEntry>)>)> list;
  std::function<void(std::map<std::string, std::string>)> announce;
};

bool holds_records(const StoreEntry& entry);
std::string_view records_in(const StoreEntry& entry);  // an encoded Ledger
bool tells_of_progress(const StoreEntry& entry);       // in storing copies

class Publisher {
 public:
  Publisher(asio::io_context& loop, Store store, Contents& contents, std::size_t machines);

  // Both take nothing that has been heard. The second is for news that comes bit by bit, which
  // waits for more until `hurry`, or for a second.
  void add(const Ledger& news);
  void collect(const Ledger& news);
  void hurry();

  void hear(const StoreEntry& entry, const Ledger& records);
  void hear_of_progress(const StoreEntry& entry);
  bool is_settled() const { return unheard_.empty(); }
  // Whether the store lacks something, and has taken no machine's records since the last call.
  bool take_standstill() { return !std::exchange(has_moved_, false) && !is_settled(); }

  // Calls `kept` if the store has it, and `contents` then does.
  void fetch(std::uint64_t digest, std::function<void()> kept);
  // Of what the job has written, all that the store has by now. A call may go unanswered.
  void list_written(std::function<void(const Ledger&)> listed);

 private:
  // That some machine has asked room for.
  struct Copy {
    bool has_room = false;
    bool is_own = false;  // to send
    bool is_stored = false;
    std::set<std::string> names;
  };

  void hear_of_copy(const std::string& name, const Record& record, bool is_from_here);
  Duration share_of(Duration longest);
  Duration wait_for_others();
  void put_off_takeover();
  void send_after(Duration delay);
  void send();
  void draw_up_notices(bool defers);
  void add_notice(const Ledger& records);
  bool send_copies(bool defers);
  const Copy* copy_with_room(const Record& record) const;

  Store store_;
  Contents& contents_;
  asio::steady_timer timer_;
  Duration longest_delay_;
  std::exponential_distribution<> earliness_;  // as a share of that
  std::mt19937_64 random_{std::random_device()()};
  std::string signature_;    // ends each value from this machine
  bool is_hurried_ = false;  // since the last news
  Time rests_until_;         // after notices, unless it is hurried
  bool has_moved_ = false;
  std::optional<Time> collects_until_;
  std::map<std::uint64_t, Copy> copies_;  // by digest
  std::uint64_t asked_bytes_ = 0;
  Time takes_over_;                             // from the machines that are to send the others
  std::multiset<std::uint64_t> notices_heard_;  // by digest
  Ledger unheard_;
  std::map<std::string, std::string> notices_;  // that are on their way
  std::optional<Transaction> written_;          // which the store must have before those
  std::set<std::string> progress_;              // the keys that have told of it
  std::set<std::string> stored_;                // keys of copies
};

}  // namespace polder::inputs
