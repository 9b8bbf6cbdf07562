#include "scale/ring_worker.hpp"

#include "model/codec.hpp"

namespace polder::sim {
namespace {

constexpr Level kPodLevel{1};
constexpr std::uint64_t kStepsPerExchange = 10;
constexpr std::array<std::byte, 256> kEdge{};

class RingWorker {
 public:
  RingWorker(Port& port, Audience audience)
      : port_(port), audience_(audience), start_(std::get<to_worker::Start>(port.receive())) {
    if (!start_.state) return;
    std::array<char, kPageBytes> page;
    read_chain(start_.state->at({}), 0, std::as_writable_bytes(std::span(page)));
    Decoder({page.data(), page.size()}, {})(position_);
  }

  void step() {
    const Shape& shape = start_.shape;
    const Range<Rank> pod = shape.group(kPodLevel, start_.rank);
    const auto mate = [&](std::size_t ahead) {
      return pod.first + (pod.offset(start_.rank) + ahead) % pod.count;
    };
    const std::uint64_t exchanges = index(position_[kJobLevel].superstep);
    if (audience_ == Audience::kForecast && exchanges >= kOpeningRounds)
      audience_ = Audience::kNeighbours;
    if (audience_ == Audience::kForecast) {
      superstep(kJobLevel, {});
    } else if (audience_ == Audience::kNeighbours) {
      superstep(kJobLevel, {mate(1), mate(pod.count - 1)});
    } else if (index(position_[kPodLevel].superstep) < (exchanges + 1) * kStepsPerExchange) {
      superstep(kPodLevel, {mate(1), mate(pod.count - 1)});
    } else if (audience_ == Audience::kEverybody) {
      std::vector<Rank> all;
      for (const Rank rank : shape.group(kJobLevel, start_.rank)) all.push_back(rank);
      superstep(kJobLevel, all);
    } else {
      superstep(kJobLevel,
                {static_cast<Rank>(index(start_.rank + pod.count) % shape.rank_count())});
    }
  }

 private:
  void superstep(Level level, const std::vector<Rank>& peers) {
    Progress& progress = position_[level];
    progress.sent = progress.sent + 1;
    from_worker::Send send{.level = level, .position = position_};
    // Millions of bodies would fill the simulator's memory, and change no count of messages.
    const Blob body = peers.size() > 2 ? Blob() : to_blob(kEdge);
    for (const Rank peer : peers) send.parcels.push_back({start_.rank, peer, body});
    if (level == kPodLevel || audience_ == Audience::kNeighbours) send.sources = peers;
    port_.send(std::move(send));

    ToWorker message = port_.receive();
    for (; !std::holds_alternative<to_worker::Deliver>(message); message = port_.receive()) {
      const auto* order = std::get_if<to_worker::SaveAt>(&message);
      if (order && order->is_periodic) periodic_ = order->point;
      if (order && !order->is_periodic) saves_.insert(order->point);
    }
    progress = {progress.sent, progress.sent, progress.superstep + 1};
    const auto every = start_.save_every.find(level);
    const bool is_due =
        every != start_.save_every.end() && index(progress.superstep) % every->second == 0;
    const SavePoint point{level, progress.superstep};
    if (saves_.erase(point) > 0 || periodic_ == point || is_due) save(point);
  }

  void save(SavePoint point) {
    if (point.level == kJobLevel) periodic_.reset();
    Encoder out;
    out(position_, start_.rank);
    std::string& page = out.frame.header;
    page.resize(kPageBytes);
    const Segment segment{{{.count = 1}}, to_blob(std::as_bytes(std::span(page)))};
    port_.send(from_worker::Saved{point, position_, {{SpaceId{}, {segment}}}});
  }

  Port& port_;
  Audience audience_;
  to_worker::Start start_;
  Position position_{std::vector<Progress>(2)};
  std::set<SavePoint> saves_;
  std::optional<SavePoint> periodic_;
};

}  // namespace

void run_ring_worker(Port& port, Audience audience) {
  RingWorker worker(port, audience);
  while (true) worker.step();
}

}  // namespace polder::sim
