# Slack that steps no cell twice

A pod that waits at each exchange takes on every pause of its neighbours. It needs work to do while
their borders are late.

**A wider ring** was the first plan. A pod publishes a border K + L wide, takes L more steps on its old
ring, and then advances the border that it received by L steps. With K = 500 and L = 150, that is a
mean of 445 ring cells for each cell of edge, against 250 with no slack. On 4 square pods of 1,792
cells it comes to about +56% against +30%, more than the pauses cost. We did not build it.

**Splitting the first L steps** adds no work. After `arrive`, a pod steps only its interior, which the
missing ring cannot have reached yet, and which shrinks at each step. After `wait`, it takes the same
L steps for the rim and the ring. The state is updated in place, so the cells along each step's seam
are kept as they were and put back for the second half (`plan/seams.hpp`).

| cost, with L = 150 of 500 | |
|---|---|
| cells stepped | none more |
| one strip's epoch on one core, `wet` at 3,584 in 4x6 | 582 to 601 ms in the quietest pair of three; 7 ms of that is the seams |
| pod supersteps, and so barriers | 650 for 500 |
| whole runs of 1,500 steps, 4x6 on 32 cores with a load of 65 from other work | 12.8, 12.7 and 13.9 s without slack; 15.3, 12.1 and 16.2 s with it |

On a crowded host a barrier costs a scheduler's time slice, so those runs show the worst of the extra
barriers. They say little about a quiet one.

The slack is only as long as the interior's work. With L = 150 that is 13% of an epoch on `wet`, at
both 3,584 cells in 4x6 and 8,704 in 16x12. On `basin` the narrowest pod gets 3% to 5%, because
most of its work is in its ring. A pod stops going ahead once its interior is under an eighth of its
cells, since each further step would cost a barrier and buy almost no time.

## What the extra supersteps cost

**A thin superstep still costs a hop.** At `box` with a round trip of 1.5 ms, no superstep took less than
about 1.45 ms, although those ahead held 0.7 to 1.1 ms of work and a whole step 1.2 to 1.6. They took 1.9
to 2.2 ms while the rings were passing through the same delay line. Four pairs of calm runs on a busy
host took 2.5 to 3.6 ms a step with a slack of 150, and 2.3 to 2.6 with none.

**A ring to the north or south makes them uneven.** Its strips have nothing to do ahead, and all of
their width to do in the catch-up. By a count of cells, the slowest machine at `district` does 1.54 times
its share of an undivided run without slack, and 1.63 with 150.

We found no way to have fewer. After the borders come, the ring needs 500 steps, and each crosses the
strips' edges. Two steps in one superstep need halos twice as deep, and a declared transfer would carry
those in every superstep. A worker could go ahead alone, on a trapezoid of its own strip, but at `district`
that is under half the work, and it would double the state. Stopping as soon as the borders have come
would remove the cost wherever slack is not needed, but a replay must take the same supersteps.

So the best slack depends on the machines. This model gives each superstep its slowest machine's cells at
2 ns, and at least a hop. Rings take 50 ms, and the pauses are those of `kestrel`.

| ms a step: calm, with pauses | no slack | 50 | 150 |
|---|---|---|---|
| `box`, no hop | 1.64, 1.90 | 1.54, 1.75 | 1.52, 1.70 |
| `box`, hops of 1.45 ms | 1.68, 1.94 | 1.72, 1.94 | 1.92, 2.10 |
| `district`, the same | 2.51, 2.74 | 2.50, 2.69 | 2.64, 2.73 |
| `fleet`, the same | 8.18, 8.38 | 8.18, 8.23 | 8.34, 8.38 |

Two runs with a slack of 50 took 3.1 ms, within the spread of 150, so they do not confirm the model. The
default stays at 150 until real machines show how long a ring takes.

## Stepping no ring at all

The ring is a third of all work at `district`. Split tiling would avoid it: each pod steps its shrinking interior
for the whole epoch and sends the seams' history, which is as large as a ring, and one neighbour fills the wedge
between them. We did not build it. The wedge needs 500 more supersteps, at a hop each, which on real machines costs
more than the ring. It leaves no slack, and a pod must be 1,000 cells wide. At 2 TB the ring is only 6%.
