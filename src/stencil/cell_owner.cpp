#include "stencil/cell_owner.hpp"

#include <random>

#include "model/frame.hpp"
#include "model/operations.hpp"
#include "model/timeline.hpp"
#include "stencil/leg_runner.hpp"
#include "stencil/reach_check.hpp"

namespace polder::stencil {
namespace {

std::vector<Move> between_equal_areas(const Grid& grid, const Teams& before, const Teams& after) {
  const std::vector<Box3> from = Cuts::equal(grid, before).boxes(grid.bounds);
  const std::vector<Box3> to = Cuts::equal(grid, after).boxes(grid.bounds);
  const Teams both = before.split_at(after);
  std::vector<Move> moves;
  for (const int rank : both.captains()) {
    moves.push_back({rank, before.is_captain(rank) ? from[before.team_of(rank)] : Box3{},
                     after.is_captain(rank) ? to[after.team_of(rank)] : Box3{}});
  }
  return moves;
}

}  // namespace

CellOwner::Stint CellOwner::Stint::only(std::size_t leg) const {
  return {step,
          rules,
          grid,
          legs.subspan(leg, 1),
          prospects.subspan(leg),
          {},
          leg + 1 == legs.size() ? census : nullptr,
          opens_steps,
          creep};
}

CellOwner::Stint CellOwner::Stint::after(std::size_t leg) const {
  return {step,   rules,       grid, legs.subspan(leg + 1), prospects.subspan(leg + 1), later_legs,
          census, opens_steps, creep};
}

CellOwner::CellOwner(core::Worker& worker, const Grid& grid, const Teams& teams, int threads,
                     Index stride, std::span<const core::FieldSpec> fields,
                     std::span<const core::NetworkSpec> networks)
    : worker_(worker),
      grid_(grid),
      stride_(stride),
      threads_(threads),
      networks_(grid, networks),
      storage_(grid, fields, networks_, teams.count() > 1, threads_),
      rest_map_(grid, storage_, threads_) {
  timeline::open(fmt::format("rank{}", worker.rank()));
  timeline::note("began {}", worker.rank() / worker.shape().back());
  join(teams);
}

void CellOwner::join(const Teams& teams) {
  if (!teams.is_captain(worker_.rank())) return;
  itinerary_ = planners_.emplace(grid_, teams, worker_.rank(), stride_, Cuts::equal(grid_, teams))
                   .itinerary();
}

void CellOwner::follow(const Recut& recut, const Teams& teams) {
  POLDER_ASSERT(pyramids_.empty());
  itinerary_ =
      planners_.emplace(grid_, teams, worker_.rank(), stride_, recut.cuts, recut.from).itinerary();
}

void CellOwner::learn_reach(std::span<const Account> accounts) {
  if (reach_map_.known()) return;
  ReachMap::Runs runs;
  for (const Account& account : accounts)
    runs.insert(runs.end(), account.far_tiles.begin(), account.far_tiles.end());
  reach_map_.learn(runs);
}

// Cuts swing back, so a margin saves loading the same constants again and again. But it is not
// worth laying all cells out anew.
void CellOwner::hold(const Box3& needed) {
  if (storage_.is_laid_out() && storage_.cells().covers(needed)) return;
  const Box3 ample = grid_.around(needed, std::max(2 * std::abs(itinerary_.swing), stride_ / 3));
  storage_.hold(storage_.has_room_for(needed) && !storage_.has_room_for(ample) ? needed : ample);
  rest_map_.cover_storage();
  boundary_copy_.reserve();
}

void CellOwner::begin_advance(const core::RawRules& rules) {
  rest_map_.begin_advance();
  if (!rules.rest_lasts) forget_rest();
}

core::RawSlice CellOwner::own() {
  hold(box());
  core::RawSlice slice = storage_.slice(box());
  slice.next = slice.now;
  slice.purpose = core::RawSlice::Purpose::kOwn;
  return slice;
}

void CellOwner::run(const Stint& stint, void (LegRunner::*work)()) {
  if (!watches_reach_ || stint.rules.has_checked_views) return (LegRunner(*this, stint).*work)();
  ReachWatch watch(stint.grid, reach_map_, storage_, stint.rules);
  const Stint watched{stint.step,   watch.rules(),     stint.grid,
                      stint.legs,   stint.prospects,   stint.later_legs,
                      stint.census, stint.opens_steps, stint.creep};
  (LegRunner(*this, watched).*work)();
  refuse_overreach(worker_, stint.grid, reach_map_, watch.overreach());
}

void CellOwner::take(const Stint& stint) { run(stint, &LegRunner::run); }

void CellOwner::wait_for_review(const Stint& stint) { run(stint, &LegRunner::wait_for_review); }

void CellOwner::turn_back(const core::RawRules& rules, Index end) {
  if (pyramids_.empty()) return;
  boundary_copy_.show(true);
  boundary_copy_.clear();
  pyramids_.clear();
  sweeps_.drop_all();
  forget_rest();
  if (rules.undo) rules.undo(end);
  timeline::note("turned_back");
}

void CellOwner::hand_over(const Stint& stint, const Teams& before, const Teams& after) {
  const std::vector<Move> moves = between_equal_areas(grid_, before, after);
  const Move own = *std::ranges::find(moves, worker_.rank(), &Move::rank);
  POLDER_ASSERT(stint.legs.size() == 1 && own.box == box());
  drop_planners();
  reach_map_.forget();  // which new captains lack
  itinerary_ = itinerary_among(grid_, stride_, own, moves);
  take(stint);
  join(after);
}

std::optional<Planners::State> CellOwner::plans() const {
  return planners_ && storage_.is_laid_out() ? std::optional(planners_->state()) : std::nullopt;
}

std::vector<Bytes> CellOwner::pack_cells(Packer& packer) {
  const Manifest cells{{}, box(), box()};
  return std::move(packer.pack(storage_, 0, {&cells, 1}, threads_, &boundary_copy_).front());
}

void CellOwner::load(Planners::State plans, Bytes cells, Bytes networks) {
  itinerary_ = plans.itinerary;
  planners_.value().restore(std::move(plans));
  lay_out();
  forget_rest();
  const Manifest whole{{}, box(), box()};
  unpack(storage_, 0, {&whole, 1}, cut_into_forms(storage_, whole, cells), threads_);
  networks_.unpack({{grid_, 0}, box(), box()}, networks);
}

std::uint64_t CellOwner::digest_of_sample(std::uint64_t seed) const {
  constexpr int kRows = 8;
  constexpr Index kMostColumns = 1024;
  const Box3& box = itinerary_.own.box;
  if (!storage_.is_laid_out() || box.empty()) return 0;
  const core::RawSlice cells = storage_.slice(box);
  const Index columns = std::min(box.extent(2), kMostColumns);
  std::mt19937_64 random(seed);
  const auto draw = [&](Index choices) { return static_cast<Index>(random() % choices); };
  std::uint64_t sum = 0;
  for (int row = 0; row < kRows; ++row) {
    const Point3 first{draw(box.extent(0)), draw(box.extent(1)), draw(box.extent(2) - columns + 1)};
    for (std::size_t field = 0; field < cells.now.size(); ++field) {
      if (storage_.fields()[field].kind == core::FieldKind::kConstant) continue;
      const std::size_t size = storage_.element_bytes(field);
      const Point3 begin = plus(box.begin, first);
      const std::byte* held = cells.now[field] + cells.addressing.offset(begin) * size;
      std::vector<std::byte> run(held, held + columns * size);
      boundary_copy_.patch(field, {begin, plus(begin, {1, 1, columns})}, run.data());
      sum += digest_of(run)[0];
    }
  }
  return sum;
}

}  // namespace polder::stencil
