#include "cluster/result_writer.hpp"

#include <set>
#include <thread>

#include "cluster/block_owners.hpp"
#include "cluster/swap.hpp"
#include "core/problem.hpp"
#include "core/task_queue.hpp"

namespace flood {
namespace {

using polder::Step;

// A draft is lost only with a machine, or to somebody who clears the folder.
constexpr int kMostSharedDrafts = 3;
constexpr int kMostDrafts = 10;

// Of one superstep, which bounds the editor's memory and the logs.
constexpr Index kMostTurnBytes = 64 << 20;

// Workers that hold no cells leave their cores to those that do.
int thread_count(std::span<const Window> boxes) {
  const auto cores = static_cast<Index>(std::max(std::thread::hardware_concurrency(), 1U));
  const Index holders = std::ssize(boxes) - std::ranges::count_if(boxes, &Window::empty);
  return static_cast<int>(boxes.size() == 1 ? cores : std::min(std::ssize(boxes) / holders, cores));
}

}  // namespace

class ResultWriter::Writing {
 public:
  Writing(const ResultWriter& kept, const Results& results, std::span<const Window> boxes,
          const FillCells& fill, const GetTables& tables)
      : kept_(kept),
        job_(kept.job_),
        results_(results),
        fill_(fill),
        tables_(tables),
        edits_(job_.rank() == kEditor),
        box_(boxes[job_.rank()]),
        threads_(thread_count(boxes)),
        owners_(results.blocks(), boxes),
        own_blocks_(owners_.blocks_of(job_.rank())) {}

  void run() {
    swap_pieces();
    share_sizes();
    send_summaries();
    for (int attempt = 0; !write_draft(attempt < kMostSharedDrafts); ++attempt) {
      if (attempt == kMostDrafts) refuse_removed_draft();
    }
    for (const Step& step : job_.pod().once()) {
      step.set(kept_.pieces_, {});
      step.set(kept_.summaries_, {});
    }
  }

 private:
  // Some blocks of one owner, in a row.
  struct Turn {
    int owner = 0;
    std::span<const Index> blocks;
  };

  void swap_pieces() const {
    std::set<int> holders;
    for (const Index block : own_blocks_) {
      for (const auto& piece : owners_.pieces_for(block)) holders.insert(piece.holder);
    }
    for (const Step& step : job_.once()) {
      std::map<int, std::vector<FinalCell>> parcels;
      for (const Index block : results_.blocks().touching(box_)) {
        if (owners_.owner(block) == step.rank()) continue;
        const Window cells = results_.blocks().window(block) & box_;
        std::vector<FinalCell>& parcel = parcels[owners_.owner(block)];
        parcel.resize(parcel.size() + cells.size());
        fill_(step, {&parcel[parcel.size() - cells.size()], cells});
      }
      step.set(kept_.pieces_, swap(step, parcels, std::vector(holders.begin(), holders.end())));
    }
  }

  std::vector<FinalCell> assemble(const Step& step, Index block,
                                  std::span<const FinalCell> pieces) const {
    const Window window = results_.blocks().window(block);
    std::vector<FinalCell> cells(window.size());
    const Plane<FinalCell> plane{cells.data(), window};
    fill_(step, plane.part(box_));
    for (const auto& [holder, start, part] : owners_.pieces_for(block)) {
      const Plane<const FinalCell> piece{&pieces[start], part};
      for (Index row = part.top; row < part.bottom; ++row) {
        std::copy_n(piece.at(row, part.left), part.columns(), plane.at(row, part.left));
      }
    }
    return cells;
  }

  // They follow from the state, so they are not saved, but packed again after a rollback.
  const std::map<Index, PackedBlock>& packed(const Step& step) {
    if (packed_.size() == own_blocks_.size()) return packed_;
    const std::vector<FinalCell> pieces = step.get(kept_.pieces_);
    TaskQueue tasks(threads_);
    for (const Index block : own_blocks_) {
      tasks.add([this, block, &packed = packed_[block], cells = assemble(step, block, pieces)] {
        packed = results_.pack({cells.data(), results_.blocks().window(block)});
      });
    }
    tasks.finish();
    for (const auto& [block, packed] : packed_) {
      if (sizes_.empty() || packed.sizes == sizes_[block]) continue;
      step.fail("the machines compress results differently. Install the same libraries on all.");
    }
    return packed_;
  }

  // Calls `visit` with each block, in order of their owners.
  void for_each_block(const std::invocable<Index> auto& visit) const {
    for (int rank = 0; rank < job_.ranks(); ++rank) {
      std::ranges::for_each(owners_.blocks_of(rank), visit);
    }
  }

  void share_sizes() {
    for (const Step& step : job_.once()) {
      std::vector<BlockSizes> own;
      for (const auto& [block, packed] : packed(step)) own.push_back(packed.sizes);
      step.all_gather(kept_.sizes_, own);
    }
    const std::vector<BlockSizes> all = job_.get(kept_.sizes_);
    sizes_.resize(all.size());
    auto next = all.begin();
    for_each_block([&](Index block) { sizes_[block] = *next++; });
  }

  void send_summaries() {
    for (const Step& step : job_.once()) {
      std::vector<char> own;
      for (const auto& [block, packed] : packed(step)) {
        own.insert(own.end(), packed.summary.begin(), packed.summary.end());
      }
      step.set(kept_.summaries_, to_editor(step, std::move(own)));
    }
  }

