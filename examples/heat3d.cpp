// Heat spreads through a block whose faces are held at zero, on the stencil library.
// Usage: example-heat3d [SIZE [STEPS]]
#include <fmt/core.h>

#include <bit>
#include <polder/polder.hpp>
#include <polder/stencil.hpp>

using polder::Index;

void for_each_row(const polder::Box<3>& box, auto visit) {
  for (Index z = box.begin[0]; z < box.end[0]; ++z) {
    for (Index y = box.begin[1]; y < box.end[1]; ++y) visit(z, y, box.begin[2], box.end[2]);
  }
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void step_row(const float* now,
                                                                   float* __restrict next,
                                                                   Index count, Index row,
                                                                   Index plane) {
  for (Index x = 0; x < count; ++x) {
    const float around = (now[x - 1] + now[x + 1]) + (now[x - row] + now[x + row]) +
                         (now[x - plane] + now[x + plane]);
    next[x] = 0.25F * now[x] + 0.125F * around;
  }
}

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::stoll(argv[1]) : 128;
  const Index steps = argc > 2 ? std::stoll(argv[2]) : 100;

  polder::Job job;
  polder::Stencil<3> block(job, "block", {size, size, size}, 1,
                           {.cell_time = std::chrono::nanoseconds(1) / 3.0});
  const auto heat = block.field<float>();
  const auto digest = job.state<std::uint64_t>("digest");

  for (auto& step : job.once()) {
    const auto own = block.own(step);
    for_each_row(own.box(), [&, cells = own.write(heat)](Index z, Index y, Index x, Index end) {
      for (; x < end; ++x) cells(z, y, x) = static_cast<float>(1 + (z / 16 + y / 24 + x / 40) % 5);
    });
  }
  block.advance(steps, [&](const polder::Slice<3>& slice) {
    const auto now = slice.read(heat);
    for_each_row(slice.box(), [&, next = slice.write(heat)](Index z, Index y, Index x, Index end) {
      step_row(&now(z, y, x), &next(z, y, x), end - x, now.row_stride(), now.plane_stride());
    });
  });
  for (auto& step : job.once()) {
    const auto own = block.own(step);
    std::uint64_t sum = 0;
    for_each_row(own.box(), [&, cells = own.read(heat)](Index z, Index y, Index x, Index end) {
      for (; x < end; ++x)
        sum += std::bit_cast<std::uint32_t>(cells(z, y, x)) *
               static_cast<std::uint64_t>(2 * ((z * size + y) * size + x) + 1);
    });
    step.sum(digest, sum);
  }
  if (job.rank() == 0) job.print(fmt::format("digest {:016x}", job.get(digest)));
}
