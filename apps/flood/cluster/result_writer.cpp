#include "cluster/result_writer.hpp"

#include <cstring>
#include <polder/collection.hpp>
#include <set>

#include "cluster/block_owners.hpp"
#include "core/mix.hpp"
#include "core/parallel.hpp"
#include "core/problem.hpp"

namespace flood {
namespace {

using polder::Step;

// A draft is lost only with a machine, or to somebody who clears the folder.
constexpr int kMostSharedDrafts = 3;
constexpr int kMostDrafts = 10;

// The least of all workers' counts. Saves hold these numbers.
enum class Vote : std::int8_t { kNotYet = -1, kNo, kYes };

// Of one turn, which bounds the editor's memory and the logs. Each turn has three boundaries of the
// whole job, which take longer the more pods there are.
Index turn_bytes(const polder::Job& job) {
  constexpr Index kBytesOfAPod = 4 << 20;
  return kBytesOfAPod * std::clamp(job.ranks() / job.pod().size(), 16, 64);
}

// Those that are not absent, and that any `reader` reads. All workers that hold cells have the
// same.
std::vector<FinalCells::Values FinalCells::*> planes_of(const FinalCells& cells,
                                                        const Results* reader) {
  std::vector planes(FinalCells::kPlanes.begin(), FinalCells::kPlanes.end());
  std::erase_if(planes, [&](auto plane) {
    return (cells.*plane).data == nullptr || (reader != nullptr && !reader->reads(plane));
  });
  return planes;
}

// Comes before a block's summary or body, on their way to the editor.
struct Label {
  std::uint32_t block;
  std::uint32_t body_size;
  std::uint32_t summary_size;
  BlockSizes sizes;
};

void append(std::vector<char>& bytes, Index block, const PackedBlock& packed,
            std::string_view part) {
  const Label label{static_cast<std::uint32_t>(block),
                    static_cast<std::uint32_t>(packed.body.size()),
                    static_cast<std::uint32_t>(packed.summary.size()), packed.sizes};
  std::memcpy(&*bytes.insert(bytes.end(), sizeof label, 0), &label, sizeof label);
  bytes.insert(bytes.end(), part.begin(), part.end());
}

// Undoes that, for parts of this size.
std::vector<std::pair<Label, std::string_view>> split(std::span<const char> bytes,
                                                      std::uint32_t Label::*size) {
  std::vector<std::pair<Label, std::string_view>> parts;
  for (Label label{}; !bytes.empty(); bytes = bytes.subspan(sizeof label + label.*size)) {
    std::memcpy(&label, bytes.data(), sizeof label);
    parts.push_back({label, {bytes.data() + sizeof label, label.*size}});
  }
  return parts;
}

// All blocks as the editor sees them. Each list is by block.
struct Plan {
  std::vector<Label> labels;
  std::vector<std::string> summaries;
  std::vector<BlockPlace> places;
  std::vector<std::int32_t> turns;  // -1 for the editor's own
};

// Neighbouring blocks would all go through one pod's first worker, while the others wait.
std::vector<std::size_t> scattered(std::size_t count) {
  std::vector<std::size_t> blocks(count);
  std::iota(blocks.begin(), blocks.end(), 0);
  std::ranges::sort(blocks, {}, mix);
  return blocks;
}

// One of the planes that lie end to end from there.
template <class T>
Plane<T> plane_in(T* planes, const Window& window, std::size_t number) {
  return {planes + number * window.size(), window};
}

}  // namespace

class ResultWriter::Writing {
 public:
  Writing(const ResultWriter& kept, const GetResults& results, const Window& grid,
          std::span<const Window> boxes, const GetCells& cells, const GetTables& tables,
          const Occasion& occasion)
      : kept_(kept),
        job_(kept.job_),
        results_(results),
        blocks_(grid),
        cells_(cells),
        tables_(tables),
        occasion_(occasion),
        edits_(job_.rank() == kEditor),
        box_(boxes[job_.rank()]),
        owners_(blocks_, boxes),
        own_blocks_(owners_.blocks_of(job_.rank())) {}

  void run() {
    swap_pieces();
    send_labels();
    send_orders();
    for (int attempt = 0; !write_draft(attempt < kMostSharedDrafts); ++attempt) {
      if (attempt == kMostDrafts) refuse_removed_draft();
    }
    for (const Step& step : job_.pod().once()) {
      step.set(kept_.pieces_, {});
      step.set(kept_.labels_, {});
      step.set(kept_.orders_, {});
    }
  }

