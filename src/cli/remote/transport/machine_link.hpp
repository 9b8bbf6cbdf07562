// A stand-in's work for one agent on another host. It holds a folder as a local agent would, keeps
// the agent's report there, prints its lines, and passes signals on. It never waits for the host.
#pragma once

#include "cli/remote/lines/stand_in_lines.hpp"
#include "cli/remote/results/stand_in_results.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/remote/transport/assignment.hpp"
#include "cli/remote/transport/awake_clock.hpp"
#include "cli/remote/transport/call.hpp"
#include "cli/remote/transport/tether.hpp"
#include "os/files/directory_lock.hpp"

namespace polder::remote {

class MachineLink {
 public:
  // Less than a launcher waits beyond the cut-off time, so that it outlasts any shorter outage.
  static constexpr Duration kLongestCallGap = std::chrono::seconds(3);

  // What the links of one stand-in share. All their times are of this clock.
  struct Commons {
    Writers writers;
    AwakeClock clock;
    std::map<std::string, Allocation> allocations;  // by Host::slurm_job
  };

  // Takes the folder's lock and its assignment.
  MachineLink(const std::filesystem::path& directory, Commons& commons);

  // To be called by `due`, and when the descriptor is readable or a signal has come.
  void advance();
  Time due() const { return due_; }
  int descriptor() const { return call_ ? call_->descriptor() : -1; }

  void drain() { is_drained_ = true; }
  bool take_news_of_report() { return std::exchange(has_new_report_, false); }

  // None until it has ended, and has written all that it got.
  std::optional<StandInExit> exit() const;
  bool has_lost_host() const { return has_lost_host_; }

  // Under Slurm, calls to a silent host soon become rare. These bring the next one forward.
  bool is_heard() const { return call_ && heard_ > call_began_; }
  std::optional<Time> awaited_since() const;  // its last call, while a launcher would wait for it
  void call_now(bool tries_hubs);

 private:
  Time now() const { return commons_.clock.now(); }
  bool has_left_allocation();
  void await_next_call();
  void begin_call();
  bool go_on_with_call();  // false once it is over
  void end_call();
  void finish();
  void pass_on_signals();
  void report_delivery();
  bool is_drained() const;
  bool is_dismissed() const;
  bool gives_up() const;
  void keep_bookmark() const;
  void take(const Placed& placed);
  void take(const Lines& lines);
  void take(const ResultsNews& news) { results_.take(news); }
  void take(const Report& report);
  void take(const Ended& ended);

  std::filesystem::path directory_;
  Commons& commons_;
  DirectoryLock lock_;
  Assignment assignment_;
  Descriptor bookmark_;
  Time due_;
  Time heard_ = now();
  bool has_reported_ = read_report(directory_).has_value();
  bool has_new_report_ = false;
  bool has_started_ = false;  // the agent's run
  bool has_left_files_ = false;
  bool has_named_disk_ = false;
  bool has_ended_ = false;
  bool has_lost_host_ = false;
  bool is_drained_ = false;
  std::string complaint_;  // the last, from the relay or from what runs it
  std::optional<StandInExit> exit_;

  Routes routes_{assignment_.routes};
  Duration call_gap_;
  std::optional<Time> call_ended_;  // the last round's, until the next begins
  std::optional<Call> call_;
  Time call_began_;
  Time last_moment_;  // of a call, once the link is dismissed or has said farewell
  Duration last_patience_{};
  std::set<int> sent_signals_;
  StackRequest stack_request_ = signals().stack;  // the last that was passed on

  const std::filesystem::path job_ = directory_.parent_path();
  StandInResults results_{directory_, assignment_.order, assignment_.archive_folder,
                          commons_.writers};
  StandInLines lines_{{job_, assignment_.archive_folder},
                      assignment_.order.offsets,
                      assignment_.host,
                      commons_.writers};
  Delivery delivery_;  // as the relay knows it
  Time delivery_due_;
};

}  // namespace polder::remote
