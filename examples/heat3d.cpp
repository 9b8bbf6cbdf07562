// Heat spreads through a block whose faces are held at zero, on the stencil library.
// Usage: example-heat3d [SIZE [STEPS]]
#include <fmt/core.h>

#include <atomic>
#include <bit>
#include <polder/polder.hpp>
#include <polder/stencil.hpp>

using polder::Index;

// Compiled for each of these instruction sets.
[[gnu::target_clones("avx512f", "avx2", "default")]]  //
void diffuse(const polder::Slice<3>& slice, polder::Field<float> heat) {
  slice.set(heat, [now = slice.read(heat)](Index z, Index y, Index x) {
    const float along_x = now(z, y, x - 1) + now(z, y, x + 1);
    const float along_y = now(z, y - 1, x) + now(z, y + 1, x);
    const float along_z = now(z - 1, y, x) + now(z + 1, y, x);
    return 0.25F * now(z, y, x) + 0.125F * (along_x + along_y + along_z);
  });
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
    block.own(step, [&](const polder::Slice<3>& part) {
      part.set(heat, [](Index z, Index y, Index x) {
        return static_cast<float>(1 + (z / 16 + y / 24 + x / 40) % 5);
      });
    });
  }

  block.advance(steps, [&](const polder::Slice<3>& slice) { diffuse(slice, heat); });

  for (auto& step : job.once()) {
    std::atomic<std::uint64_t> total = 0;
    block.own(step, [&](const polder::Slice<3>& part) {
      std::uint64_t sum = 0;
      part.for_each_cell([&, cells = part.read(heat)](Index z, Index y, Index x) {
        const std::uint64_t weight = 2 * ((z * size + y) * size + x) + 1;
        sum += weight * std::bit_cast<std::uint32_t>(cells(z, y, x));
      });
      total += sum;
    });
    step.sum(digest, total.load());
  }
  if (job.rank() == 0) job.print(fmt::format("digest {:016x}", job.get(digest)));
}
