#include "cli/remote/transport/slurm_trunk.hpp"

#include <fmt/core.h>

#include <asio/co_spawn.hpp>
#include <asio/connect.hpp>
#include <asio/detached.hpp>
#include <asio/experimental/awaitable_operators.hpp>
#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>

#include "cli/remote/slurm.hpp"
#include "cli/remote/transport/awake_clock.hpp"
#include "cli/remote/transport/named_socket.hpp"
#include "cli/remote/transport/porter.hpp"
#include "cli/remote/transport/trunk.hpp"
#include "cli/remote/transport/tunnel.hpp"
#include "cli/remote/transport/wire.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using namespace asio::experimental::awaitable_operators;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr Duration kLookGap = 10ms;
constexpr Duration kStepTime = 30s;      // half of a caller's patience
constexpr Duration kStragglerTime = 7s;  // srun gives a silent node 10 s, and then ends the step
constexpr Duration kConnectTime = 3s;
constexpr Duration kIdleTime = 1s;  // in which a caller whose call has broken calls again

class SlurmTrunk {
 public:
  explicit SlurmTrunk(std::vector<Host> block) : block_(std::move(block)) {}

  void run();

 private:
  struct Porter {
    tcp::resolver::results_type addresses;
    std::optional<Tunnel> hold;  // keeps it from ending
  };

  asio::awaitable<void> pause(Duration time);
  asio::awaitable<std::map<std::string, std::uint16_t>> start_step();
  asio::awaitable<void> meet(Host node, std::uint16_t port);
  asio::awaitable<void> meet_porters();
  asio::awaitable<std::error_code> connect(tcp::socket& socket, const Porter& porter);
  asio::awaitable<bool> reach(std::string node, tcp::socket& socket);
  asio::awaitable<void> serve(LocalSocket caller);
  asio::awaitable<void> listen();

  std::vector<Host> block_;
  const Identity identity_ = JobKey::generate().issue();
  const TlsContext keys_{identity_};
  AwakeClock clock_;
  asio::io_context loop_;
  std::map<std::string, Porter> porters_;
  bool is_starting_ = true;
  std::set<std::string> awaited_;  // nodes whose porters are being met
  unsigned callers_ = 0;
  Time last_call_ = clock_.now();
};

asio::awaitable<void> SlurmTrunk::pause(Duration time) {
  asio::steady_timer timer(loop_, time);
  co_await timer.async_wait(use_awaitable);
}

// Returns the porters' ports, by node. An srun would end the step on all nodes if its connection to
// one broke, so it does not stay.
asio::awaitable<std::map<std::string, std::uint16_t>> SlurmTrunk::start_step() {
  std::map<std::string, std::uint16_t> ports;
  drop_lost_nodes(block_);
  if (block_.empty()) co_return ports;
  Login srun(polder_over_slurm(block_, "porter"));
  const Ends ends = srun.take_ends();
  Wire wire(ends.input.get(), ends.output.get());
  wire.send(std::array{identity_.authority, identity_.certificate, identity_.private_key});
  for (Time deadline = clock_.now() + kStepTime;
       ports.size() < block_.size() && !wire.is_closed() && clock_.now() < deadline;) {
    co_await pause(kLookGap);
    for (const std::string& message : wire.receive(0ms).messages) {
      const auto address = decode<PorterAddress>(message);
      ports[address.node] = address.port;
      if (ports.size() == 1) deadline = clock_.now() + kStragglerTime;
    }
  }
  if (wire.is_closed()) ports.clear();
  if (!ports.empty()) srun.spare_the_step();
  co_return ports;
}

asio::awaitable<std::error_code> SlurmTrunk::connect(tcp::socket& socket, const Porter& porter) {
  std::error_code error;
  const auto first = co_await (
      asio::async_connect(socket, porter.addresses, asio::redirect_error(use_awaitable, error)) ||
      pause(kConnectTime));
  co_return first.index() == 0 ? error : make_error_code(asio::error::timed_out);
}

