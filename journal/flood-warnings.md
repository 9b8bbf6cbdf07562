# What a warning is made of

## The problem

A warning names a level, the time of the peak, and how long the water stays. The model gave depths and arrival times. Its map counted the sea as flooded, and charted depths.
A scenario that wants none of the new results must not pay for them.

## Records

Each is asked for in `record`. On `coast` at 1,600 cells a side, three runs each:

| | CPU seconds | memory, MB |
|---|---|---|
| none | 13.6, 14.4, 14.0 | 370 |
| `peak_time` | 14.4, 14.7, 14.3 | 383 |
| `time_flooded` | 14.6, 15.0, 14.7 | 384 |

- **The greatest level** is the bed plus the greatest depth, so it needs no record. It is still optional, since each raster takes time to write.
- **The time flooded** cannot be a float sum of steps: at 100,000 s a float rounds each step by up to 4 ms. One design changed the record only when the depth crosses the threshold, with the sign as a flag.
  But a state would then need the raw value for a hot start to keep its bits, and that could equal NODATA. So each step adds the whole seconds that it passes, which is exact for 194 days. A step that passes none skips the loop.
- **A gauge's speed** needs two faces that another worker may hold, and a watch may read only its own cells. So each face goes into the ledger in bits of its own, and the sum is put together by the rule of `greatest_speed`.
  Always giving it would have shown 0 for the rows of an older save.

Blocks that several workers hold used to be sent with all ten planes, present or not. They now have only those that exist, which is eight by default.

## Normally dry land

| option | why not |
|---|---|
| below a stated sea level | A polder lies below it |
| a record of the initial depth | 4 bytes a cell for every scenario, and after a hot start it is yesterday's flood |
| **flooded, with an arrival time of 0** | chosen. It is recorded already, and goes through hot starts that keep their peaks |

`normal_water` names a raster for the other cases. It is read only when a map is drawn.

Levels at different gauges may be a hundred metres apart, so each gauge has a chart of its own.
