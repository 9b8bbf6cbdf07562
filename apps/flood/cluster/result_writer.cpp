#include "cluster/result_writer.hpp"

#include <thread>

#include "cluster/block_owners.hpp"
#include "core/task_queue.hpp"

namespace flood {
namespace {

using polder::Step;

constexpr int kEditor = 0;  // begins each draft, writes what is in no block, and publishes
constexpr int kMostDrafts = 3;

// An open array in which each rank has so many elements.
template <class T>
polder::Array<T> shelves(polder::Job& job, const char* name, std::span<const Index> sizes) {
  polder::Layout<1> layout;
  Index end = 0;
  // An array may not be empty.
  for (const Index size : sizes) layout.cuts[0].push_back(end += std::max<Index>(size, 1));
  layout.cuts[0].pop_back();
  layout.bounds = {0, end};
  return job.array<T>(name, layout);
}

// Workers that hold no cells leave their cores to those that do.
int thread_count(std::span<const Window> boxes) {
  const auto cores = static_cast<Index>(std::max(std::thread::hardware_concurrency(), 1U));
  const Index holders = std::ssize(boxes) - std::ranges::count_if(boxes, &Window::empty);
  return static_cast<int>(boxes.size() == 1 ? cores : std::min(std::ssize(boxes) / holders, cores));
}

class ResultWriter {
 public:
  ResultWriter(polder::Job& job, const Results& results, std::span<const Window> boxes,
               const FillCells& fill, const GetReports& reports)
      : job_(job),
        results_(results),
        fill_(fill),
        reports_(reports),
        edits_(job.rank() == kEditor),
        box_(boxes[job.rank()]),
        threads_(thread_count(boxes)),
        owners_(results.blocks(), boxes),
        own_blocks_(owners_.blocks_of(job.rank())),
        draft_(job.state<std::uint64_t>("draft of the results")),
        all_agree_(job.state<std::int32_t>("progress of the draft")) {}

  void run() {
    offer_pieces();
    share_sizes();
    summaries_ = offer("summaries of blocks", &PackedBlock::summary,
                       [](const BlockSizes& sizes) -> Index { return sizes.summary; });
    for (int attempt = 0; attempt < kMostDrafts; ++attempt) {
      const std::unique_ptr<Draft> draft = begin_shared_draft();
      if (!draft) break;
      if (write_shared_draft(*draft)) return;
    }
    write_through_editor();
  }

 private:
  // A string of each block, where the editor can get it.
  struct Offer {
    polder::Array<char> array;
    std::vector<polder::Box<1>> places;  // within its owner's tile
  };

  void offer_pieces() {
    std::vector<Index> sizes(job_.ranks());
    for (int rank = 0; rank < job_.ranks(); ++rank) {
      for (const auto& piece : owners_.pieces_of(rank))
        sizes[rank] += static_cast<Index>(piece.cells.size());
    }
    pieces_ = shelves<FinalCell>(job_, "pieces of blocks", sizes);
    for (const Step& step : job_.once()) {
      FinalCell* shelf = step.update(pieces_).row();
      for (const auto& piece : owners_.pieces_of(step.rank()))
        fill_(step, {shelf + piece.start, piece.cells});
    }
  }

  std::vector<FinalCell> assemble(const Step& step, Index block) const {
    const Window window = results_.blocks().window(block);
    std::vector<FinalCell> cells(window.size());
    const Plane<FinalCell> plane{cells.data(), window};
    const Window own = window & box_;
    fill_(step, {plane.at(own.top, own.left), own, plane.stride});
    for (const auto& [rank, start, part] : owners_.pieces_for(block)) {
      const Index first = step.tile(pieces_, rank).begin[0] + start;
      const std::vector<FinalCell> values = step.get_box(pieces_, {first, first + part.size()});
      for (Index row = part.top; row < part.bottom; ++row) {
        std::copy_n(&values[(row - part.top) * part.columns()], part.columns(),
                    plane.at(row, part.left));
      }
    }
    return cells;
  }

  // They follow from the state, so they are not saved, but packed again after a rollback.
  const std::vector<PackedBlock>& packed(const Step& step) {
    if (packed_.size() == own_blocks_.size()) return packed_;
    packed_.resize(own_blocks_.size());
    TaskQueue tasks(threads_);
    for (std::size_t index = 0; index < own_blocks_.size(); ++index) {
      const Index block = own_blocks_[index];
      tasks.add([this, index, block, cells = assemble(step, block)] {
        packed_[index] = results_.pack({cells.data(), results_.blocks().window(block)});
      });
    }
    tasks.finish();
    return packed_;
  }

  void share_sizes() {
    const auto list = job_.list<BlockSizes>("sizes of blocks");
    for (const Step& step : job_.once()) {
      std::vector<BlockSizes> own;
      for (const PackedBlock& block : packed(step)) own.push_back(block.sizes);
      step.all_gather(list, own);
    }
    const std::vector<BlockSizes> by_rank = job_.get(list);
    auto next = by_rank.begin();
    sizes_.resize(by_rank.size());
    for (int rank = 0; rank < job_.ranks(); ++rank) {
      for (const Index block : owners_.blocks_of(rank)) sizes_[block] = *next++;
    }
  }

