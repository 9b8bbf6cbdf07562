# Colliding puts and float adds depend on the shape (open)

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Six ranks put their number into each cell: `5 5 5 5 5 5` in shape 6, and `5 5 5 2 2 2` in 2x3.

**Cause.** Writes land level by level, so those from other pods come last, whatever their rank.

**Fix.** None. The manual promises both that order and one result in every shape, and no rule keeps both. Merging all levels
by rank would change the bits of released programs, and what a transfer or a split boundary of the job reads, which is the
state after the inner writes. Integer adds, `min`, `max` and the collectives do not depend on the order. The manual says so.

**Cost.** None.

**Test.** An expected failure in `tests/faults/test_semantics.py`.
