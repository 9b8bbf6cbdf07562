from clients_kit import cpp
from rig import CONTROL, Job, bug, right

program = cpp(
    r"""
    #include <polder/polder.hpp>
    #include <polder/stencil.hpp>
    using namespace polder;

    int main() {
      Job job;
      const auto table = job.array<long>("table", {60}, {.access = Access::kOpenOnDemand});
      for (auto& step : job.once()) {
        if (step.rank() == 0) step.put(table, 59, 7L);
        if (step.rank() < EARLY_RANKS) step.arrive();  // whole pods
      }
      Stencil<2> grid(job, "grid", {60, 60}, 1);
      const auto sum = grid.field<long>("sum");
      const auto rate = grid.constant<long>("rate", [](const Box<2>& box, const FieldView<long, 2>& view) {
        for (Index y = box.begin[0]; y < box.end[0]; ++y)
          for (Index x = box.begin[1]; x < box.end[1]; ++x) view(y, x) = 2;
      });
      grid.advance(3, [&](const Slice<2>& slice) {
        slice.set(sum, [now = slice.read(sum), by = slice.read(rate)](Index y, Index x) { return now(y, x) + by(y, x); });
      });
      if (job.rank() == 0) job.print(std::to_string(job.get(table, 59) + job.get(sum, {5, 5})));
    }
""",
    f"-DEARLY_RANKS={6 if CONTROL else 3}",
)
job = Job("job", "--shape 2x3 --local 6", program)
code = job.wait(60)
if code == 0 and job.out.split() == ["13"]:
    right("the result is 13")
bug(f"exit {code}, printed {job.out.split()} for 13. {job.err[-300:]}")
