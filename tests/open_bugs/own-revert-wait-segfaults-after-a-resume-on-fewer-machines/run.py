from clients_kit import cpp
from rig import CONTROL, Job, WORK, broken, bug, right

program = cpp(
    r"""
    #include <unistd.h>
    #include <polder/polder.hpp>
    #include <polder/stencil.hpp>
    using namespace polder;

    int main() {
      Job job;
      Stencil<2> grid(job, "grid", {600, 600}, 1);
      const auto count = grid.field<long>("count");
      for (auto& step : job.once()) grid.keep(step);
      grid.advance(600, [&, is_slow = job.rank() == 0](const Slice<2>& slice) {
        if (is_slow) usleep(slice.box().size() / 50);  // a slow machine, so the cuts move
        slice.set(count, [now = slice.read(count)](Index y, Index x) { return now(y, x) + 1; });
      });
      for (auto& step : job.supersteps(300))
        if (access("go", F_OK) != 0) usleep(100000), (void)step;
      for (int again = 0; again < 12; ++again) grid.advance(1, [&](const Slice<2>& slice) {
        slice.set(count, [now = slice.read(count)](Index y, Index x) { return now(y, x) + 1; });
      });
      for (auto& step : job.once()) {
        if (LOOKS) (void)grid.own(step).read(count);  // looks at the trial, and rejects it
        grid.revert(step);
        for (Index y = 5; y < 600 && step.rank() == 0; y += 20)
          for (Index x = 5; x < 600; x += 20) step.add(count, {y, x}, 1L);
        step.wait();
      }
      if (job.rank() == 0) job.print(std::to_string(job.get(count, {5, 5})));
    }
""",
    f"-DLOOKS={int(not CONTROL)}",
)
job = Job("job", "--shape 6 --local 6", program)
job.steady(20)
if job.stop() != 75:
    broken(job.err[-300:])
(WORK / "go").touch()
job = Job("job", "--shape 6 --local 3", program)
code = job.wait(40)
faults = [
    line
    for line in job.err.splitlines()
    if "SEGV" in line or "egmentation" in line or "signal" in line
]
if code == 0 and job.out.split() == ["1"] and not faults:
    right("the result is 1")
bug(f"exit {code}, printed {job.out.split()} for 1. {faults[:2]} {job.err[-300:]}")
