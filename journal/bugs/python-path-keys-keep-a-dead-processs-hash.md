# Paths came back with the hash of a dead process

**Found by** independent testing of the changes since 0.4.0, by a model. No release had it.

**How it showed.** A `Counter` of paths had each key twice after a crash or a stop, with status 0.

**Cause.** Saves now cover slots, and a path caches the hash of its texts in one. Each process had its own seed.

**Fix.** Workers get `PYTHONHASHSEED=0` unless it is set. That does not help under `PYTHONHASHSEED=random`, `python3 -E` or `-I`, nor a cached hash of an address.

**Cost.** Hashes of texts are no longer random.

**Test.** `test_paths_stay_keys_through_a_resume` in `tests/languages/test_unusual_orders.py`.
