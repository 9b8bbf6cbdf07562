// A packet has a part for the notes, one for the networks' values of each passage, and then the
// cells of each.
#include "stencil/exchange.hpp"

#include <ranges>

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::stencil {

Exchange::Exchange(const Zones& zones, Index steps_ahead, const Itinerary& itinerary,
                   Networks& networks)
    : networks_(networks), boxes_{itinerary.own.box}, to_itself_{itinerary.own.rank, {Bytes{}}} {
  const Grid& grid = zones.grid();
  const Move& own = itinerary.own;
  std::vector<Move> moves = itinerary.partners;
  moves.insert(std::ranges::lower_bound(moves, own.rank, {}, &Move::rank), own);
  for (const Move& other : moves) {
    const auto shifts_of_sender = [&](const Move& from, const Move& to) {
      std::vector<Point3> shifts = grid.shifts_onto(from.box, zones.origin_of(to.next));
      if (from.rank == to.rank) std::erase(shifts, Point3{});
      return shifts;
    };
    for (const Point3& shift : shifts_of_sender(own, other)) {
      out_.add(other.rank, {zones, own.box, shifted(other.next, minus({}, shift)), steps_ahead});
    }
    for (const Point3& shift : shifts_of_sender(other, own)) {
      in_.add(other.rank,
              {zones, boxes_.emplace_back(shifted(other.box, shift)), own.next, steps_ahead});
    }
  }
}

void Exchange::Dealings::add(int rank, const Passage& passage) {
  ranks.push_back(rank);
  manifests.push_back(passage.zones.manifest(passage.box, passage.next));
  passages.push_back(passage);
}

void Exchange::send(core::Worker& worker, core::StepId step,
                    std::span<const std::vector<Bytes>> packed, const Planners::Post& post) {
  std::map<int, std::vector<Bytes>> parts;  // by rank
  for (const int rank : out_.ranks) parts[rank] = {Bytes{}};
  std::map<int, std::string> notes;
  for (const auto& [rank, to_rank] : post.notes) {
    parts[rank] = {bytes_in(notes[rank] = encode(to_rank).header)};
  }
  for (const Passage& passage : out_.passages) values_.push_back(networks_.pack(passage));
  for (std::size_t at = 0; at < packed.size(); ++at) {
    parts[out_.ranks[at]].push_back(bytes_in(values_[at]));
  }
  for (std::size_t at = 0; at < packed.size(); ++at) {
    std::ranges::copy(packed[at], std::back_inserter(parts[out_.ranks[at]]));
  }

  std::vector<core::Packet> packets;
  for (auto& [rank, to_rank] : parts) {
    (rank == to_itself_.rank ? to_itself_ : packets.emplace_back()) =
        core::Packet{rank, std::move(to_rank)};
  }
  std::set<int> sources = post.sources;
  sources.insert(in_.ranks.begin(), in_.ranks.end());
  sources.erase(to_itself_.rank);
  worker.begin_swap(step, packets, std::vector(sources.begin(), sources.end()));
}

std::vector<Bytes> Exchange::open(std::vector<core::Packet> packets,
                                  std::optional<Planners>& planners) const {
  packets.insert(std::ranges::lower_bound(packets, to_itself_.rank, {}, &core::Packet::rank),
                 to_itself_);
  std::vector<Bytes> forms;
  std::size_t at = 0;
  for (const auto& [rank, parts] : packets) {
    auto part = parts.begin();
    if (const Bytes notes = *part++; planners && !notes.empty()) {
      planners->read(rank, decode<std::vector<Planners::Note>>(chars_in(notes)));
    }
    while (at < in_.ranks.size() && in_.ranks[at] == rank)
      networks_.unpack(in_.passages[at++], *part++);
    forms.insert(forms.end(), part, parts.end());
  }
  return forms;
}

}  // namespace polder::stencil
