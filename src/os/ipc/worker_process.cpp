#include "os/ipc/worker_process.hpp"

#include <sys/socket.h>

#include <csignal>

#include "os/ipc/agent_end.hpp"
#include "os/process/spawn.hpp"

namespace polder {
namespace {

Pipe make_socket_pair() {
  std::array<int, 2> fds{};
  checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, fds.data()),
          "cannot make a worker's channel");
  return {Descriptor(fds[0]), Descriptor(fds[1])};
}

}  // namespace

WorkerProcess::WorkerProcess(asio::io_context& loop, Arena& arena, Command command,
                             std::function<void(FromWorker)> on_message, Process::Handlers handlers,
                             SharedTable* table, std::optional<Rank> desk)
    : table_(table), desk_(desk) {
  Pipe to_worker = make_socket_pair();
  Pipe from_worker = make_socket_pair();
  Pipe lifeline = make_pipe();
  command.environment[kChannelVariable] = std::string(kChannelVersion);
  command.descriptors[kArenaFd] = arena.descriptor();
  command.descriptors[kToWorkerFd] = to_worker.reading.get();
  command.descriptors[kFromWorkerFd] = from_worker.writing.get();
  command.descriptors[kLifelineFd] = lifeline.reading.get();
  if (table != nullptr) {
    command.environment[kTableVariable] = std::to_string(kTableFd);
    command.descriptors[kTableFd] = table->file();
    command.descriptors[kBellFd] = table->bell();
  }
  if (desk) command.environment[kDeskVariable] = std::to_string(index(*desk));

  const auto on_garbled = [this] {
    garbled_ = true;
    process_->signal(SIGKILL);
  };
  channel_ = std::make_shared<AgentEnd>(
      loop, arena,
      AgentEnd::Descriptors{std::move(to_worker.writing), std::move(from_worker.reading),
                            std::move(lifeline.writing)},
      AgentEnd::Handlers{std::move(on_message), on_garbled});

  handlers.on_end = [this, channel = channel_, destroyed = destroyed_,
                     on_end = std::move(handlers.on_end)](ProcessEnd end) {
    channel->drain();
    channel->shut();
    if (!*destroyed && on_end) on_end(garbled_ ? ProcessEnd{.signal = SIGABRT} : end);
  };
  process_ = std::make_unique<Process>(loop, command, std::move(handlers));
  if (!desk) channel_->watch();
}

WorkerProcess::~WorkerProcess() {
  *destroyed_ = true;
  channel_->shut();
}

void WorkerProcess::collect() {
  if (!desk_) return;
  std::atomic<bool>& has_written = table_->desk(*desk_).has_written;
  if (!has_written || !has_written.exchange(false) || !channel_->fetch()) return;
  has_written = true;
  table_->ring();
}

void WorkerProcess::send(const ToWorker& message) { channel_->send(message); }

}  // namespace polder
