#include "worker/arrays/publisher.hpp"

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

// An owner hears only of reads that find nothing. If one comes soon after it has stopped revealing,
// it stopped too soon.
constexpr std::uint64_t kFewestEagerRounds = 4;
constexpr std::uint64_t kMostEagerRounds = 4096;
constexpr std::uint64_t kGrowth = 4;

// In a window, a page takes memory as soon as it is read. So a larger tile must be half in use.
constexpr std::uint64_t kSmallTileBytes = kHugePageBytes;

}  // namespace

Publisher::Publisher(AgentConnection& agent, Catalog& catalog, core::ReadKinds read_kinds)
    : agent_(agent), catalog_(catalog), read_kinds_(read_kinds) {
  agent.on_demand = [this](const to_worker::Demand& demand) { note(demand); };
}

void Publisher::reveal_if(const auto& is_wanted) {
  from_worker::Reveal message{offered_};
  for (auto& [id, interest] : arrays_) {
    if (interest.offered == nullptr || interest.window || !is_wanted(id, interest)) continue;
    Tile& tile = catalog_[id].tile();
    const SpaceId space = catalog_[id].published_space(agent_.shape().pod_level());
    message.versions[space] =
        tile.publish_earlier(std::exchange(interest.offered, nullptr), agent_.allocator());
    interest.wants_window =
        !may_be_withheld(space) &&
        tile.format().bytes <= std::max(2 * tile.history().used_bytes(), kSmallTileBytes);
  }
  if (!message.versions.empty()) agent_.send(std::move(message));
}

void Publisher::offer(Round round) {
  const Level level = agent_.shape().pod_level();
  if (agent_.shape().sizes.back() == 1) return;
  offered_ = round;
  for (const core::ArrayId id : catalog_.traffic(level).watched) {
    if (!catalog_[id].open_at(level) || (read_kinds_ & catalog_[id].read_kind()) == 0) continue;
    Interest& interest = arrays_[id];
    if (std::exchange(interest.wants_window, false)) open_window(id, interest);
    interest.offered = catalog_[id].tile().front();
  }
  show_windows(round);
  reveal_if([&](auto, const Interest& interest) { return interest.demanded == round; });
  answer_waiting();
}

void Publisher::leave_to_agent(Round round) { show_windows(round); }

void Publisher::open_window(core::ArrayId array, Interest& interest) {
  if (agent_.table() == nullptr) return;
  Tile& tile = catalog_[array].tile();
  interest.window = Window::open(*agent_.table(), agent_.rank(), index(array), tile.format().bytes);
  if (interest.window) tile.move_to(interest.window->buffer(0), interest.window->buffer(1));
}

void Publisher::show_windows(Round round) {
  bool is_awaited = false;
  for (const auto& [id, interest] : arrays_) {
    if (!interest.window) continue;
    is_awaited |= interest.window->show(round, interest.offered) || interest.demanded == round;
    agent_.table()->wake(interest.window->rounds());
  }
  if (is_awaited) agent_.send(from_worker::Reveal{round});
}

void Publisher::reveal_popular() {
  reveal_if([&](auto, const Interest& interest) { return offered_ < interest.eager_until; });
}

void Publisher::withdraw() {
  for (auto& [id, interest] : arrays_) interest.offered = nullptr;
}

void Publisher::prepare_update(core::ArrayId array) {
  reveal_if([&](core::ArrayId id, const Interest&) { return id == array; });
  const auto found = arrays_.find(array);
  Tile& tile = catalog_[array].tile();
  if (found == arrays_.end() || found->second.offered == nullptr || tile.has_writable_view())
    return;
  found->second.window.value().move_to(tile.copy_front());
  found->second.offered = nullptr;
}

void Publisher::reveal_all() {
  reveal_if([](auto, const Interest&) { return true; });
}

void Publisher::prepare_relayout(std::span<const Relayout> changes) {
  withdraw();
  for (const Relayout& change : changes) {
    Interest& interest = arrays_[change.array];
    if (const auto window = std::exchange(interest.window, std::nullopt)) window->close();
    interest.wants_window = false;
  }
}

// What is not offered has been revealed whole, or is past.
void Publisher::answer_waiting() {
  std::erase_if(waiting_, [&](const to_worker::Demand& demand) {
    if (demand.round != offered_) return demand.round < offered_;
    const auto id = static_cast<core::ArrayId>(number_of(demand.space));
    if (const std::byte* const cells = arrays_[id].offered) {
      const Bytes tile(cells, catalog_[id].tile().format().bytes);
      agent_.send(from_worker::Reveal{.ticket = demand.ticket,
                                      .cells = read_spans(tile, demand.spans, agent_.allocator())});
    }
    return true;
  });
}

// The reader may have passed a round that this worker has yet to offer.
void Publisher::note(const to_worker::Demand& demand) {
  if (demand.ticket != 0) {
    waiting_.push_back(demand);
    return answer_waiting();
  }
  const auto id = static_cast<core::ArrayId>(number_of(demand.space));
  Interest& interest = arrays_[id];
  if (demand.round > interest.demanded) {
    const bool is_soon = demand.round < interest.eager_until + interest.eager_rounds;
    interest.eager_rounds =
        is_soon ? std::min(kGrowth * interest.eager_rounds, kMostEagerRounds) : kFewestEagerRounds;
    interest.demanded = demand.round;
    interest.eager_until = demand.round + interest.eager_rounds;
  }
  if (demand.round != offered_) return;
  // The agent looked before the window was open.
  if (interest.window) return agent_.send(from_worker::Reveal{offered_});
  reveal_if([&](core::ArrayId other, const Interest&) { return other == id; });
}

}  // namespace polder::worker
