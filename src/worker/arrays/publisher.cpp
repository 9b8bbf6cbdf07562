#include "worker/arrays/publisher.hpp"

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

// An owner hears only of reads that find nothing. If one comes soon after it has stopped revealing,
// it stopped too soon.
constexpr std::uint64_t kFewestEagerRounds = 4;
constexpr std::uint64_t kMostEagerRounds = 4096;
constexpr std::uint64_t kGrowth = 4;

}  // namespace

Publisher::Publisher(AgentConnection& agent, Catalog& catalog) : agent_(agent), catalog_(catalog) {
  agent.on_demand = [this](const to_worker::Demand& demand) { note(demand); };
}

void Publisher::reveal_if(const auto& is_wanted) {
  from_worker::Reveal message{offered_};
  for (auto& [id, interest] : arrays_) {
    if (interest.unrevealed == nullptr || !is_wanted(id, interest)) continue;
    message.versions[space_id(SpaceKind::kArray, index(id))] = catalog_[id].tile().publish_earlier(
        std::exchange(interest.unrevealed, nullptr), agent_.allocator());
  }
  if (!message.versions.empty()) agent_.send(std::move(message));
}

void Publisher::offer(Round round) {
  const Level level = agent_.shape().pod_level();
  if (agent_.shape().sizes.back() == 1) return;
  offered_ = round;
  for (const core::ArrayId id : catalog_.traffic(level).watched) {
    if (catalog_[id].open_at(level)) arrays_[id].unrevealed = catalog_[id].tile().front();
  }
  reveal_if([&](auto, const Interest& interest) { return interest.demanded == round; });
}

void Publisher::reveal_popular() {
  reveal_if([&](auto, const Interest& interest) { return offered_ < interest.eager_until; });
}

void Publisher::withdraw() {
  for (auto& [id, interest] : arrays_) interest.unrevealed = nullptr;
}

void Publisher::reveal(core::ArrayId array) {
  reveal_if([&](core::ArrayId id, const Interest&) { return id == array; });
}

void Publisher::reveal_all() {
  reveal_if([](auto, const Interest&) { return true; });
}

// The reader may have passed a round that this worker has yet to offer.
void Publisher::note(const to_worker::Demand& demand) {
  const auto id = static_cast<core::ArrayId>(number_of(demand.space));
  Interest& interest = arrays_[id];
  if (demand.round > interest.demanded) {
    const bool is_soon = demand.round < interest.eager_until + interest.eager_rounds;
    interest.eager_rounds =
        is_soon ? std::min(kGrowth * interest.eager_rounds, kMostEagerRounds) : kFewestEagerRounds;
    interest.demanded = demand.round;
    interest.eager_until = demand.round + interest.eager_rounds;
  }
  if (demand.round == offered_) reveal(id);
}

}  // namespace polder::worker
