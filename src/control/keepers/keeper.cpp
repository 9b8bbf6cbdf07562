#include "control/keepers/keeper.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>

#include <algorithm>
#include <thread>

#include "control/ports.hpp"
#include "os/process/cores.hpp"
#include "os/process/thread_time.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPredecessorLimit = 1s;
constexpr Duration kDeathLimit = 10s;
constexpr std::size_t kMostThreads = 4;

// A leader's death is then noticed after 300 to 650 ms, which is before any agent suspects it.
constexpr Duration kElectionTimeout = 350ms;

}  // namespace

Keeper::Keeper(HttpClient& http, Options options)
    : http_(http), options_(std::move(options)), next_probe_(http.loop()) {
  stop();
}

Keeper::~Keeper() { stop(); }

// A new member opens its port, asks the others whether they know it, and only then answers. Those
// that start together therefore wait out each other's timeouts, so they start in turn.
void Keeper::found(const Proposal& proposal) {
  const auto place = std::ranges::find(proposal.founders, options_.address);
  if (place == proposal.founders.end()) return;
  if (place == proposal.founders.begin()) return start(proposal.store, proposal.founders, "new");
  found_after(*std::prev(place), proposal, now() + kPredecessorLimit);
}

void Keeper::found_after(const std::string& predecessor, const Proposal& proposal, Time deadline) {
  const auto done = [=, this](const HttpReply& reply) {
    if (reply.body || now() > deadline) return start(proposal.store, proposal.founders, "new");
    next_probe_.start(10ms, [=, this] { found_after(predecessor, proposal, deadline); });
  };
  probe_ =
      http_.get(url_of(predecessor, Service::kEtcdPeers) + "/version", kPredecessorLimit, done);
}

void Keeper::follow(StoreId store, const KeeperList& keeper_list) {
  const auto& invitation = keeper_list.invitation;
  if (invitation && invitation->machine == options_.machine) {
    if (std::exchange(last_invited_, invitation->member) != invitation->member) {
      start(store, invitation->members, "existing");
    }
  } else if (std::ranges::count(keeper_list.voters, options_.address) == 0) {
    stop();
  }
}

// Process does not wait, but the ports and files must be free before anything else uses them. One
// that is stuck in its disk dies only when that answers.
void Keeper::kill() {
  if (!process_) return;
  const pid_t pid = process_->pid();
  process_.reset();
  const Time deadline = now() + kDeathLimit;
  while (::waitpid(pid, nullptr, WNOHANG) == 0 && now() < deadline)
    std::this_thread::sleep_for(1ms);
}

void Keeper::stop() {
  probe_.reset();
  next_probe_.cancel();
  kill();
  command_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(options_.directory, ignored);
}

void Keeper::start(StoreId store, const std::vector<std::string>& members, std::string_view state) {
  stop();
  store_ = store;
  command_ = command(store, members, state);
  launch();
}

void Keeper::revive() {
  std::error_code missing;
  if (!command_ || std::filesystem::is_empty(options_.directory / "member/wal", missing) ||
      missing) {
    return;
  }
  kill();
  launch();
}

Duration Keeper::processor_time() const {
  clockid_t clock{};
  return process_ && ::clock_getcpuclockid(process_->pid(), &clock) == 0 ? read_clock(clock) : 0s;
}

void Keeper::launch() {
  complaint_.clear();
  heard_ = {};
  const auto on_line = [this](std::string_view line) { heard_.hear(line); };
  const auto on_end = [this](ProcessEnd end) {
    complaint_ = fmt::format("etcd {}: {}", end.describe(), heard_.text());
    if (complaint_.ends_with("no space left on device") || complaint_.ends_with("file too large")) {
      complaint_ +=
          fmt::format(". It needs room for two files of 64 MB in {}", options_.directory.string());
    }
    process_.reset();
    options_.ended();
  };
  process_ = std::make_unique<Process>(http_.loop(), command_.value(),
                                       Process::Handlers{on_end, on_line, on_line});
  options_.launched(store_);
}

Command Keeper::command(StoreId store, const std::vector<std::string>& members,
                        std::string_view state) const {
  // With more threads than cores, a busy store would starve this machine's workers.
  const std::string threads = fmt::format("GOMAXPROCS={}", std::min(usable_cores(), kMostThreads));
  // The environment is cleared, as etcd would obey ETCD_* and proxy settings in it.
  Command command{.arguments = {"env", "-i", threads, options_.program}};
  static const EtcdVersion kVersion = check_etcd(options_.program);
  std::ranges::copy(tuning_flags(kVersion), std::back_inserter(command.arguments));
  const auto set = [&](const std::string& flag, std::string_view value) {
    command.arguments.push_back(fmt::format("--{}={}", flag, value));
  };

  std::vector<std::string> peers;
  for (const auto& member : members) {
    peers.push_back(member + "=" + url_of(member, Service::kEtcdPeers));
  }
  set("election-timeout", std::to_string(kElectionTimeout * options_.overload / 1ms));
  set("name", options_.address);
  set("data-dir", options_.directory.native());
  set("initial-cluster", fmt::to_string(fmt::join(peers, ",")));
  set("initial-cluster-state", state);
  set("initial-cluster-token", std::to_string(index(store)));
  set("initial-advertise-peer-urls", url_of(options_.address, Service::kEtcdPeers));
  set("advertise-client-urls", url_of(options_.address, Service::kEtcdClients));
  set("listen-peer-urls", url_of(options_.listen_address, Service::kEtcdPeers));
  set("listen-client-urls", url_of(options_.listen_address, Service::kEtcdClients));
  for (const std::string side : {"", "peer-"}) {
    set(side + "client-cert-auth", "true");
    set(side + "trusted-ca-file", options_.identity.authority.native());
    set(side + "cert-file", options_.identity.certificate.native());
    set(side + "key-file", options_.identity.private_key.native());
  }
  return command;
}

}  // namespace polder::control
