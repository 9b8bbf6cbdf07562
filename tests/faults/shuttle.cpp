// Moves most of an array to the other end of the job in every superstep: shuttle FOLDER.
// The file FOLDER/last names its last superstep.
#include <fstream>

#include "polder/polder.hpp"

int main(int, char** words) {
  using namespace polder;
  constexpr Index kCells = 1 << 20;
  Job job;
  const auto cells = job.array<Index>("cells", {kCells}, {halo(1), Access::kClosed});
  const auto last = job.state<Index>("last");
  const auto read_last = [&] {
    Index number = -1;
    std::ifstream(std::filesystem::path(words[1]) / "last") >> number;
    return number;
  };

  for (auto& step : job.supersteps()) {
    const auto now = step.read(cells);
    const auto next = step.overwrite(cells);
    for (Index x = now.tile().begin[0]; x < now.tile().end[0]; ++x) {
      const bool has_left = x == 0 || now(x - 1) == (x - 1) * step.number();
      if (now(x) != x * step.number() || !has_left) step.fail("a cell has changed in a move");
      next(x) = now(x) + x;
    }
    const Index first = step.number() % 2 == 0 ? 0 : kCells - kCells / 8;
    Layout<1> layout = Layout<1>::strips({first, first + kCells / 8}, job.ranks());
    layout.bounds = job.bounds(cells);
    step.relayout(cells, layout);
    step.broadcast(last, job.rank() == 0 ? step.observe(read_last) : 0, 0);
    step.wait();
    if (step.get(last) >= 0 && step.number() >= step.get(last)) break;
  }
  if (job.rank() == 0) job.print("all cells are right");
}
