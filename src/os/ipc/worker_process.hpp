// A worker as its agent sees it: a child process, and the channel to it.
#pragma once

#include "model/worker_messages.hpp"
#include "os/ipc/arena.hpp"
#include "os/ipc/shared_table.hpp"
#include "os/process/process.hpp"

namespace polder {

class AgentEnd;

// Handlers run on the loop, never inside a call to this class, and may destroy the WorkerProcess.
class WorkerProcess {
 public:
  // `handlers.on_end` comes after the worker's last message. A worker that garbles the channel is
  // killed, and reported as ended by SIGABRT. Throws UsageError if the program cannot be executed.
  WorkerProcess(asio::io_context& loop, Arena& arena, Command command,
                std::function<void(FromWorker)> on_message, Process::Handlers handlers,
                SharedTable* table = nullptr, std::optional<Rank> desk = std::nullopt);

  // Kills the worker without waiting, and no handler runs afterwards. The memory that it borrowed
  // returns to the arena once it is really dead.
  ~WorkerProcess();

  // Never blocks. Attachments outside the arena are copied into it.
  void send(const ToWorker& message);

  // With a `desk` at the table, messages are read only here. Call it whenever the bell rings, and
  // every so often. The message handler must then not destroy the WorkerProcess.
  void collect();

  void flush_lines() { process_->flush_lines(); }
  pid_t pid() const { return process_->pid(); }

 private:
  SharedTable* table_;
  std::optional<Rank> desk_;
  std::shared_ptr<AgentEnd> channel_;
  std::unique_ptr<Process> process_;
  std::shared_ptr<bool> destroyed_ = std::make_shared<bool>(false);
  bool garbled_ = false;
};

}  // namespace polder