 private:
  void swap_pieces() const {
    std::set<int> holders;
    for (const Index block : own_blocks_) {
      for (const auto& piece : owners_.pieces_for(block)) holders.insert(piece.holder);
    }
    for (const Step& step : job_.once()) {
      const FinalCells own = cells_(step);
      const auto planes = planes_of(own, box_.empty() ? nullptr : &results_());
      std::map<int, std::size_t> sizes;
      for (const Index block : blocks_.touching(box_))
        sizes[owners_.owner(block)] += planes.size() * (blocks_.window(block) & box_).size();
      std::map<int, std::vector<float>> parcels;
      for (const Index block : blocks_.touching(box_)) {
        if (owners_.owner(block) == step.rank()) continue;
        const Window cells = blocks_.window(block) & box_;
        std::vector<float>& parcel = parcels[owners_.owner(block)];
        parcel.reserve(sizes[owners_.owner(block)]);
        float* const piece = &*parcel.insert(parcel.end(), planes.size() * cells.size(), 0);
        for (std::size_t plane = 0; plane < planes.size(); ++plane)
          copy_overlap(own.*planes[plane], plane_in(piece, cells, plane));
      }
      step.set(kept_.pieces_, swap(step, parcels, std::vector(holders.begin(), holders.end())));
    }
  }

  PackedBlock pack(const Results& results, Index block, const FinalCells& own,
                   std::span<const float> pieces) const {
    const Window window = blocks_.window(block);
    if (owners_.pieces_for(block).empty()) return results.pack(own.part(window));
    auto planes = planes_of(own, &results);
    // A save of an earlier release has all planes.
    if (pieces.size() > planes.size() * owners_.cells_of_pieces(job_.rank()))
      planes = planes_of(own, nullptr);
    std::vector<float> values(planes.size() * window.size());
    FinalCells whole;
    for (std::size_t plane = 0; plane < planes.size(); ++plane) {
      const Plane<float> to = plane_in(values.data(), window, plane);
      copy_overlap(own.*planes[plane], to);
      for (const auto& [holder, start, cells] : owners_.pieces_for(block))
        copy_overlap(plane_in(&pieces[planes.size() * start], cells, plane), to);
      whole.*planes[plane] = to;
    }
    return results.pack(whole);
  }

  // They follow from the state, so they are not saved, but packed again after a rollback.
  const std::map<Index, PackedBlock>& packed(const Step& step) {
    if (packed_.size() == own_blocks_.size()) return packed_;
    const std::vector<float> pieces = step.get(kept_.pieces_);
    const FinalCells own = cells_(step);
    const Results& results = results_();
    for (const Index block : own_blocks_) packed_[block];
    in_parallel(own_blocks_.size(), [&](std::size_t at) {
      packed_.at(own_blocks_[at]) = pack(results, own_blocks_[at], own, pieces);
    });
    return packed_;
  }

  std::vector<Order> orders(const Step& step) {
    std::vector<Order> orders = step.get(kept_.orders_);
    for (const Order& order : orders) {
      if (packed(step).at(order.block).sizes == order.sizes) continue;
      step.refuse("the machines compress results differently. Install the same libraries on all.");
    }
    return orders;
  }

  void send_labels() {
    const auto give = [&](const Step& step) {
      std::vector<char> bytes;
      for (const auto& [block, packed] : packed(step)) append(bytes, block, packed, packed.summary);
      return bytes;
    };
    kept_.bytes_mail_.gather(give, [&](const Step& step, const std::vector<char>& bytes) {
      step.set(kept_.labels_, bytes);
    });
  }

  const Plan& plan(const Step& step) {
    if (plan_) return *plan_;
    const auto count = static_cast<std::size_t>(blocks_.count());
    Plan& plan = plan_.emplace(Plan{std::vector<Label>(count), std::vector<std::string>(count)});
    std::vector<BlockSizes> sizes(count);
    const std::vector<char> bytes = step.get(kept_.labels_);
    for (const auto& [label, summary] : split(bytes, &Label::summary_size)) {
      plan.labels[label.block] = label;
      plan.summaries[label.block] = summary;
      sizes[label.block] = label.sizes;
    }
    plan.places = results_().place(sizes);
    Index sent = 0;
    plan.turns.assign(count, -1);
    for (const std::size_t block : scattered(count)) {
      if (owners_.owner(static_cast<Index>(block)) == kEditor) continue;
      plan.turns[block] = static_cast<std::int32_t>(sent / turn_bytes(job_));
      sent += plan.labels[block].body_size;
    }
    return plan;
  }

