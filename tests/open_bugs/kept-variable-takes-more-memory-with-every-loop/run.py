from clients_kit import complaint, cpp, is_refusal, run_job
from rig import CONTROL, WORK, broken, bug, right

program = cpp(
    r"""
    #include <fstream>
    #include <random>
    #include <polder/polder.hpp>

    int main() {
      polder::Job job;
      std::mt19937 random(job.rank());
      job.keep(random);
      const auto solve = [&] {
        for (auto& step : job.supersteps()) {
          random();
          if (step.number() == 1) step.end_loop();
        }
      };
      if (CONTROL) {
        for (auto& step : job.supersteps(100000)) solve(), (void)step;
      } else {
        for (int call = 0; call < 100000; ++call) solve();
      }
      std::ofstream("memory") << std::ifstream("/proc/self/status").rdbuf();
    }
""",
    f"-DCONTROL={int(CONTROL)}",
)
job = run_job("--shape 1 --local 1", program)
if is_refusal(job, job.code) and not CONTROL:
    right(f"the growth was refused: {complaint(job)}")
if job.code != 0:
    broken(complaint(job))
peak = int((WORK / "memory").read_text().split("VmHWM:")[1].split()[0]) // 1024
if peak > 200:
    bug(
        f"a worker whose state is one generator of 5 kB took {peak} MiB after 100,000 calls of a"
        " solver"
    )
right(f"the worker took {peak} MiB")
