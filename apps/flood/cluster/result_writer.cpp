#include "cluster/result_writer.hpp"

#include <thread>

#include "cluster/block_owners.hpp"
#include "core/problem.hpp"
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
               const FillCells& fill, const GetReports& reports, const Arrive& arrive)
      : job_(job),
        results_(results),
        fill_(fill),
        reports_(reports),
        arrive_(arrive),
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
    for (int attempt = 0; attempt < kMostDrafts && begin_shared_draft(); ++attempt) {
      if (write_shared_draft()) return;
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
      arrive_(step);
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
      arrive_(step);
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
      arrive_(step);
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

  // What happens in the folder cannot be computed again, so each outcome is observed. A replay then
  // skips the writing, which is on disk, and cannot publish a draft a second time.
  bool begin_shared_draft() {
    for (const Step& step : job_.once()) {
      const auto begin = [&] { return results_.begin_draft(); };
      step.broadcast(draft_, step.rank() == kEditor ? step.observe(begin) : 0, kEditor);
      arrive_(step);
    }
    const std::uint64_t number = job_.get(draft_);
    for (const Step& step : job_.once()) {
      const auto sees_draft = [&] { return results_.open_draft(number, sizes_) != nullptr; };
      vote(step, own_blocks_.empty() || step.observe(sees_draft));
      arrive_(step);
    }
    return job_.get(all_agree_) != 0;
  }

  // Fails if a rank has moved to a machine that does not see the draft, or if the editor was lost
  // while it published.
  bool write_shared_draft() {
    const std::uint64_t number = job_.get(draft_);
    for (const Step& step : job_.once()) {
      const bool edits = step.rank() == kEditor;
      const bool has_part = !packed(step).empty() || edits;
      const auto reports = edits ? reports_(step) : std::vector<Report>();
      const auto summaries = edits ? fetch_summaries(step) : std::vector<std::string>();
      const auto write = [&] { return write_own_part(number, edits, reports, summaries); };
      vote(step, !has_part || step.observe(write));
      arrive_(step);
    }
    if (job_.get(all_agree_) == 0) return false;
    for (const Step& step : job_.once()) {
      const auto publish = [&] {
        const std::unique_ptr<Draft> draft = results_.open_draft(number, sizes_);
        return draft && draft->publish();
      };
      vote(step, step.rank() != kEditor || step.observe(publish));
      arrive_(step);
    }
    return job_.get(all_agree_) != 0;
  }

  bool write_own_part(std::uint64_t number, bool edits, std::span<const Report> reports,
                      std::span<const std::string> summaries) const try {
    const std::unique_ptr<Draft> draft = results_.open_draft(number, sizes_);
    if (!draft) return false;
    TaskQueue rest(1);
    if (edits) rest.add([&] { draft->write_rest(reports, summaries); });
    TaskQueue writes(kWritesAtOnce);
    for (std::size_t index = 0; index < packed_.size(); ++index) {
      writes.add([&, index] { draft->write_block(own_blocks_[index], packed_[index].body); });
    }
    writes.finish();
    rest.finish();
    return true;
  } catch (const InputError&) {
    // An editor that was given up for lost may have swept the draft away.
    if (results_.open_draft(number, sizes_)) throw;
    return false;
  }

  void vote(const Step& step, bool agrees) const { step.min(all_agree_, agrees ? 1 : 0); }

  // One superstep, and not observed: files on the editor's own disk are lost with its machine.
  void write_through_editor() {
    const Offer bodies = offer("bodies of blocks", &PackedBlock::body, &BlockSizes::body);
    packed_ = {};
    for (const Step& step : job_.once()) {
      if (step.rank() == kEditor) {
        write_alone(results_, reports_(step), sizes_, fetch_summaries(step),
                    [&](Index block) { return fetch(step, bodies, block); });
      }
      arrive_(step);
    }
  }

  polder::Job& job_;
  const Results& results_;
  const FillCells& fill_;
  const GetReports& reports_;
  const Arrive& arrive_;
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
                   const FillCells& fill, const GetReports& reports, const Arrive& arrive) {
  ResultWriter(job, results, boxes, fill, reports, arrive).run();
}

}  // namespace flood