  void send_orders() {
    const auto give = [&](const Step& step) {
      const Plan& all = plan(step);
      std::vector<Order> orders;
      orders.reserve(all.labels.size());
      for (std::int32_t block = 0; block < std::ssize(all.labels); ++block) {
        orders.push_back({all.places[block], all.labels[block].sizes, block, owners_.owner(block),
                          all.turns[block]});
      }
      return orders;
    };
    kept_.orders_mail_.scatter(give, [&](const Step& step, const std::vector<Order>& orders) {
      step.set(kept_.orders_, orders);
    });
  }

  // The draft's number and the outcome of each superstep cannot be computed again, so they are
  // observed. The supersteps themselves are repeated by a replay. A draft fails if a writer has
  // moved to a machine that does not see it, or if the editor was lost while it published.
  bool write_draft(bool may_share) {
    for (const Step& step : job_.once()) {
      const std::uint64_t number = edits_ ? step.observe(new_draft_number) : 0;
      if (edits_) results_().draft(number)->begin();
      step.broadcast(kept_.draft_, number, kEditor);
    }
    const std::uint64_t number = job_.get(kept_.draft_);
    const std::unique_ptr<Draft> draft =
        writes(job_.rank(), true) ? results_().draft(number) : nullptr;
    for (const Step& step : job_.once()) {
      vote(step, own_blocks_.empty() || draft->is_visible());
      step.max(kept_.turns_, 0);
      for (const Order& order : step.get(kept_.orders_)) step.max(kept_.turns_, order.turn + 1);
    }
    const bool shares = job_.get(kept_.all_agree_) != 0 && may_share;

    const int turns = shares ? 0 : job_.get(kept_.turns_);
    for (const Step& turn : job_.supersteps(turns)) {
      write_through_editor(draft.get(), static_cast<int>(turn.number()));
      turn.min(kept_.all_agree_, 1);  // or the next turns would not wait for the editor
    }
    int writers = turns + (occasion_.frames ? write_frames(draft.get(), turns) : 0);
    for (int rank = 0; rank < job_.ranks(); ++rank) writers += writes(rank, shares) ? 1 : 0;
    for (const Step& step : job_.once()) {
      vote(step, !writes(step.rank(), shares) || contribute(step, *draft));
    }
    if (job_.get(kept_.all_agree_) == 0) return false;
    return publish(draft.get(), writers);
  }

  // A replay gets the old votes back, even on a machine that has none of the files. So the editor
  // says yes to final results only once they no longer depend on its disk. If it is lost before,
  // its successor votes afresh, knows that it has not published them, and says no.
  bool publish(const Draft* draft, int writers) const {
    bool has_published = false;
    const auto judge = [&] {
      if (!edits_) return Vote::kYes;
      if (!has_published) return Vote::kNo;
      return occasion_.stage == Stage::kSoFar || polder::await_collection() ? Vote::kYes
                                                                            : Vote::kNotYet;
    };
    Vote outcome = Vote::kNotYet;
    for (bool is_first = true; outcome == Vote::kNotYet; is_first = false) {
      for (const Step& step : job_.once()) {
        if (is_first && edits_) has_published = draft->publish(writers);
        vote_by(step, judge);
      }
      outcome = static_cast<Vote>(job_.get(kept_.all_agree_));
    }
    // No later draft will sweep away what a replay has made again.
    if (outcome == Vote::kYes && edits_ && !has_published) draft->discard();
    return outcome == Vote::kYes;
  }

  bool writes(int rank, bool shares) const {
    return rank == kEditor || (shares && !owners_.blocks_of(rank).empty());
  }

  void vote(const Step& step, bool agrees) const {
    vote_by(step, [&] { return agrees ? Vote::kYes : Vote::kNo; });
  }

  void vote_by(const Step& step, const std::function<Vote()>& judge) const {
    const Vote observed = writes(step.rank(), true) ? step.observe(judge) : Vote::kYes;
    step.min(kept_.all_agree_, static_cast<std::int32_t>(observed));
  }

