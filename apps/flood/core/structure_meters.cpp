#include "core/structure_meters.hpp"

#include <cmath>

#include "core/face_flow.hpp"
#include "core/grains.hpp"

namespace flood {
namespace {

// A pipe's total is the volume that has passed. A breach's is 1 more than the bits of its start.
enum Amount : std::size_t { kFlow, kTotal, kHeld };

Volume volume_in(std::int64_t grains) {
  return volume_of(static_cast<float>(scheme::kGrain)) * grains;
}

// Outward flow is positive.
std::vector<CellFace> rim_of(const Breach& breach, const Problem& problem) {
  std::vector<float> heights(breach.cells.size());
  problem.bed(breach.cells, heights);
  const Plane<const float> bed{heights.data(), breach.cells};
  const auto is_lowered = [&](Index row, Index column) {
    return breach.cells.contains(row, column) && *bed.at(row, column) > breach.bottom;
  };
  std::vector<CellFace> rim;
  for_each_cell(in_and_around(breach, problem), [&](Index row, Index column) {
    for (CellFace face : {CellFace{row, column, false}, {row, column, true}}) {
      face.is_reversed = is_lowered(face.next_row(), face.next_column());
      if (is_lowered(row, column) != face.is_reversed) rim.push_back(face);
    }
  });
  return rim;
}

}  // namespace

StructureMeters::StructureMeters(const Problem& problem) : problem_(problem), structures_(problem) {
  for (const Breach& breach : problem.breaches) {
    bool cuts_levee = false;
    structures_.levees.pieces().for_each_in(breach.cells.grown(1), [&](const Levees::Piece& piece) {
      for (const Levees::Part& part : piece.parts)
        cuts_levee |= part.levee && std::ranges::count(part.breaches, rims_.size()) > 0;
    });
    auto& rim = rims_.emplace_back();
    if (!cuts_levee)
      rim = std::async(std::launch::deferred, rim_of, std::cref(breach), std::cref(problem));
  }
}

void StructureMeters::measure(double time, const GroundView& ground, const WaterView& water,
                              const Nodes& nodes, const Window& window,
                              const std::function<void(std::size_t, Volume)>& add) const {
  const auto add_to = [&](std::size_t structure, Amount amount, Volume more) {
    add(kAmountsOfEach * structure + amount, more);
  };
  const std::size_t first_breach = problem_.levees.size() + problem_.pipes.size();
  const auto begun_at = [&](std::size_t breach, Index row, Index column) -> std::optional<double> {
    if (!window.contains(row, column)) return std::nullopt;
    const auto start = breaches().start_of(breach, nodes, row, column);
    return start <= time ? start : std::nullopt;
  };
  structures_.levees.pieces().for_each_in(window, [&](const Levees::Piece& piece) {
    const auto [row, column] = std::pair(piece.row, piece.column);
    const Volume whole = flow_through({row, column, piece.is_south}, water, window);
    const std::vector<double> shares = structures_.levees.shares(
        piece, time, nodes, {*ground.bed.at(row, column), *water.depth.at(row, column)},
        static_cast<float>(whole) / kFlowUnits);
    for (std::size_t at = 0; at < shares.size(); ++at) {
      const Levees::Part& part = piece.parts[at];
      if (!part.levee) continue;
      const Volume flow =
          std::llround(static_cast<double>(part.is_reversed ? -whole : whole) * shares[at]);
      add_to(*part.levee, kFlow, flow);
      for (const std::size_t breach : part.breaches) {
        if (begun_at(breach, row, column)) add_to(first_breach + breach, kFlow, flow);
      }
    }
  });

  structures_.pipes.ends().for_each_in(window, [&](const Pipes::End& end) {
    const std::size_t structure = problem_.levees.size() + end.pipe;
    const NodeState state = nodes.old(end.node);
    const Volume flow = std::llround(state.flow / problem_.cell_size * kFlowUnits);
    const Volume entered = volume_in(state.said.taken - state.given);
    add_to(structure, kFlow, end.is_first() ? flow : -flow);
    add_to(structure, kHeld, entered);
    if (end.is_first()) add_to(structure, kTotal, entered);
  });

  for (std::size_t number = 0; number < rims_.size(); ++number) {
    const std::size_t structure = first_breach + number;
    const Window cells = problem_.breaches[number].cells;
    if ((cells.grown(1) & window).empty()) continue;
    if (const auto start =
            begun_at(number, (cells.top + cells.bottom) / 2, (cells.left + cells.right) / 2))
      add_to(structure, kTotal, Volume{1} + std::bit_cast<std::uint64_t>(*start));
    if (!rims_[number].valid()) continue;
    for (const CellFace& face : rims_[number].get()) {
      if (begun_at(number, face.row, face.column))
        add_to(structure, kFlow, std::max<Volume>(flow_through(face, water, window), 0));
    }
  }
}

Volume StructureMeters::in_pipes(std::span<const Volume> amounts) {
  Volume total = 0;
  for (std::size_t at = kHeld; at < amounts.size(); at += kAmountsOfEach) total += amounts[at];
  return total;
}

std::vector<StructureReading> StructureMeters::readings(const Problem& problem,
                                                        std::span<const Volume> amounts) {
  const std::size_t first_breach = problem.levees.size() + problem.pipes.size();
  std::vector<StructureReading> all;
  for (std::size_t number = 0; number < problem.structure_count(); ++number) {
    const std::span<const Volume> own = amounts.subspan(kAmountsOfEach * number);
    StructureReading reading{discharge_of(own[kFlow], problem.cell_size)};
    if (number >= problem.levees.size() && number < first_breach) {
      reading.volume = cubic_metres(own[kTotal], problem.cell_size);
    } else if (own[kTotal] != 0) {
      reading.opened = std::bit_cast<double>(static_cast<std::uint64_t>(own[kTotal] - 1));
    }
    all.push_back(reading);
  }
  return all;
}

}  // namespace flood
