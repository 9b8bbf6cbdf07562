#include "worker/loops/replay_check.hpp"

#include <fmt/format.h>

#include <limits>
#include <numeric>

#include "model/environment.hpp"
#include "model/share_names.hpp"
#include "worker/fingerprint.hpp"
#include "worker/loops/comparable.hpp"

namespace polder::worker {
namespace {

constexpr std::chrono::milliseconds kShortestGap{50};

// Of each array or state. A larger one counts by other pages in each footprint that is not whole.
constexpr std::uint64_t kMostPages = 32;

// Further arrays and states share these, so that a footprint stays small.
constexpr std::size_t kMostDigests = 32;

// A footprint of all that has changed takes at most one part in so many of a worker's time.
constexpr int kTimeForEachWhole = 200;

// The sum of `digest_of_page` over all pages, or over some that the seed picks.
std::uint64_t sum_over_pages(std::uint64_t pages, std::uint64_t seed, const auto& digest_of_page) {
  std::uint64_t sum = 0;
  for (std::uint64_t pick = 0; pick < std::min(pages, kMostPages); ++pick) {
    const Digest draw{seed, pick};
    sum += digest_of_page(pages <= kMostPages ? pick : digest_of(core::bytes_of(draw))[0] % pages);
  }
  return sum;
}

// Zeros count for nothing, since a replay may have touched other pages in vain.
std::uint64_t digest_of_page(const Tile& tile, std::uint64_t page) {
  std::uint64_t sum = 0;
  tile.format().for_each_span_in_page(page, [&](std::uint64_t offset, std::uint64_t size) {
    const Bytes cells(tile.front() + offset, size);
    if (!is_all_zero(cells)) sum += mix(offset, chars_in(cells));
  });
  return sum;
}

std::uint64_t digest(Tile& tile, const from_worker::Footprint& footprint) {
  if (footprint.is_whole) {
    return tile.history().digest([&](std::uint64_t page) { return digest_of_page(tile, page); });
  }
  return sum_over_pages(tile.format().bytes / kPageBytes, footprint.ordinal,
                        [&](std::uint64_t page) {
                          // Reading an untouched page would take memory.
                          return tile.history().has_touched(page) ? digest_of_page(tile, page) : 0;
                        });
}

// A sum over words that are not zero, each by its global index, so tiles add up in any layout.
std::uint64_t digest_by_index(const Tile& tile) {
  const TileFormat& format = tile.format();
  const auto word = static_cast<std::uint64_t>(std::gcd(format.element_bytes, Index{8}));
  std::uint64_t sum = 0;
  for (const std::uint64_t page : tile.history().touched_pages()) {
    format.for_each_span_in_page(page, [&](std::uint64_t offset, std::uint64_t size) {
      const Point3 cell = format.cell_at(static_cast<Index>(offset));
      const std::uint64_t first = cell[2] * format.element_bytes + offset - format.offset(cell);
      for (std::uint64_t at = 0; at < size; at += word) {
        std::array<std::uint64_t, 4> key{0, first + at, static_cast<std::uint64_t>(cell[1]),
                                         static_cast<std::uint64_t>(cell[0])};
        std::memcpy(key.data(), tile.front() + offset + at, word);
        if (key.front() != 0) sum += mix(0, chars_in(core::bytes_of(key)));
      }
    });
  }
  return sum;
}

std::uint64_t digest(const PrivateBytes& state, const from_worker::Footprint& footprint) {
  if (state.keepsake() != nullptr) return state.keepsake()->digest_of_sample(footprint.ordinal);
  const std::string_view bytes = chars_in(state.bytes());
  if (footprint.is_whole) return mix(0, bytes);
  return sum_over_pages(bytes.size() / kPageBytes + 1, footprint.ordinal, [&](std::uint64_t page) {
    return mix(bytes.size() + page, bytes.substr(page * kPageBytes, kPageBytes));
  });
}

// Gives `visit` the number of each array's or state's digest, its kind and name, and its content.
void for_each_comparable(Catalog& catalog, std::size_t most_digests, const auto& visit) {
  std::size_t count = 0;
  for (SharedArray& array : catalog.arrays()) {
    if (!is_comparable(array.element())) continue;
    visit(count++ % most_digests, "array", array.name(), array.tile());
  }
  for (const PrivateBytes& state : catalog.states()) {
    if (!is_comparable(catalog, state)) continue;
    visit(count++ % most_digests, "state", state.name(), state);
  }
}

}  // namespace

ReplayCheck::ReplayCheck(AgentConnection& agent, Catalog& catalog)
    : agent_(agent),
      catalog_(catalog),
      ahead_(agent.footprints()),
      is_under_check_(is_set(kCheckVariable)),
      adds_shares_(is_set(kCheckSharesVariable)),
      most_digests_(is_under_check_ ? std::numeric_limits<std::size_t>::max() : kMostDigests) {}

void ReplayCheck::pass(const Position& position, Level level) {
  const std::uint64_t ordinal = position.ordinal();
  if (is_under_check_) {
    from_worker::Footprint footprint = take(ordinal, true);
    if (adds_shares_ && level == kJobLevel) add_shares(position, footprint);
    follows_inner_step_ = level != kJobLevel;
    return agent_.send(std::move(footprint));  // which compares them itself
  }
  while (!ahead_.empty() && ahead_.front().ordinal < ordinal) ahead_ = ahead_.subspan(1);
  if (ahead_.empty()) {
    if (const bool follows_save = std::exchange(follows_save_, false);
        is_due(position) || follows_save)
      leave(ordinal);
  } else if (ahead_.front().ordinal == ordinal) {
    compare(ahead_.front());
  }
}

// Strides are powers of two, so the workers of a pod mostly pay in the same superstep.
bool ReplayCheck::is_due(const Position& position) {
  std::uint64_t supersteps = 0;
  for (const Progress& level : position.levels) supersteps += index(level.superstep);
  if ((supersteps & (stride_ - 1)) != 0 && !agent_.account_due()) return false;
  const Time now = Time::clock::now();
  const Duration gap = now - std::exchange(last_taken_, now);
  if (gap > 4 * kShortestGap) stride_ = std::max<std::uint64_t>(stride_ / 2, 1);
  if (gap < kShortestGap && (supersteps & (2 * stride_ - 1)) == 0) stride_ *= 2;
  return true;
}

void ReplayCheck::leave(std::uint64_t ordinal) {
  const Time now = Time::clock::now();
  const bool is_whole = now >= whole_due_;
  agent_.send(take(ordinal, is_whole));
  if (is_whole) whole_due_ = now + kTimeForEachWhole * (Time::clock::now() - now);
}

from_worker::Footprint ReplayCheck::take(std::uint64_t ordinal, bool is_whole) {
  from_worker::Footprint footprint{.ordinal = ordinal, .is_whole = is_whole};
  for_each_comparable(catalog_, most_digests_,
                      [&](std::size_t number, auto kind, const auto& name, auto& content) {
                        if (is_under_check_)
                          footprint.names.push_back(fmt::format("{} '{}'", kind, name));
                        if (number == footprint.digests.size()) footprint.digests.emplace_back();
                        footprint.digests[number] += digest(content, footprint);
                      });
  return footprint;
}

// A stencil keeps arrays of its own, which follow the shape.
void ReplayCheck::add_shares(const Position& position, from_worker::Footprint& footprint) {
  if (has_stencil(catalog_)) return;
  for (SharedArray& array : catalog_.arrays()) {
    if (array.per_pod() || !is_comparable(array.element())) continue;
    const bool was_frozen = follows_inner_step_ && array.has_halo_at(kJobLevel);
    footprint.names.push_back(fmt::format("{}array '{}' after superstep {} of the job{}", kShareOf,
                                          array.name(), index(position[kJobLevel].superstep) - 1,
                                          was_frozen ? kWithFrozenHalos : ""));
    footprint.digests.push_back(digest_by_index(array.tile()));
  }
}

void ReplayCheck::compare(const from_worker::Footprint& before) {
  const std::vector<std::uint64_t> now = take(before.ordinal, before.is_whole).digests;
  if (now == before.digests) return;
  std::vector<std::string> names;
  for_each_comparable(catalog_, most_digests_,
                      [&](std::size_t number, auto kind, const auto& name, const auto&) {
                        if (number < before.digests.size() && now[number] == before.digests[number])
                          return;
                        names.push_back(fmt::format("{} '{}'", kind, name));
                      });
  throw UsageError(describe_other_values(names));
}

}  // namespace polder::worker