  // Its reads come first, so that they do not depend on the folder.
  bool contribute(const Step& step, const Draft& draft) {
    const std::vector<Order> own = orders(step);
    const Tables tables = edits_ ? tables_(step) : Tables();
    const Plan* const all = edits_ ? &plan(step) : nullptr;
    const HeldFrames* const frames = edits_ ? occasion_.frames : nullptr;
    const std::vector<double> times = frames ? frames->times(step) : std::vector<double>();
    return draft.contribute(step.rank(), [&] {
      if (frames) frames->describe(draft, times);
      // The map takes longest, so it begins first.
      in_parallel(1 + own.size(), [&](std::size_t task) {
        if (task > 0) {
          const Order& order = own[task - 1];
          draft.write_block(order.block, order.place, packed_.at(order.block).body);
        } else if (all) {
          draft.write_rest(tables, all->places, all->summaries);
        }
      });
    });
  }

  // Each turn signs the draft like one more writer.
  void write_through_editor(const Draft* draft, int turn) {
    const auto give = [&](const Step& step) {
      std::vector<char> bytes;
      for (const Order& order : orders(step)) {
        const PackedBlock& block = packed_.at(order.block);
        if (order.turn == turn) append(bytes, order.block, block, block.body);
      }
      return bytes;
    };
    kept_.bytes_mail_.gather_in_place(give, [&](const Step& step, const auto& of_pods) {
      std::vector<std::pair<Label, std::string_view>> bodies;
      for (const polder::core::Bytes bytes : of_pods) {
        const std::span chars(reinterpret_cast<const char*>(bytes.data()), bytes.size());
        std::ranges::copy(split(chars, &Label::body_size), std::back_inserter(bodies));
      }
      const std::vector<BlockPlace>& places = plan(step).places;
      draft->contribute(step.ranks() + turn, [&] {
        in_parallel(bodies.size(), [&](std::size_t at) {
          const auto& [label, body] = bodies[at];
          draft->write_block(label.block, places[label.block], body);
        });
      });
    });
  }

  // In turns that follow those of the blocks. Returns how many.
  int write_frames(const Draft* draft, int earlier_turns) const {
    const HeldFrames& frames = *occasion_.frames;
    const Index in_a_turn = turn_bytes(job_) / frames.chunk_bytes();
    const Index turns = (frames.chunk_count(job_) + in_a_turn - 1) / in_a_turn;
    for (const Step& turn : job_.supersteps(turns)) {
      const Index first = turn.number() * in_a_turn;
      const auto give = [&](const Step& step) {
        return frames.pieces(step, first, first + in_a_turn);
      };
      kept_.bytes_mail_.gather(give, [&](const Step& step, const std::vector<char>& pieces) {
        draft->contribute(step.ranks() + earlier_turns + static_cast<int>(turn.number()),
                          [&] { frames.write_chunks(*draft, pieces); });
      });
      turn.min(kept_.all_agree_, 1);
    }
    return static_cast<int>(turns);
  }

  const ResultWriter& kept_;
  polder::Job& job_;
  const GetResults& results_;
  Blocks blocks_;
  const GetCells& cells_;
  const GetTables& tables_;
  Occasion occasion_;
  bool edits_;
  Window box_;
  BlockOwners owners_;
  const std::vector<Index>& own_blocks_;
  std::map<Index, PackedBlock> packed_;
  std::optional<Plan> plan_;
};

ResultWriter::ResultWriter(polder::Job& job)
    : job_(job),
      bytes_mail_(job, "packed blocks"),
      orders_mail_(job, "orders for blocks"),
      pieces_(job.list<float>("pieces of blocks")),
      labels_(job.list<char>("labels of blocks")),
      orders_(job.list<Order>("orders for blocks")),
      turns_(job.state<std::int32_t>("turns of the editor")),
      draft_(job.state<std::uint64_t>("draft of the results")),
      all_agree_(job.state<std::int32_t>("progress of the draft")) {}

void ResultWriter::write(const GetResults& results, const Window& grid,
                         std::span<const Window> boxes, const GetCells& cells,
                         const GetTables& tables, const Occasion& occasion) const {
  Writing(*this, results, grid, boxes, cells, tables, occasion).run();
}

}  // namespace flood
