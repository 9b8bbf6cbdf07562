"""Seeded fault schedules. One seed gives every contender the same faults at the same moments."""

import random
from dataclasses import dataclass
from typing import Literal

PAUSE_S = 0.2
# Contenders take different times to start, and a fault that finds no job would cost nothing.
CALM_START_S = 5.0


@dataclass(frozen=True)
class Weather:
    """Fault rates for the whole fleet, whatever its size. Zero means never."""

    pauses_per_s: float = 0
    crash_gap_s: float = 0
    loss_percent: float = 0
    jitter_ms: float = 0
    gone_one_in: int = 0  # machines that crash together, and never return


WEATHERS = {
    "none": Weather(),
    "kestrel": Weather(pauses_per_s=1.14, crash_gap_s=211),
    "storm": Weather(pauses_per_s=1.14, crash_gap_s=21),
    "pauses": Weather(pauses_per_s=1.14),
    "lossy": Weather(pauses_per_s=1.14, loss_percent=1, jitter_ms=1),
    "eighth": Weather(gone_one_in=8),
}


@dataclass(frozen=True, order=True)
class Fault:
    """Hits whichever machine does the work of `seat` at that moment, so never an idle spare."""

    at_s: float
    kind: Literal["pause", "crash", "loss"]
    seat: int


def draw_schedule(weather: Weather, seed: int, seats: int, length_s: float) -> list[Fault]:
    """A longer schedule begins with the shorter one, as each kind has its own random stream."""
    faults = []
    if weather.pauses_per_s:
        draws = random.Random(f"pause {seed}")
        at_s = CALM_START_S
        while (at_s := at_s + draws.expovariate(weather.pauses_per_s)) < length_s:
            faults.append(Fault(at_s, "pause", draws.randrange(seats)))
    if weather.crash_gap_s:
        draws = random.Random(f"crash {seed}")
        window_s = CALM_START_S
        while (at_s := window_s + draws.random() * weather.crash_gap_s) < length_s:
            faults.append(Fault(at_s, "crash", draws.randrange(seats)))
            window_s += weather.crash_gap_s
    if step := weather.gone_one_in:
        faults += [Fault(CALM_START_S, "loss", seat) for seat in range(seed % step, seats, step)]
    return sorted(faults)
