# A culvert is a channel that carries waves

## The problem

Each end of a culvert hears of the other a cell in each step. The [first design](flood-structures.md#pumps-and-culverts) steered the flow by that late fall, and each swing that was found added a gain or a limit, until there were nine.
Gains that were safe for a pit were far too slow for a long barrel, and some culverts in ditches still swung. Three times the gain made pits and ditches swing by metres.

## The rule

Each end sends a wave and gets the other's. Their difference is the flow, and their sum is the head in the barrel. An end solves its own cell and the arrived wave together, implicitly.
The delay then acts as inertia and storage, and neither can make energy. Only the velocity head at a mouth is still filtered, over 32 steps. Forbidding intake at the lower end was tried, and made 9 of 100 ditches swing.

| on the same draws | gains and limits | waves |
|---|---|---|
| a box of 3 by 2 m and 300 m: time to 90% (a rigid column: 196 s) | 1,520 s | 210 s |
| 8 by 2 m and 600 m (356 s) | over 2,400 s | 400 s |
| 100 culverts in ditches: the worst swing | 26% | 2.8% |
| 60 that are part full, steep or have flaps: the worst error | 0.1% | 0.5% |

## The water in the barrel

A barrel must start with a head, or it drinks from both ends of a lake at rest. The prototype started it full of water that nobody had given. As a deep tide fell, `in_pipes` went to minus eight barrels.

| option | verdict |
|---|---|
| Start it empty | Still water would move, and a long barrel would start late |
| Count the filling as initial water | It depends on both ends, which know nothing of each other at time 0. And it would pour water that the scenario never had into a polder |
| Let each end give no more than the other has taken | Behind a flap the barrel could never drain back, and would gain water with each tide |
| **A wave is real water on a cushion that has a head, but no volume** | Only the real part can leave, and the cushion shrinks by the rest. It never grows, so all that it ever withholds is bounded. The least `in_pipes` of the 60 is 0 |

Only the last was built. It costs storage: what the cushion loses as the flow starts, real water makes up. The box of 300 m holds 320 m³ in steady flow, for 123 in the prototype and 273 before, and its barrel has 1,800.
Above its roof a barrel still stores its plan area times the rise. A narrower slot would need waves that are faster than a cell in each step.

It also made the migration nearly free. A signal of an earlier release has the total that has entered, which is just the real part of a wave. Such an end takes its cushion from the two levels, as a new one does, and its flow from the old fields.

## The limit at the outlet

Inertia lifts a pit of one cell a metre above a lake that is suddenly joined to it. So the prototype let no outlet rise above its inlet. With the cushion, three of the 100 ditches swung by over 80%.
The first guess was that the cushion fed them. But it had stopped shrinking long before, and had only given the first push: the limit was [a reed](bugs/seiche-shuts-a-culverts-outlet-like-a-reed.md). So the ditches were run again with a step of 15 cm at the start.

| the outlet may give | worst swing of 100 | the pits |
|---|---|---|
| what its faces pass on, net, if it stands too high | 126% | hold |
| up to 4% of the head above the inlet | 10% | overshoot by 17%, and swing by 9 cm |
| anything | 10% | overshoot by up to 53% |
| **up to the inlet, and twice what crosses its faces either way** | 10% | hold |

Those 10% are what is left of the step, as the row with no limit shows. Four times in place of twice changed nothing.

A pit now follows its lake's seiche as a U-tube does: 3.0 cm for the lake's 2.2 cm, where the two periods give a factor of 1.33. The old gains had damped that lake, which swings by 1.0 cm with no culvert. So the pit's test now raises the lake smoothly, and holds the pit to 1 cm of it.
