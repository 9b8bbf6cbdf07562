# `--collect` hoarded replaced copies

**Found by** independent testing of a fix, by a model. That fix had caused it.

**How it showed.** A file of 10 MiB that was rewritten every second filled a folder of 60 MiB, and the job ended with status 1.

**Cause.** Each displaced copy was held for 30 to 60 s, in case a writer had just opened it.

**Fix.** A host's next copy of a name settles the one before.

**Cost.** A writer whose `open` is held up across two copies is not noticed.

**Test.** Its script in `tests/open_bugs`, which must pass.
