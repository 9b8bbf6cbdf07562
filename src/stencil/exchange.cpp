// A packet's last two parts have the networks' values and the notes. Either may be empty.
#include "stencil/exchange.hpp"

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::stencil {

Manifest& Exchange::Dealings::with(int rank) {
  const auto at = std::ranges::lower_bound(ranks, rank) - ranks.begin();
  if (at == std::ssize(ranks) || ranks[at] != rank) {
    ranks.insert(ranks.begin() + at, rank);
    manifests.emplace(manifests.begin() + at);
  }
  return manifests[at];
}

Exchange::Exchange(const Zones& zones, const Itinerary& itinerary, const PlannerTree::Post& post,
                   Networks& networks)
    : zones_(zones), itinerary_(itinerary), networks_(networks), boxes_{itinerary.own.box} {
  for (const Move& partner : itinerary.partners) {
    if (Manifest going = zones.manifest(itinerary.own.box, partner.next); !going.empty()) {
      out_.with(partner.rank) = std::move(going);
    }
    if (Manifest coming = zones.manifest(partner.box, itinerary.own.next); !coming.empty()) {
      in_.with(partner.rank) = std::move(coming);
      boxes_.push_back(partner.box);
    }
    if (networks.any_in(passage(itinerary.own, partner))) out_.with(partner.rank);
    if (networks.any_in(passage(partner, itinerary.own))) in_.with(partner.rank);
  }
  for (const auto& [rank, notes] : post.notes) {
    out_.with(rank);
    notes_[rank] = encode(notes).header;
  }
  for (const int rank : post.sources) in_.with(rank);
}

Move Exchange::partner(int rank) const {
  const auto found = std::ranges::find(itinerary_.partners, rank, &Move::rank);
  return found == itinerary_.partners.end() ? Move{rank} : *found;
}

void Exchange::send(core::Worker& worker, core::StepId step,
                    std::vector<std::vector<Bytes>> cargo) const {
  std::vector<core::Packet> packets;
  std::vector<std::string> values(out_.ranks.size());
  for (std::size_t at = 0; at < out_.ranks.size(); ++at) {
    values[at] = networks_.pack(passage(itinerary_.own, partner(out_.ranks[at])));
    cargo[at].push_back(bytes_in(values[at]));
    const auto notes = notes_.find(out_.ranks[at]);
    cargo[at].push_back(notes == notes_.end() ? Bytes{} : bytes_in(notes->second));
    packets.push_back({out_.ranks[at], std::move(cargo[at])});
  }
  worker.begin_swap(step, packets, in_.ranks);
}

std::vector<Bytes> Exchange::open(std::span<const core::Packet> packets,
                                  std::optional<PlannerTree>& planners) const {
  std::vector<Bytes> forms;
  for (const auto& [rank, parts] : packets) {
    forms.insert(forms.end(), parts.begin(), parts.end() - 2);
    networks_.unpack(passage(partner(rank), itinerary_.own), parts.end()[-2]);
    if (!planners || parts.back().empty()) continue;
    planners->read(rank, decode<std::vector<PlannerTree::Note>>(chars_in(parts.back())));
  }
  return forms;
}

}  // namespace polder::stencil
