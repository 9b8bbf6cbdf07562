# One rule for weirs between banks, and one for breaches in dikes

## The problem

A line takes the faces that part the centres on its two sides. Where it meets a bank, a face may be hidden, or stand for length that lies behind the bank. Each such case had got a rule of its own, and drawn structures still missed their formulas.
To tell a bug from a limit of the raster, each case was also run on the same staircase with cells four times finer.

| share of the formula's flow | as it was | finer cells | verdict |
|---|---|---|---|
| a weir between oblique banks of the terrain | 0.67 to 1.00 | 0.77 to 1.22 | a bug, and the raster |
| a tight box on a thin oblique dike | 0.52 to 1.24 | 0.17 to 1.02 | the box is misread, and taken literally it is worse |
| a gate between guide walls | 0 to 2.0 | 0.94 to 1.23 | a bug |
| 24 gates that end on a levee | 6 open it | none does | a bug |

## Bays

Banks, of levees or of the terrain, cut a straight stretch into bays. The open faces of a bay share the length that is drawn in it. So the whole length is kept, and none passes from one side of a bank to the other.
A bank of the terrain lies midway between a high centre and a low one. An end that stops short of any high centre counts in full, since the drawing then knows the width better than the raster.

A prototype had one bay, between the two banks nearest to the middle. It would have given the length over an island to the water beside it, and it passed over lines of more than eight segments.

## Channels that are narrower than the cells

A strip holds an unbroken chain of cells only if it is |cos| + |sin| cells wide. Between nearer walls the stairs can meet.

| option | verdict |
|---|---|
| Refuse | The prototype refused 31 of 60 gates, of which at least 8 had been right, and 6 harmless stubs |
| Open the faces that the walls share | It drains a canal into its polder |
| Move the walls apart | It moves whole levees, and opens their joints. Not built |
| **Give the channel the cells along one straight way, and wall in those that lay outside** | No water can leave, since each such cell is closed but for the chain |

Eleven ways are tried, and the one that takes the fewest cells wins, so a channel that had a chain mostly keeps it. None may take the cell of a gauge, an inflow or a pipe's end. Those are placed first, by the drawn lines, so a saved job's nodes stay where they were.
The refusal that is left is a requirement, which only a new run checks.

### Channels with no gate, and bends

A way is straight and needs a gate. So of 30 drawn canals from a sea to a lake, 3 to 40 m wide on cells of 25 m, 20 left the lake dry with no message. So did 11 of 16 with a gate before a bend.

| option | verdict |
|---|---|
| Dig a chain of cells along every narrow channel | A ditch of 5 m would carry the water of 25 m: another wrong answer. Only a gate has a length that makes up for that |
| Refuse all levees that are under 1.4 cells apart | It refuses both edges of a crown, every sharp fork, jetties, and canals that have a chain |
| Refuse where two stairs share a corner | The same, but for the canals |
| **Refuse if the drawing joins what the cells do not** | One rule for canals, bends, gates, breaches and inflows |

Points midway between close walls stand for a channel, and are linked to each other and to the centres near them. Each link has the level of the highest ground or crest in its way, with gates open and breaches made.
The water then rises in two graphs: the cells within three of those points, and the same with the links. A run is refused once the second has joined more bodies that matter, by 0.3 m. Those hold open ground, a site or a boundary.
The lone cells between a crown's edges do not matter, nor does a channel with a way beside it.

The first form refused 11 of 16 canals whose gates had dug them open. A cell that such a channel has taken was still linked to the polder by its centre. It now has no link.
The test's oracle labels the cells between whose centres no line is drawn. A canal must be refused just if that parts the sea from the lake.
One worker does this at the start. 100 km of double lines on cells of 25 m add 1.2 s with a point every 20 m, and 5 s with one every 2 m. Single lines add 0.2 s.

## Breaches

A box that cuts a dike sinks every cell that it touches, and the faces towards one side share the dike's length in it. That replaced flanks on each side of the box, with their tests for corners and humps.
The prototype left gaps of over eight cells in whole cells, which would have cost up to 12% along the grid, where they had been exact. They now have their length too, unless the faces and the length differ by two cells, as at a bend or an angle.

A job's nodes lie around its breach's cells, and its water stands on them. So a job that has begun keeps the cells that it had, and only its faces follow the new rule. A mark in its digest tells which. A hot start takes the new cells, which all learn when the old ones gave way.

## Results

| share of the formula's flow, on the same draws | as it was | the prototype | now |
|---|---|---|---|
| 40 weirs from bank to bank of the terrain | 0.59 to 1.00 | 1.00 | 1.00 |
| 40 drawn a cell into each bank | 0.65 to 1.18 | 0.78 to 1.18 | 0.78 to 1.18 |
| 40 tight boxes, with a levee on the dike | 0.59 to 1.21 | 0.91 to 1.09 | 0.91 to 1.09 |
| 40 with none | 0 to 1.17 | 0.82 to 1.14 | 0.90 to 1.17 |
| 60 gates of 0.5 to 2.4 cells between guide walls | 23 wrong | 31 refused | all 1.00 |
| 24 gates that end on a levee | 6 open it | 6 refused | all run, and none opens it |

The generated test then found three more mistakes. A thin box along a dike that is almost on the grid passed 0.08 of its flow, because a small error in the dike's direction made it a slot. Such a box now counts as a cell thicker.
A canal stayed shut at its mouth, where the shore's stair crossed the chain. And a gate's own emptied faces stood in its new channel.

A weir that is drawn into the banks is still up to 22% off: the raster cannot give the river's width more closely.