  Offer offer(const char* name, std::string PackedBlock::*part,
              const std::function<Index(const BlockSizes&)>& size_of) {
    Offer offer;
    std::vector<Index> ends(job_.ranks());
    for (Index block = 0; block < std::ssize(sizes_); ++block) {
      Index& end = ends[owners_.owner(block)];
      offer.places.push_back({end, end + size_of(sizes_[block])});
      end = offer.places.back().end[0];
    }
    offer.array = shelves<char>(job_, name, ends);
    for (const Step& step : job_.once()) {
      const std::vector<PackedBlock>& blocks = packed(step);
      char* shelf = step.update(offer.array).row();
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        if (blocks[index].sizes != sizes_[own_blocks_[index]]) {
          step.fail(
              "the machines compress results differently. Install the same libraries on all.");
        }
        shelf = std::ranges::copy(blocks[index].*part, shelf).out;
      }
    }
    return offer;
  }

  std::string fetch(const Step& step, const Offer& offer, Index block) const {
    const Index start = step.tile(offer.array, owners_.owner(block)).begin[0];
    const polder::Box<1>& place = offer.places[block];
    std::string bytes(place.size(), '\0');
    step.get(offer.array, {start + place.begin[0], start + place.end[0]}, bytes);
    return bytes;
  }

  // In one round trip to each owner.
  std::vector<std::string> fetch_summaries(const Step& step) const {
    std::vector<std::string> summaries(sizes_.size());
    const std::vector<char> all = step.get_box(summaries_.array, step.bounds(summaries_.array));
    for (Index block = 0; block < std::ssize(sizes_); ++block) {
      const Index start = step.tile(summaries_.array, owners_.owner(block)).begin[0];
      const polder::Box<1>& place = summaries_.places[block];
      summaries[block].assign(&all[start + place.begin[0]], place.size());
    }
    return summaries;
  }

  // Null unless all writers see it. The draft's number and the outcome of each step cannot be
  // computed again, so they are observed. The steps themselves are repeated by a replay.
  std::unique_ptr<Draft> begin_shared_draft() {
    for (const Step& step : job_.once()) {
      const std::uint64_t number = edits_ ? step.observe(new_draft_number) : 0;
      if (edits_) results_.draft(number, sizes_)->begin();
      step.broadcast(draft_, number, kEditor);
    }
    std::unique_ptr<Draft> draft = results_.draft(job_.get(draft_), sizes_);
    for (const Step& step : job_.once()) vote(step, own_blocks_.empty() || draft->is_visible());
    return job_.get(all_agree_) != 0 ? std::move(draft) : nullptr;
  }

  // Fails if a rank has moved to a machine that does not see the draft, or if the editor was lost
  // while it published.
  bool write_shared_draft(const Draft& draft) {
    for (const Step& step : job_.once())
      vote(step, !writes(step.rank()) || contribute(step, draft));
    if (job_.get(all_agree_) == 0) return false;
    int writers = 0;
    for (int rank = 0; rank < job_.ranks(); ++rank) writers += writes(rank) ? 1 : 0;
    for (const Step& step : job_.once()) vote(step, !edits_ || draft.publish(writers));
    return job_.get(all_agree_) != 0;
  }

  bool writes(int rank) const { return rank == kEditor || !owners_.blocks_of(rank).empty(); }

  // Its reads come first, so that they do not depend on the folder.
  bool contribute(const Step& step, const Draft& draft) {
    const std::vector<PackedBlock>& blocks = packed(step);
    const auto reports = edits_ ? reports_(step) : std::vector<Report>();
    const auto summaries = edits_ ? fetch_summaries(step) : std::vector<std::string>();
    return draft.contribute(step.rank(), [&] {
      TaskQueue rest(1);
      if (edits_) rest.add([&] { draft.write_rest(reports, summaries); });
      TaskQueue bodies(kWritesAtOnce);
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        bodies.add([&, index] { draft.write_block(own_blocks_[index], blocks[index].body); });
      }
      bodies.finish();
      rest.finish();
    });
  }

  void vote(const Step& step, bool agrees) const {
    const bool observed = writes(step.rank()) ? step.observe([&] { return agrees; }) : true;
    step.min(all_agree_, observed ? 1 : 0);
  }

  // One superstep, so that a rollback starts the files again from their beginning.
  void write_through_editor() {
    const Offer bodies = offer("bodies of blocks", &PackedBlock::body, &BlockSizes::body);
    packed_ = {};
    for (const Step& step : job_.once()) {
      if (edits_) {
        write_alone(results_, reports_(step), sizes_, fetch_summaries(step),
                    [&](Index block) { return fetch(step, bodies, block); });
      }
    }
  }

  polder::Job& job_;
  const Results& results_;
  const FillCells& fill_;
  const GetReports& reports_;
  bool edits_;
  Window box_;
  int threads_;
  BlockOwners owners_;
  const std::vector<Index>& own_blocks_;
  polder::State<std::uint64_t> draft_;
  polder::State<std::int32_t> all_agree_;
  polder::Array<FinalCell> pieces_;
  std::vector<PackedBlock> packed_;
  std::vector<BlockSizes> sizes_;  // by block
  Offer summaries_;
};

}  // namespace

void write_results(polder::Job& job, const Results& results, std::span<const Window> boxes,
                   const FillCells& fill, const GetReports& reports) {
  ResultWriter(job, results, boxes, fill, reports).run();
}

}  // namespace flood
