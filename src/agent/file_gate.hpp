// Keeps a job to one version of its code and inputs. See "Code and inputs" in docs/architecture.md.
//
// It stands between the workers and the protocol, so that nothing which depends on a file leaves
// this machine before the control store knows which version was read.
#pragma once

#include <deque>
#include <thread>

#include "agent/disk/record_guard.hpp"
#include "control/control.hpp"
#include "files/server.hpp"
#include "protocol/io.hpp"

namespace polder::inputs {

class Gate {
 public:
  // `control` must be set by the time that a worker starts.
  Gate(asio::io_context& loop, const AgentOptions& options, const std::unique_ptr<Control>& control,
       std::function<void(Input)> on_input);
  ~Gate();

  // For workers, on top of the agent's own.
  std::map<std::string, std::string> environment() const;
  // Takes the job's inputs and the rank's own files out of the save that a worker starts from.
  void admit(to_worker::Start& start, const Status& status,
             std::map<std::string, std::string>& variables);
  void renew(const Lease& lease) { server_.fence().renew(lease); }
  void note_finish() { has_finished_ = true; }

  // Passes it on to `on_input`, at once or later, but in order. A save gains those two.
  void pass(Input from_workers);
  void forget(Rank stopped);
  void tell_of_changes();  // to files, by workers. `pass` does that too

  void complete_plan(std::string& encoded) const;  // that this machine proposes
  void hear(const StoreEntry& entry);              // any entry

  // Any thread may keep it beyond this object.
  RecordGuard record_guard();
  Duration disk_standstill(Time now) {
    return std::max(log_->standstill(now), server_.order().disk_standstill(now));
  }

  const std::optional<from_worker::Fail>& failure() const { return failure_; }
  const std::set<std::string>& hints() const { return hints_; }

 private:
  struct Held {
    Input input;
    bool is_lasting = false;
    std::uint64_t audit = 0;  // that it then waits for, once that has been asked for
  };

  Store store();
  void prepare(to_worker::Start& start);
  void pass_on(Input from_workers);
  bool is_lasting(Input& from_workers) const;
  void audit();
  void release();
  void fail(const std::string& why, Server::Cause cause);

  asio::io_context& loop_;
  const Shape& shape_;
  const std::unique_ptr<Control>& control_;
  std::function<void(Input)> on_input_;
  std::shared_ptr<LedgerLog> log_;
  SealedFile preload_;
  std::uint64_t edition_ = 0;
  std::uint64_t edition_offset_;
  std::deque<Held> held_;
  std::uint64_t audits_asked_ = 0;
  std::uint64_t audits_done_ = 0;
  Chain saved_;  // as of the last audit
  std::map<Rank, std::shared_ptr<changes::SavedFilesQueue>> files_of_ranks_;  // for their saves
  FileTime started_ = FileTime::clock::now();
  std::optional<from_worker::Fail> failure_;
  bool has_passed_on_a_round_ = false;
  std::set<std::string> hints_;
  bool has_finished_ = false;

  asio::io_context server_loop_{1};
  Server server_;
  std::thread thread_;
};

}  // namespace polder::inputs
