"""Whether a new rule of the scheme changes peaks more than a step that is a third shorter does.

From tests/, with two builds of polder-flood: python3 -m flood_physics.peak_bound WITHOUT WITH SEEDS
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from flood_physics.lab import Lab, Results
from flood_physics.test_finer_runs import (
    drawn_coast,
    quiet_lake,
    steep_waves,
    tide_through_gap,
    wide_sound,
    write_storm_surge,
)
from local_cluster import run


def is_within_bound(name: str, scenario: Path, without: str, with_rule: str) -> bool:
    def forecast(program: str, out: str) -> Results:
        return Results(
            scenario.parent / out, run(program, scenario, "--out", scenario.parent / out)
        )

    plain, ruled = forecast(without, "without"), forecast(with_rule, "with")
    step = plain.series("balance", "stored").times[-1] / plain.steps
    scenario.write_text(f"time_step = {step * 2 / 3}\n" + scenario.read_text())
    changes = (
        1000 * abs(other.peak - plain.peak)[plain.peak > 0.1]
        for other in (ruled, forecast(without, "shorter"))
    )
    rule, bound = (np.array([np.sqrt(np.mean(one**2)), one.max()]) for one in changes)
    print(f"{name:20} mm, RMS and worst: {rule.round(3)}, bound {bound.round(3)}", flush=True)
    return bool((rule <= bound).all())


def main(without: str, with_rule: str, *seeds: str) -> int:
    with tempfile.TemporaryDirectory() as name:
        cases = {"storm-surge": write_storm_surge(Path(name) / "example")}
        for make in steep_waves, tide_through_gap, drawn_coast, wide_sound, quiet_lake:
            for seed in seeds:
                case = f"{make.__name__} {seed}"
                lab = Lab(Path(name) / case, case)
                grid, keys = make(lab)
                cases[case] = lab.write(grid, **keys)
        verdicts = [is_within_bound(*case, without, with_rule) for case in cases.items()]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
