# After a rollback, a variable of an xarray Dataset or a dict of a ChainMap is no longer part of it

**Found by** independent testing of the clients, by a model.

**How it showed.** `state["depth"]`, and a dict of a `ChainMap`, were no longer part of their container after a rollback.

**Cause.** Only arrays kept their identity when a container was made from its pickle.

**Fix.** All parts that a survey can read are surveyed by themselves (`containers.py`).

**Cost.** More entries in a survey.

**Test.** The cases "part of a dataset", "chain map", "element" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.

**Also.** A Series' manager is a Python object around compiled blocks. Surveying it by itself lost the blocks, so such wrappers
stay in the pickle.