  // The draft's number and the outcome of each superstep cannot be computed again, so they are
  // observed. The supersteps themselves are repeated by a replay. A draft fails if a writer has
  // moved to a machine that does not see it, or if the editor was lost while it published.
  bool write_draft(bool may_share) {
    for (const Step& step : job_.once()) {
      const std::uint64_t number = edits_ ? step.observe(new_draft_number) : 0;
      if (edits_) results_.draft(number, sizes_)->begin();
      step.broadcast(kept_.draft_, number, kEditor);
    }
    const std::unique_ptr<Draft> draft = results_.draft(job_.get(kept_.draft_), sizes_);
    for (const Step& step : job_.once()) vote(step, own_blocks_.empty() || draft->is_visible());
    const bool shares = job_.get(kept_.all_agree_) != 0 && may_share;

    const std::vector<Turn> turns = shares ? std::vector<Turn>() : plan_turns();
    for (const Step& step : job_.supersteps(std::ssize(turns))) {
      write_through_editor(step, *draft, turns[step.number()]);
    }
    int writers = 0;
    for (int rank = 0; rank < job_.ranks(); ++rank) writers += writes(rank, shares) ? 1 : 0;
    for (const Step& step : job_.once()) {
      vote(step, !writes(step.rank(), shares) || contribute(step, *draft));
    }
    if (job_.get(kept_.all_agree_) == 0) return false;
    for (const Step& step : job_.once()) {
      vote(step, !edits_ || draft->publish(writers + static_cast<int>(turns.size())));
    }
    return job_.get(kept_.all_agree_) != 0;
  }

  bool writes(int rank, bool shares) const {
    return rank == kEditor || (shares && !owners_.blocks_of(rank).empty());
  }

  void vote(const Step& step, bool agrees) const {
    const bool observed = writes(step.rank(), true) ? step.observe([&] { return agrees; }) : true;
    step.min(kept_.all_agree_, observed ? 1 : 0);
  }

  // Its reads come first, so that they do not depend on the folder.
  bool contribute(const Step& step, const Draft& draft) {
    const std::map<Index, PackedBlock>& blocks = packed(step);
    const Tables tables = edits_ ? tables_(step) : Tables();
    const auto summaries = edits_ ? summaries_by_block(step) : std::vector<std::string>();
    return draft.contribute(step.rank(), [&] {
      TaskQueue rest(1);
      if (edits_) rest.add([&] { draft.write_rest(tables, summaries); });
      TaskQueue bodies(kWritesAtOnce);
      for (const auto& block : blocks) {
        bodies.add([&] { draft.write_block(block.first, block.second.body); });
      }
      bodies.finish();
      rest.finish();
    });
  }

  std::vector<std::string> summaries_by_block(const Step& step) const {
    std::vector<std::string> summaries(sizes_.size());
    const std::vector<char> all = step.get(kept_.summaries_);
    const char* next = all.data();
    for_each_block([&](Index block) {
      summaries[block].assign(next, sizes_[block].summary);
      next += sizes_[block].summary;
    });
    return summaries;
  }

  std::vector<Turn> plan_turns() const {
    std::vector<Turn> turns;
    for (int rank = kEditor + 1; rank < job_.ranks(); ++rank) {
      for (std::span<const Index> left = owners_.blocks_of(rank); !left.empty();) {
        std::size_t count = 0;
        for (Index bytes = 0; count < left.size() && bytes < kMostTurnBytes; ++count) {
          bytes += sizes_[left[count]].body();
        }
        turns.push_back({rank, left.first(count)});
        left = left.subspan(count);
      }
    }
    return turns;
  }

  // Each turn signs the draft like one more writer.
  void write_through_editor(const Step& step, const Draft& draft, const Turn& turn) {
    std::map<int, std::vector<char>> parcels;
    for (const Index block : turn.owner == step.rank() ? turn.blocks : std::span<const Index>()) {
      const std::string& body = packed(step).at(block).body;
      parcels[kEditor].insert(parcels[kEditor].end(), body.begin(), body.end());
    }
    step.min(kept_.all_agree_, 1);  // or the next turns would not wait for the editor
    const std::vector<char> bodies = swap(step, parcels, {&turn.owner, edits_ ? 1U : 0U});
    if (!edits_) return;
    draft.contribute(step.ranks() + static_cast<int>(step.number()), [&] {
      TaskQueue writes(kWritesAtOnce);
      const char* next = bodies.data();
      for (const Index block : turn.blocks) {
        const std::string_view body(next, sizes_[block].body());
        writes.add([&draft, block, body] { draft.write_block(block, body); });
        next += body.size();
      }
      writes.finish();
    });
  }

  const ResultWriter& kept_;
  polder::Job& job_;
  const Results& results_;
  const FillCells& fill_;
  const GetTables& tables_;
  bool edits_;
  Window box_;
  int threads_;
  BlockOwners owners_;
  const std::vector<Index>& own_blocks_;
  std::map<Index, PackedBlock> packed_;
  std::vector<BlockSizes> sizes_;  // by block
};

ResultWriter::ResultWriter(polder::Job& job)
    : job_(job),
      pieces_(job.list<FinalCell>("pieces of blocks")),
      sizes_(job.list<BlockSizes>("sizes of blocks")),
      summaries_(job.list<char>("summaries of blocks")),
      draft_(job.state<std::uint64_t>("draft of the results")),
      all_agree_(job.state<std::int32_t>("progress of the draft")) {}

void ResultWriter::write(const Results& results, std::span<const Window> boxes,
                         const FillCells& fill, const GetTables& tables) const {
  Writing(*this, results, boxes, fill, tables).run();
}

}  // namespace flood
