# An opening between two levees was as wide as whole cells

**Found by:** structures held against their formulas, by a model.

**How it showed:** On cells of 25 m, one of 10 m passed nothing, and one of 35 m passed 69% or 142% of its flow.

**Cause:** Each end went to the nearest corner.

**Fix:** Two free ends that face each other within eight cells have a weir at the ground between them, unless another line stands there. Ends within a quarter of a cell,
from 0.1 m to 1 m, count as joined. With 0.1 m alone, stretches that were drawn 0.3 m apart began to leak in silence.

**Cost:** Stretches that miss each other by more now always leak by that width, and a notice names each gap under a cell.
They had been tight, or open by a whole face.

**Test:** `tests/flood_physics/test_openings.py`.
