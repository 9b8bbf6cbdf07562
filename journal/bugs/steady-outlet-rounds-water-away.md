# A steady outlet rounded water away

**Found by:** a drawn weir with another seed, in a test that a model wrote.

**How it showed:** The balance was off by 1.4e-7 of the inflow, and with shorter steps by 1e-6. The manual says 3e-8.

**Cause:** A depth is rounded only as it rises past a power of two. An outlet at 0.243 m did that in every step, always the same way.

**Fix:** That rounding, about 1e-8 m in a step, counts as outflow of that cell. Draining in coarser grains would avoid it, but would change the
bits of nearly every forecast.

**Cost:** Two exponents for each outlet in a step.

**Test:** `tests/flood_physics/test_settling.py`.
