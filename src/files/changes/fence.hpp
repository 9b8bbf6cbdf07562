// No process under a worker changes a file outside the machine's lease. A change waits for the
// lease, and the kernel kills whoever may still be making one when that lapses. See
// protocol/membership/seat_lease.hpp.
#pragma once

#include <asio/steady_timer.hpp>
#include <list>
#include <mutex>

#include "os/ipc/input_listener.hpp"
#include "os/process/fuse.hpp"
#include "protocol/settings.hpp"
#include "protocol/status.hpp"

namespace polder::changes {

class Fence {
 public:
  Fence(asio::io_context& loop, const Settings& settings);

  // These two on that loop.
  bool admits(const input_socket::Question& question);  // throws std::runtime_error
  void retry_soon(std::function<void()> retry);

  // From any thread.
  void renew(const Lease& lease);
  void note_worker_start();
  bool has_killed() const;  // since then
  void release();           // what the workers have left running, once the job has finished

 private:
  struct Holder {
    pid_t worker = 0;          // that it descends from, or else itself
    std::uint64_t starts = 0;  // of workers, before it
  };

  bool hold(pid_t process);
  void look_soon();
  void look_at_holders();
  void end_orphans();
  void let_go();

  const bool is_needed_;
  asio::steady_timer timer_;
  bool is_timer_set_ = false;
  std::list<std::function<void()>> waiting_;

  mutable std::mutex mutex_;
  Lease lease_;
  BootTime end_{};
  std::optional<Fuse> fuse_;
  std::map<pid_t, Holder> holders_;
  Time last_change_;
  bool has_unheard_child_ = false;
  std::uint64_t starts_ = 0;
  bool has_killed_ = false;
};

}  // namespace polder::changes
