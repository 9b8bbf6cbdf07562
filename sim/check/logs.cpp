#include "check/logs.hpp"

#include <ranges>

#include "check/violation.hpp"
#include "model/codec.hpp"

namespace polder::sim {
namespace {

// With what it has spilled, a log passes a budget of this many supersteps' traffic by one at most,
// and a smaller one by three. It drains only ahead of the fastest pod, so that pod's lead adds to
// it.
constexpr std::uint64_t kAmpleSupersteps = 4;

// As in docs/guarantees.md: for each round, even an empty one, and for each pair of ranks and of
// machines that exchange something in it.
constexpr std::uint64_t kRoundBytes = 1024;
constexpr std::uint64_t kPairBytes = 320;

}  // namespace

LogCheck::LogCheck(World& world)
    : world_(world), seating_(world.settings.shape, world.settings.machines) {}

void LogCheck::on_run() {
  seating_ = Seating(world_.settings.shape, world_.settings.machines);
  furthest_.clear();
  lead_ = 0;
}

void LogCheck::on_input(Agent&, Input& input) {
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  const auto* send = said ? std::get_if<from_worker::Send>(&said->message) : nullptr;
  if (!send || send->level == world_.settings.shape.pod_level()) return;
  std::uint64_t supersteps = 0;
  for (const Level level : Range<Level>{kJobLevel, index(send->level) + 1}) {
    supersteps += index(send->position[level].superstep);
  }
  Flow& flow = flows_[said->rank][send->level];
  if (std::exchange(flow.supersteps, supersteps) != supersteps) flow.now = {};
  const std::uint64_t publication = size_of(encode(send->publication));
  std::uint64_t parcels = 0;
  std::set<Seat> seats;
  for (const Parcel& parcel : send->parcels) {
    parcels += polder::size_of(parcel.body);
    seats.insert(seating_.seat_of(parcel.to));
  }
  flow.now.parcels += parcels;
  flow.now.publications += publication;
  flow.now.charged += parcels + publication + kRoundBytes + polder::size_of(send->tally.lines) +
                      gathered_bytes(send->tally) +
                      (send->parcels.size() + seats.size()) * kPairBytes;
  flow.most = {std::max(flow.most.parcels, flow.now.parcels),
               std::max(flow.most.publications, flow.now.publications),
               std::max(flow.most.charged, flow.now.charged)};
  if (send->level == kJobLevel) measure_lead(said->rank, send->position[kJobLevel].superstep);
  has_sent_ = true;
}

void LogCheck::measure_lead(Rank rank, Superstep reached) {
  furthest_[rank] = std::max(furthest_[rank], reached);
  // Either may be the one that has just sent: a rank can run far ahead before another has begun.
  const auto [behind, ahead] = std::ranges::minmax(std::views::values(furthest_));
  if (ahead > behind + 1) lead_ = std::max(lead_, index(ahead) - index(behind) - 1);
}

void LogCheck::on_effect(Agent& agent, Effect& effect) {
  const auto* tell = std::get_if<effect::TellWorker>(&effect);
  if (!tell) return;
  Occupant& occupant = occupants_[agent.member().id];
  if (const auto* start = std::get_if<to_worker::Start>(&tell->message)) {
    const bool is_new = occupant.ranks.insert(tell->rank).second;
    if (start->state && is_new) occupant.restored.insert(tell->rank);
  } else if (const auto* delivery = std::get_if<to_worker::Deliver>(&tell->message)) {
    if (delivery->level == world_.settings.shape.pod_level()) return;
    occupant.restored.erase(tell->rank);
    Flow& flow = flows_[tell->rank][delivery->level];
    if (delivery->total) flow.now.charged += gathered_bytes(*delivery->total);
    flow.most.charged = std::max(flow.most.charged, flow.now.charged);
  }
}

void LogCheck::on_turn(Agent& agent) {
  const bool has_sent = std::exchange(has_sent_, false);
  const Status status = agent.status(Status::Scope::kMachine);
  if (!status.pod) return;
  const std::uint64_t budget = status.seats.size() * log_budget(world_.settings);
  if (!has_sent && status.log_memory_bytes <= budget) return;
  const Occupant& occupant = occupants_[agent.member().id];
  std::uint64_t data = 0;
  std::uint64_t charged = 0;
  for (const Seat seat : status.seats) {
    for (const Rank rank : seating_.ranks(seat)) {
      for (const auto& [level, flow] : flows_[rank]) {
        data += flow.most.parcels + flow.most.publications;
        charged += flow.most.charged;
      }
    }
  }
  require(status.log_memory_bytes <= budget + data || !occupant.restored.empty() ||
              !world_.settings.protect,
          "{} logs {} bytes in memory, with a budget of {} and {} a superstep", agent.member().name,
          status.log_memory_bytes, budget, data);
  if (!has_sent) return;

  const std::uint64_t spare_supersteps = budget >= kAmpleSupersteps * charged ? 1 : 3;
  require(status.log_bytes <= budget + (spare_supersteps + lead_) * charged,
          "{} logs {} bytes, with a budget of {} and {} a superstep", agent.member().name,
          status.log_bytes, budget, charged);
  needed_third_superstep_ |= status.log_bytes > budget + (2 + lead_) * charged;
  needed_lead_ |= status.log_bytes > budget + spare_supersteps * charged;
}

}  // namespace polder::sim
