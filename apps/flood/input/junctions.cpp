#include "input/junctions.hpp"

#include "core/stairs.hpp"
#include "input/crest_faces.hpp"

namespace flood {
namespace {

constexpr float kLeastStep = 0.3F;  // m, by which a levee that counts as a bank is higher
constexpr Index kFarthestHost = 3;  // cells

GridPoint point_at(Index row, Index column, double inward) {
  return {static_cast<double>(row) + inward, static_cast<double>(column) + inward};
}

// 1 or -1 if both its cells lie on that side of the line, and else 0.
int side_of(const CellFace& face, const Segment& line) {
  const bool first = side_of(point_at(face.row, face.column, 0.5), line) > 0;
  const bool second = side_of(point_at(face.next_row(), face.next_column(), 0.5), line) > 0;
  return first != second ? 0 : first ? 1 : -1;
}

std::optional<Segment> bank_at(const Crest& crest, const Levee& levee,
                               const CrestsByCorner& banks) {
  const CellFace& face = crest.face;
  for (const GridPoint& corner :
       {point_at(face.next_row(), face.next_column(), 0), point_at(face.row, face.column, 1)}) {
    for (const Crest* other : banks.around(corner)) {
      const bool is_own =
          !std::less()(other, levee.crests.data()) && !std::less()(&levee.crests.back(), other);
      if (!is_own && (levee.gate || other->height > crest.height + kLeastStep) &&
          !lie_along(other->segment, crest.segment))
        return other->segment;
    }
  }
  return std::nullopt;
}

// The next crest along the line, either way, whose face lies on that side of the bank.
std::optional<std::size_t> host_of(std::size_t at, std::span<const Crest> crests,
                                   const Segment& bank, int side) {
  const Window near = crests[at].face.both_cells().grown(kFarthestHost);
  for (const int way : {-1, 1}) {
    for (std::size_t next = at + way; next < crests.size(); next += way) {
      const CellFace& face = crests[next].face;
      if (!near.contains(face.row, face.column)) break;
      if (side_of(face, bank) == side && lie_along(crests[next].segment, crests[at].segment))
        return next;
    }
  }
  return std::nullopt;
}

std::vector<Crest> fitted(const Levee& levee, const CrestsByCorner& banks) {
  std::vector<Crest> own = levee.crests;
  std::vector<std::vector<Crest>> gained(own.size());
  for (std::size_t at = 0; at < own.size(); ++at) {
    const Crest& crest = levee.crests[at];
    const std::optional<Segment> bank = bank_at(crest, levee, banks);
    if (!bank) continue;
    const double first = side_of(crest.drawn[0], *bank);
    const double last = side_of(crest.drawn[1], *bank);
    const double cut = first * last < 0 ? first / (first - last) : 1;
    const int own_side = side_of(crest.face, *bank);
    for (const auto& [from, to] : {std::pair(0.0, cut), std::pair(cut, 1.0)}) {
      const int side = std::lerp(first, last, (from + to) / 2) > 0 ? 1 : -1;
      if (from == to || side == own_side) continue;
      if (const auto host = host_of(at, levee.crests, *bank, side)) {
        Crest& part = gained[*host].emplace_back(part_of(crest, from, to));
        part.face = levee.crests[*host].face;
        part.is_beside_last = true;
      }
      if (own_side != 0) own[at] = from == 0 ? part_of(crest, to, 1) : part_of(crest, 0, from);
    }
  }
  std::vector<Crest> all;
  for (std::size_t at = 0; at < own.size(); ++at) {
    all.push_back(own[at]);
    all.insert(all.end(), gained[at].begin(), gained[at].end());
  }
  return all;
}

}  // namespace

void fit_junctions(std::vector<Levee>& levees) {
  if (levees.size() < 2) return;
  CrestsByCorner banks;
  for (const Levee& levee : levees) {
    if (!levee.gate) banks.add(levee.crests);
  }
  std::vector<std::vector<Crest>> all;
  all.reserve(levees.size());
  for (const Levee& levee : levees) all.push_back(fitted(levee, banks));
  for (std::size_t at = 0; at < levees.size(); ++at) levees[at].crests = std::move(all[at]);
}

}  // namespace flood
