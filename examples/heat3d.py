"""Heat spreads through a block whose faces are held at zero, on the stencil library.

Usage: python3 heat3d.py [SIZE [STEPS]]
"""

import sys

import numpy as np

import polder

size = int(sys.argv[1]) if len(sys.argv) > 1 else 128
steps = int(sys.argv[2]) if len(sys.argv) > 2 else 100


def diffuse(cells: polder.Slice) -> None:
    now = cells.read(heat)  # the box, with one more cell all round
    around = now[1:-1, 1:-1, :-2] + now[1:-1, 1:-1, 2:]
    around += now[1:-1, :-2, 1:-1] + now[1:-1, 2:, 1:-1]
    around += now[:-2, 1:-1, 1:-1] + now[2:, 1:-1, 1:-1]
    cells.write(heat)[...] = 0.25 * now[1:-1, 1:-1, 1:-1] + 0.125 * around


with polder.Job() as job:
    block = polder.Stencil(job, "block", (size, size, size), reach=1)
    heat = block.field(np.float32)
    digest = job.state("digest", np.uint64)

    for step in job.once():
        own = block.own(step)
        z, y, x = np.ogrid[own.box]
        own.write(heat)[...] = 1 + (z // 16 + y // 24 + x // 40) % 5

    block.advance(steps, diffuse)

    for step in job.once():
        own = block.own(step)
        z, y, x = np.ogrid[own.box]
        weights = (2 * ((z * size + y) * size + x) + 1).astype(np.uint64)
        step.sum(digest, (own.read(heat).view(np.uint32) * weights).sum())
    if job.rank == 0:
        job.print(f"digest {job.get(digest):016x}")
