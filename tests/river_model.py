"""What examples/river.cpp and river.f90 must print, worked out face by face on one array."""

import numpy as np


def river_lines(basins, side, epochs):
    rows, columns = np.ogrid[:side, :side]
    ground = 2000 * (side - columns) + 4000 * abs(rows - side // 2)
    water = np.zeros((basins, side, side), np.int64)
    river = np.zeros(basins + 1, np.int64)
    lines = []
    for _ in range(epochs):
        lines.append(f"in the sea {river[-1]}")
        arrived, river[:-1] = river[:-1].copy(), 0
        for _ in range(500):
            level, change = ground + water, np.full_like(water, 10)
            for one, other in [(np.s_[:, :-1], np.s_[:, 1:]), (np.s_[..., :-1], np.s_[..., 1:])]:
                fall = np.clip(level[one] - level[other], -water[other], water[one])
                flow = np.sign(fall) * (abs(fall) // 5)
                change[one] -= flow
                change[other] += flow
            water += change
            river[1:] += water[:, side // 2, -1]
            water[:, side // 2, -1] = 0
            water[:, side // 2, 0] += arrived
            arrived = 0
    return [*lines, f"fallen {water.sum() + river.sum()}, lost 0"]
