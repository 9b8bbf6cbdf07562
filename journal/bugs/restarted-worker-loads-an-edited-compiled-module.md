# A restarted worker loads an edited module from bytecode or a zip file

**Found by** independent testing of inputs, by a model.

**How it showed.** A module was rebuilt while the job ran, and a worker that started again loaded the new one. Only the check of replays noticed, as "not deterministic". That happened for
a `.pyc` with no source, for one that is not checked against its source, and for a zip file that the program adds to `sys.path`. Edits of plain scripts and modules, in place or by a rename, were all caught.

**Cause.** The agent knew Python code by the ending `.py`, and a zip file only from `PYTHONPATH`.

**Fix.** Such bytecode counts as code, and the job goes on with its copy. To count each zip file that holds a module was tried and undone: it also took a bundle that the job
had written for code, and served a stale copy of it. Python itself now reports each file that it reads as code, through `PyFile_SetOpenCodeHook`, and a `.zip` that the job writes is noted as written.

**Cost.** The agent reads five bytes of each cached module outside `site-packages`.

**Test.** `test_a_module_that_is_not_loaded_from_its_source_keeps_its_version` in `tests/faults/test_versions.py`. The two after it have zip files.
