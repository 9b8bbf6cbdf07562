// Answers the questions of a machine's workers about files. All of it runs on one loop that is not
// the agent's, since it reads those files.
#pragma once

#include <atomic>
#include <list>

#include "files/changes/fence.hpp"
#include "files/changes/order_keeper.hpp"
#include "files/changes/shared_folders.hpp"
#include "files/inputs/checker.hpp"
#include "files/inputs/ledger/acceptances.hpp"
#include "files/inputs/ledger/ledger_log.hpp"
#include "files/inputs/ledger/publisher.hpp"
#include "model/snapshot.hpp"
#include "protocol/agent_options.hpp"
#include "protocol/io.hpp"

namespace polder::inputs {

class Server {
 public:
  // Whether another machine might fare better.
  enum class Cause : std::uint8_t { kRefusal, kLostNotes, kOtherVersion, kMissingFile };

  struct Handlers {
    std::function<void()> settled;
    std::function<void(std::string)> hint;
    // Then it never settles or answers again.
    std::function<void(std::string, Cause)> failed;
    std::function<void(std::string)> stalled;  // the store has taken nothing for the cut-off time
    std::function<void(std::string name, NamedEntry)> record;
    std::function<void(std::string)> disk_failed;
    std::function<void(input::MustGoBack)> must_go_back;  // nor after this
  };

  Server(asio::io_context& loop, const AgentOptions& options, Store store, LedgerLog& log,
         Handlers handlers);

  // Any thread may call these five. Each is up to date before a worker gets its answer.
  const std::string& socket_name() const { return listener_.name(); }
  bool has_records() const { return has_records_; }
  bool has_files_to_check() const { return has_files_to_check_; }
  bool has_arguments_to_check() const { return has_arguments_to_check_; }
  bool is_settled() const { return is_settled_; }  // the store has all, and no doubt is left

  changes::OrderKeeper& order() { return order_; }
  changes::Fence& fence() { return fence_; }
  void begin(const Plan& plan);
  void end();  // after its loop and the workers have
  void hear(const StoreEntry& entry);
  void note_record(const DiskRecord& record);  // of this run, which this machine's disk now has
  void hurry() { publisher_.hurry(); }         // something waits for it to settle

  // Before something that lasts: the files are still the same, and the disk has the ledger.
  void audit(Check depth);

  // The records and copies, as a space of a save. `edition` is the program's.
  Chain save(std::uint64_t edition);
  // Before a worker starts, from that space or from the program's start.
  void restore(const Chain& chain, std::uint64_t edition, bool is_rollback);

 private:
  struct Caller {
    Question question;
    Time since = Time::clock::now();
  };

  void guarded(const std::function<void()>& work);
  void serve(const Caller& caller);
  void listen_to_trap(const Question& question);
  void serve_those_waiting();
  void serve_later(const Caller& caller);
  void serve_unfinished();
  void look_around();
  void read_ahead();
  void tell_of_folders();
  void check(const std::function<void()>& work);  // again, if the job has written what has changed
  void show_what_needs_checks();
  void doubt(std::function<void()> then);
  void doubt(const Changed& change, std::function<void()> if_written);
  void doubt(const InDoubt& change, std::function<void()> if_written);
  void ask_about_doubts();
  void settle();
  void sync_log();
  void record_acceptances();
  void share(const Ledger& news, bool more_may_come = false);

  const AgentOptions& options_;
  LedgerLog& log_;
  Handlers handlers_;
  JobId job_{};
  std::uint64_t run_ = 0;
  ChainLink link_;
  Contents contents_;
  Checker checker_;
  Acceptances acceptances_;
  decltype(Store::announce) announce_;
  changes::SharedFolders folders_{options_};
  Publisher publisher_;
  changes::OrderKeeper order_;
  changes::Fence fence_;
  input_socket::Listener listener_;
  asio::steady_timer timer_;
  std::list<Caller> waiting_;  // for copies, the store or the record
  std::list<Caller> unfinished_;
  std::map<std::uint64_t, std::function<void()>> doubts_;
  std::uint64_t doubts_raised_ = 0;
  std::set<std::string> hints_;
  std::set<std::uint64_t> fetching_;
  std::optional<Chain> saved_;  // until the next change
  std::set<std::vector<Digest>> restored_;
  Duration standstill_{};                         // of the publisher
  std::optional<std::string> reason_to_go_back_;  // once the store has heard of it
  std::set<std::string> unread_code_;             // by path, on a machine that has had no worker
  bool has_had_worker_ = false;
  bool is_run_recorded_ = false;
  bool has_failed_ = false;
  std::atomic<bool> has_records_ = false;
  std::atomic<bool> has_files_to_check_ = false;
  std::atomic<bool> has_arguments_to_check_ = false;
  std::atomic<bool> is_settled_ = true;
};

}  // namespace polder::inputs
