# A breach reported the flow of whole faces

**Found by:** structures held against their formulas, by a model.

**How it showed:** A breach of 5 m in an overtopped levee read three times its flow. Each of two neighbours read the flow of both.

**Cause:** It was given all that passed any face in which it had a part.

**Fix:** A face's flow is shared among its parts by the weir's formula, and each is reported for its own levee and breaches. The level beyond the face
may be another worker's, so it is found from the flow.

**Cost:** A little time at each report, for faces of several parts that have a flow.

**Test:** `tests/flood_physics/test_openings.py`.