// One that cannot be reached now, as behind a firewall, is never tried again.
asio::awaitable<void> SlurmTrunk::meet(Host node, std::uint16_t port) {
  tcp::resolver resolver(loop_);
  const std::string service = std::to_string(port);
  Porter porter;
  porter.addresses = co_await resolver.async_resolve(node.slurm_address, service, use_awaitable);
  tcp::socket socket(loop_);
  if (const std::error_code error = co_await connect(socket, porter); error) co_return;
  Tunnel& hold = porter.hold.emplace(std::move(socket), keys_);
  if (const bool is_ours = co_await hold.shake_hands(Tunnel::Role::client); is_ours)
    porters_.emplace(node.name, std::move(porter));
}

asio::awaitable<void> SlurmTrunk::meet_porters() {
  const std::map<std::string, std::uint16_t> ports = co_await start_step();
  for (const Host& node : block_) {
    if (!ports.contains(node.name)) continue;
    awaited_.insert(node.name);
    asio::co_spawn(loop_, meet(node, ports.at(node.name)),
                   [this, &node](const std::exception_ptr&) { awaited_.erase(node.name); });
  }
}

// Tries for as long as the node is silent, since the caller's other route takes a step.
asio::awaitable<bool> SlurmTrunk::reach(std::string node, tcp::socket& socket) {
  while (is_starting_ || awaited_.contains(node)) co_await pause(kLookGap);
  while (porters_.contains(node)) {
    const std::error_code error = co_await connect(socket, porters_.at(node));
    if (!error) co_return true;
    if (error == asio::error::connection_refused) break;
    if (error != asio::error::timed_out) co_await pause(kIdleTime);
  }
  co_return false;
}

// Keeps what the caller says, until it hangs up.
asio::awaitable<void> await_hang_up(LocalSocket& caller, std::string& said) {
  std::error_code has_ended;
  co_await asio::async_read(caller, asio::dynamic_buffer(said),
                            asio::redirect_error(use_awaitable, has_ended));
}

asio::awaitable<void> SlurmTrunk::serve(LocalSocket caller) {
  std::string said;
  const std::size_t size =
      co_await asio::async_read_until(caller, asio::dynamic_buffer(said), '\n', use_awaitable);
  const std::string node = decode<Words>(Wire::message_in(said.substr(0, size - 1))).at(0);
  said.erase(0, size);
  tcp::socket socket(loop_);
  const auto first = co_await (reach(node, socket) || await_hang_up(caller, said));
  if (first.index() != 0 || !std::get<0>(first)) co_return;
  Tunnel tunnel(std::move(socket), keys_);
  if (const bool is_ours = co_await tunnel.shake_hands(Tunnel::Role::client); !is_ours) co_return;
  co_await tunnel.carry_for(caller, std::move(said));
}

asio::awaitable<void> SlurmTrunk::listen() {
  asio::local::stream_protocol::acceptor listener(loop_, {}, ::dup(STDIN_FILENO));
  while (true) {
    LocalSocket caller = co_await listener.async_accept(use_awaitable);
    if (!own_peer_of(Descriptor(::dup(caller.native_handle())))) continue;
    ++callers_;
    asio::co_spawn(loop_, serve(std::move(caller)), [this](const std::exception_ptr&) {
      --callers_;
      last_call_ = clock_.now();
    });
  }
}

void SlurmTrunk::run() {
  asio::co_spawn(loop_, listen(), [this](const std::exception_ptr&) { loop_.stop(); });
  asio::co_spawn(loop_, meet_porters(),
                 [this](const std::exception_ptr&) { is_starting_ = false; });
  while (!loop_.stopped() && (clock_.now() < last_call_ + kIdleTime || callers_ > 0))
    loop_.run_for(kIdleTime / 4);
}

}  // namespace

Route route_to_porter(const std::string& trunk, std::span<const Host> block, const Host& node) {
  std::vector<Host> plain(block.begin(), block.end());
  for (Host& host : plain) host.address.clear();  // which only a survey finds
  const std::string nodes = Wire::line_of(encode(plain).header);
  return {.relay = {node.name},
          .trunk = fmt::format("{}-{:x}", trunk, std::hash<std::string>()(nodes)),
          .holder = {"slurm-trunk", nodes}};
}

int run_slurm_trunk(const std::string& block) {
  leave_first_caller();
  SlurmTrunk(decode<std::vector<Host>>(Wire::message_in(block))).run();
  return 0;
}

}  // namespace polder::remote
