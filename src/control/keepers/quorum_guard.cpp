#include "control/keepers/quorum_guard.hpp"

#include <algorithm>

#include "control/client/grpc.hpp"
#include "control/ports.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr const char* kStatusPath = "/etcdserverpb.Maintenance/Status";
constexpr grpc::Field kLeaderInStatus = 4;

constexpr Duration kRoundGap = 250ms;
constexpr Duration kProbeLimit = 1s;

// Longer than an election.
constexpr Duration kAilingAfter = 2s;

// These double with each try, because a member may be slow to start, or its disk full.
constexpr Duration kHungAfter = 8s;
constexpr Duration kHungAloneAfter = 3s;  // the other two serve its clients meanwhile
constexpr Duration kRevivalGap = 250ms;
constexpr unsigned kMostDoublings = 5;

}  // namespace

QuorumGuard::QuorumGuard(HttpClient& http, Keeper& keeper, std::string address,
                         const KeeperList& keeper_list)
    : http_(http),
      keeper_(keeper),
      address_(std::move(address)),
      keeper_list_(keeper_list),
      next_round_(http.loop()) {
  next_round_.start(kRoundGap, [this] { make_a_round(); });
}

bool QuorumGuard::has_a_vote() const {
  return std::ranges::count(keeper_list_.voters, address_) > 0;
}

std::size_t QuorumGuard::count_ailing() const {
  if (!has_a_vote()) return 0;
  return std::ranges::count_if(keeper_list_.voters, [this](const std::string& address) {
    if (address == address_ && !keeper_.running()) return true;
    const auto voter = voters_.find(address);
    return voter != voters_.end() &&
           (voter->second.is_gone || voter->second.useless_for >= kAilingAfter);
  });
}

void QuorumGuard::make_a_round() {
  next_round_.start(kRoundGap, [this] { make_a_round(); });
  if (!has_a_vote()) return voters_.clear();
  std::erase_if(voters_, [this](const auto& voter) {
    return std::ranges::count(keeper_list_.voters, voter.first) == 0;
  });
  for (const std::string& address : keeper_list_.voters) {
    if (Voter& voter = voters_[address]; !voter.probe) probe(address, voter);
  }
  revive_if_needed();
}

void QuorumGuard::probe(const std::string& address, Voter& voter) {
  const auto done = [&voter, start = now()](const HttpReply& reply) {
    const std::optional<grpc::Message> status = grpc::response_in(reply);
    const Duration took = std::clamp(now() - start, kRoundGap, kProbeLimit);
    const bool is_useful = status && status->number(kLeaderInStatus) != 0;
    voter.is_gone = reply.refused || (voter.is_gone && !is_useful);
    voter.useless_for = is_useful ? Duration() : voter.useless_for + took;
    voter.silent_for = status ? Duration() : voter.silent_for + took;
    voter.probe.reset();
  };
  voter.probe = http_.call_grpc(url_of(address, Service::kEtcdClients) + kStatusPath,
                                grpc::framed(""), kProbeLimit, done);
}

void QuorumGuard::revive_if_needed() {
  if (are_all_sound()) revivals_ = 0;
  const Duration used = keeper_.processor_time();
  if (std::exchange(processor_time_, used) != used) last_worked_ = now();
  if (!lacks_quorum() && !keeper_.running()) return;
  const int factor = 1 << std::min(revivals_, kMostDoublings);
  Voter& own = voters_.at(address_);
  // One that works is probably busy, and its clients would all have to greet it again.
  const Duration hung_after = lacks_quorum() ? kHungAfter : kHungAloneAfter;
  const bool works = now() < last_worked_ + hung_after / 2;
  const Duration patience = works ? (1 << kMostDoublings) * kHungAfter : factor * hung_after;
  const bool is_due =
      keeper_.running() ? own.silent_for >= patience : now() >= revived_ + factor * kRevivalGap;
  if (!is_due) return;
  keeper_.revive();
  own.silent_for = {};
  revived_ = now();
  ++revivals_;
}

}  // namespace polder::control
