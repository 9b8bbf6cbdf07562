"""A loop of model.py is the first to import this."""

import dataclasses
import enum
import functools
from typing import NamedTuple, Optional

import numpy as np
from numpy import linspace

now, ports = 0, {"north", "south"}


class Tide(enum.Enum):
    EBB, FLOOD = 1, 2


class Reading(NamedTuple):
    height: Optional[float]


@dataclasses.dataclass
class Gauge:
    heights = linspace(0, 1, 5)[1:]
    tide: Tide = Tide.EBB

    @property
    def peak(self):
        return np.max(self.heights)


@functools.cache
def period(hours=12.4):
    return 3600 * hours


def tick():
    global now
    now += 1
