#include "mpi/core/collectives.hpp"

#include <algorithm>
#include <bit>

namespace polder::mpi {
namespace {

// A boundary costs as much as sending some 100 KiB, so small values take wide trees.
constexpr int kWideTree = 16;
constexpr std::size_t kBytesWorthABoundary = std::size_t{256} << 10;

int tree_width(std::size_t bytes) {
  return std::clamp<int>(std::bit_floor(kBytesWorthABoundary / (bytes + 1)), 4, kWideTree);
}

// The leaves of a reduction's tree, whose number is a power of two. The first few hold two ranks.
// MPICH and Open MPI group a short MPI_Allreduce alike, so its sums round as theirs do.
class Leaves {
 public:
  explicit Leaves(int ranks) : count_(std::bit_floor<unsigned>(ranks)), pairs_(ranks - count_) {}

  int count() const { return count_; }
  int of_rank(int rank) const { return rank < 2 * pairs_ ? rank / 2 : rank - pairs_; }
  int first_rank(int leaf) const { return leaf + std::min(leaf, pairs_); }

 private:
  int count_;
  int pairs_;
};

std::string combine_in_pairs(std::vector<std::string> parts, const Combine& combine) {
  for (std::size_t stride = 1; stride < parts.size(); stride *= 2) {
    for (std::size_t last = 2 * stride - 1; last < parts.size(); last += 2 * stride)
      combine(parts[last - stride], parts[last]);
  }
  return std::move(parts.back());
}

}  // namespace

void Stage::send(int rank, const Buffer& buffer) const {
  post().send(communicator_, rank, kCollectiveTag, buffer);
}

void Stage::receive(int rank, Buffer buffer) {
  receives_.push_back(post().receive(communicator_, rank, kCollectiveTag, std::move(buffer)));
}

void Stage::finish() {
  const bool is_alone = communicator_.size() == 1 && board().ranks > 1;
  if (receives_.empty() && !is_alone) post().pass_boundary();
  for (const Receiving& receive : receives_) {
    post().wait_until([&] { return receive->is_done; });
    if (receive->envelope.size == receive->buffer.size()) continue;
    fail("rank %d gave %zu bytes in place of %zu. All members must make the same collective calls",
         receive->envelope.source, receive->envelope.size, receive->buffer.size());
  }
}

void barrier(const Communicator& communicator) {
  reduce(communicator, {}, [](const std::string&, std::string&) {});
}

void broadcast(const Communicator& communicator, const Buffer& buffer, int root) {
  const int size = communicator.size();
  const int own = (communicator.rank - communicator.checked_rank(root) + size) % size;
  const int width = tree_width(buffer.size());
  for (int reached = 1; reached < size; reached *= width) {
    const int next = std::min(reached * width, size);
    Stage stage(communicator);
    if (own < reached) {
      for (int other = own + reached; other < next; other += reached)
        stage.send((other + root) % size, buffer);
    } else if (own < next) {
      stage.receive((own % reached + root) % size, buffer);
    }
    stage.finish();
  }
}

// Each rank holds the blocks from its own on, in a circle, and gets further ones from higher ranks.
void all_gather(const Communicator& communicator, std::span<const Buffer> blocks) {
  const int size = communicator.size();
  const auto rank_at = [&](int distance) { return (communicator.rank + distance + size) % size; };
  std::vector<std::size_t> offsets{0};
  for (int distance = 0; distance < size; ++distance)
    offsets.push_back(offsets.back() + blocks[rank_at(distance)].size());
  std::string all = blocks[communicator.rank].packed();
  all.resize(offsets.back());
  const auto run = [&](int first, int count) {
    return std::string_view(all).substr(offsets[first], offsets[first + count] - offsets[first]);
  };
  for (int held = 1; held < size; held *= kWideTree) {
    Stage stage(communicator);
    for (int distance = held; distance < std::min(held * kWideTree, size); distance += held) {
      const int count = std::min(held, size - distance);
      stage.send(rank_at(-distance), Buffer(run(0, count)));
      stage.receive(rank_at(distance), Buffer(run(distance, count)));
    }
    stage.finish();
  }
  for (int distance = 1; distance < size; ++distance)
    blocks[rank_at(distance)].unpack(run(distance, 1));
}

std::string reduce(const Communicator& communicator, std::string own, const Combine& combine,
                   std::optional<int> root) {
  const Leaves leaves(communicator.size());
  const int own_leaf = leaves.of_rank(communicator.rank);
  const int root_leaf = leaves.of_rank(communicator.checked_rank(root.value_or(0)));
  int stride = 1;  // how many leaves `own` stands for, after the first stage
  do {
    const int span = std::min(stride * tree_width(own.size()), leaves.count());
    const auto gives = [&](int rank) {
      return stride == 1 || rank == leaves.first_rank(leaves.of_rank(rank));
    };
    const auto leads_to_root = [&](int leaf, int within) {
      return !root || leaf % within == root_leaf % within;
    };
    Stage stage(communicator);
    std::vector<std::vector<std::string>> parts(span / stride);  // by leaf and rank
    for (int place = 0; place < span / stride; ++place) {
      const int leaf = own_leaf / span * span + place * stride + own_leaf % stride;
      parts[place].reserve(2);
      for (int rank = leaves.first_rank(leaf); rank < leaves.first_rank(leaf + 1); ++rank) {
        if (gives(communicator.rank) && leads_to_root(leaf, span)) stage.send(rank, Buffer(own));
        if (gives(rank) && leads_to_root(own_leaf, span))
          stage.receive(rank, Buffer(parts[place].emplace_back(own.size(), '\0')));
      }
    }
    stage.finish();
    if (leads_to_root(own_leaf, span)) {
      std::vector<std::string> of_leaves;
      for (auto& of_ranks : parts)
        of_leaves.push_back(combine_in_pairs(std::move(of_ranks), combine));
      own = combine_in_pairs(std::move(of_leaves), combine);
    }
    stride = span;
  } while (stride < leaves.count());
  return own;
}

std::string scan(const Communicator& communicator, std::string own, const Combine& combine) {
  const int rank = communicator.rank;
  const int size = communicator.size();
  for (int held = 1; held < size; held *= kWideTree) {
    Stage stage(communicator);
    std::list<std::string> lower;  // the nearest first
    for (int distance = held; distance < held * kWideTree; distance += held) {
      if (rank + distance < size) stage.send(rank + distance, Buffer(own));
      if (rank >= distance)
        stage.receive(rank - distance, Buffer(lower.emplace_back(own.size(), '\0')));
    }
    stage.finish();
    for (const std::string& part : lower) combine(part, own);
  }
  return own;
}

}  // namespace polder::mpi
