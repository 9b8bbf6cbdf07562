from rig import run
from bindings_kit import FLAGS, build_fortran, judge

program = build_fortran("kept.f90")
# A refusal that comes without any fault is right.
variants = {
    each: "crash" for each in ("swap", "grow", "component") if run(program, each).returncode != 1
}
# The swap shows after a save at an odd superstep.
judge(
    variants,
    may_refuse=(),
    flags=FLAGS + " --save-every job=201",
    command=lambda variant: [program, variant],
)
