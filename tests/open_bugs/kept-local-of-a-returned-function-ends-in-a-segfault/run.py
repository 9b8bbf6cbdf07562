"""A helper keeps its local with job.keep, and returns. One crash follows. The control keeps it with a guard."""


from rig import CONTROL, Job, WORK, bug, right
from clients_kit import await_true, complaint, cpp, finish, is_refusal, lose

SOURCE = r"""
    #include <unistd.h>
    #include <array>
    #include <polder/polder.hpp>

    #define HELPER __attribute__((INLINING)) static inline

    HELPER double spin_up(polder::Job& job) {
      std::array<double, 300> store{};
    #if CONTROL
      const polder::Keeping keeping(job, store);
    #else
      job.keep(store);
    #endif
      for (auto& step : job.supersteps(5)) store[step.number()] = 1;
      return store[4];
    }

    HELPER double simulate(polder::Job& job, polder::State<double> total) {
      std::array<std::vector<double>, 100> rain;  // constant, so it needs no keep
      for (auto& series : rain) series.assign(1000, 2);
      for (auto& step : job.supersteps(200)) {
        step.set(total, step.get(total) + rain[step.number() % 100][step.number()]);
        if (access("go", F_OK) != 0) usleep(50000);
      }
      return job.get(total);
    }

    int main() {
      polder::Job job;
      const auto total = job.state<double>("total");
      const double first = spin_up(job);
      const double second = simulate(job, total);
      if (job.rank() == 0) job.print(std::to_string(long(first + second)));
    }
"""


def is_saved(job):
    status = job.status()
    return (status.get("saved_in_memory") or 0) >= 30 and all(
        pod["protected"] for pod in status["pods"]
    )


wrong = []
for inlining in ("always_inline", "noinline"):
    (WORK / "go").unlink(missing_ok=True)
    program = cpp(
        SOURCE, f"-DCONTROL={int(CONTROL)}", f"-DINLINING={inlining}", name=f"{inlining}.cpp"
    )
    job = Job(
        f"job-{inlining}",
        "--shape 3 --local 3 --spares 1 --dead-after 5 --save-every pod=5",
        program,
    )
    await_true("a save", lambda: not job.running() or is_saved(job))
    if not job.running():
        if CONTROL or not is_refusal(job, job.wait()) or "keep" not in complaint(job).lower():
            wrong.append(f"{inlining}: status {job.wait()} without a fault. {complaint(job)}")
        continue
    lose(job, 2)
    if (code := finish(job)) != 0 or job.out.split() != ["401"]:
        wrong.append(
            f"{inlining}: no complaint until one crash, then status {code}, and"
            f" {job.out.split()} for 401. {complaint(job)}"
        )
if wrong:
    bug("; ".join(wrong))
right("401 through a crash, or a refusal that needs no fault")
