# A file that is read gets the wrong place if the file beneath it has a name too

**Found by** independent testing of a fix, by a model.

**How it showed.** With `raw = rain.buffer`, one crash changed a sum, with status 0. A `GzipFile` failed as corrupt.

**Cause.** Each file of a stack was moved by itself, and a seek beneath spoilt what the wrapper had read ahead.

**Fix.** Only the outermost is moved. A text file then reads ahead as far as it had, so its buffer has its saved place too.

**Cost.** Beneath a compressed or a buffered file, `tell()` may differ from a calm run's by what is read ahead.

**Test.** The five cases from "text and its buffer" on, in `tests/languages/test_python_objects.py`.
