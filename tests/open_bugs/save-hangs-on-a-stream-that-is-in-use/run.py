import os
import time

from clients_kit import cpp
from rig import CONTROL, Job, WORK, bug, right

from bindings_kit import build_fortran

(WORK / "solver.f90").write_text(
    """
program solver
  use polder
  implicit none
  integer :: u, steps
  call polder_start()
  open (newunit=u, file='result'//achar(48 + polder_rank()))
  %s
  close (u)
  call polder_finish()
contains
  integer function solve()  ! does no input or output
    type(polder_step) :: step
    step = polder_loop(8)
    do while (polder_next(step))
      call sleep(1)
    end do
    solve = 8
  end function
end program
"""
    % (
        "steps = solve(); write (u, *) 'steps', steps"
        if CONTROL
        else "write (u, *) 'steps', solve()"
    )
)
listener = cpp(
    r"""
    #include <unistd.h>
    #include <polder/polder.hpp>
    #include <thread>

    int main() {
      polder::Job job;
      int ends[2];
      if (pipe(ends) != 0) return 1;
      std::thread listener([&] {  // waits for lines, as from a helper
        char line[99];
        if (USES_READ) while (read(ends[0], line, sizeof line) > 0) {}
        else for (FILE* in = fdopen(ends[0], "r"); fgets(line, sizeof line, in);) {}
      });
      for (auto& step : job.supersteps(80)) {
        if (step.rank() == 0 && step.number() == 3) {
          FILE* note = fopen("note.txt", "w");
          fputs("begun", note);
          fclose(note);
        }
        usleep(100000);
      }
      close(ends[1]);
      listener.join();
    }
""",
    f"-DUSES_READ={int(CONTROL)}",
)
programs = {"fortran": [build_fortran(WORK / "solver.f90")], "thread": listener}
jobs = {name: Job(name, "--shape 2x3 --local 6", program) for name, program in programs.items()}
end = time.monotonic() + int(os.environ.get("LIMIT", 35))
codes = {name: job.wait(max(end - time.monotonic(), 0.1)) for name, job in jobs.items()}
for name, job in jobs.items():
    print(name, codes[name], job.err[-300:] if codes[name] != 0 else "")
if set(codes.values()) == {0}:
    right("both finished")
bug(f"jobs of 8 s have not finished: {codes}")
