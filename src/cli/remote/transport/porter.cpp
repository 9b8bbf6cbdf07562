#include "cli/remote/transport/porter.hpp"

#include <sys/wait.h>

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/v6_only.hpp>
#include <asio/local/connect_pair.hpp>
#include <asio/use_awaitable.hpp>

#include "agent/signals.hpp"
#include "cli/launch/detach.hpp"
#include "cli/remote/transport/awake_clock.hpp"
#include "cli/remote/transport/tunnel.hpp"
#include "cli/remote/transport/wire.hpp"
#include "model/errors.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr Duration kLookGap = 100ms;
constexpr Duration kFirstCallTime = 60s;

tcp::acceptor listen_anywhere(asio::io_context& loop) {
  tcp::acceptor listener(loop);
  std::error_code has_no_ipv6;
  listener.open(tcp::v6(), has_no_ipv6);
  if (has_no_ipv6) return {loop, {tcp::v4(), 0}};
  listener.set_option(asio::ip::v6_only(false));
  listener.bind({tcp::v6(), 0});
  listener.listen();
  return listener;
}

class Porter {
 public:
  explicit Porter(const Identity& identity) : keys_(identity) {}

  std::uint16_t port() const { return listener_.local_endpoint().port(); }
  void run();

 private:
  asio::awaitable<void> listen();
  asio::awaitable<void> answer(tcp::socket socket);
  asio::awaitable<void> start_relay(Tunnel& tunnel);

  TlsContext keys_;
  asio::io_context loop_;
  tcp::acceptor listener_ = listen_anywhere(loop_);
  // Each call holds a copy. The trunk keeps one open, on which it says nothing.
  std::shared_ptr<void> calls_ = std::make_shared<char>();
  bool was_called_ = false;
};

asio::awaitable<void> Porter::start_relay(Tunnel& tunnel) {
  std::string first = co_await tunnel.first_words();
  LocalSocket ours(loop_);
  LocalSocket theirs(loop_);
  asio::local::connect_pair(ours, theirs);
  const int end = theirs.native_handle();
  detach({own_program(), "relay"}, {end, end, end}, ::getpgrp());
  theirs.close();
  co_await tunnel.carry_to(ours, std::move(first));
}

// If this fails, the caller has another route, which says what is wrong.
asio::awaitable<void> Porter::answer(tcp::socket socket) {
  Tunnel tunnel(std::move(socket), keys_);
  if (const bool is_ours = co_await tunnel.shake_hands(Tunnel::Role::server); !is_ours) co_return;
  was_called_ = true;
  const auto open = calls_;
  co_await start_relay(tunnel);
}

asio::awaitable<void> Porter::listen() {
  while (true) {
    tcp::socket socket = co_await listener_.async_accept(asio::use_awaitable);
    asio::co_spawn(loop_, answer(std::move(socket)), asio::detached);
  }
}

// Slurm kills what is left of a task that has ended, so the porter outlives its relays.
void Porter::run() {
  asio::co_spawn(loop_, listen(), [this](const std::exception_ptr&) { listener_.close(); });
  const auto goes_on = asio::make_work_guard(loop_);
  AwakeClock clock;
  for (const Time deadline = clock.now() + kFirstCallTime;;) {
    loop_.run_for(kLookGap);
    const bool is_awaited = clock.now() < deadline && !was_called_ && !signals().terminate;
    const bool has_relays = ::waitpid(-1, nullptr, WNOHANG) >= 0;
    if (!has_relays && calls_.use_count() == 1 && !is_awaited) return;
  }
}

// A library that goes by these must not find another place in the step after each move.
void hide_the_other_tasks() {
  for (const char* name : {"SLURM_PROCID", "SLURM_NODEID", "SLURM_GTIDS"}) ::setenv(name, "0", 1);
  for (const char* name : {"SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"})
    ::setenv(name, "1", 1);
}

}  // namespace

int run_porter() {
  catch_signals();  // Slurm signals every process of a step, and the relays have more to say
  raise_descriptor_limit();
  Wire wire(STDIN_FILENO, STDOUT_FILENO);
  const char* node = std::getenv("SLURMD_NODENAME");
  const std::optional<std::string> key = node ? wire.await_message(kFirstCallTime) : std::nullopt;
  if (!key) throw UsageError("`polder porter` is for `polder run` to start");
  const auto [authority, certificate, private_key] = decode<std::array<std::string, 3>>(*key);
  Porter porter({authority, certificate, private_key});
  wire.send(PorterAddress{node, porter.port()});
  hide_the_other_tasks();
  porter.run();
  return 0;
}

}  // namespace polder::remote
