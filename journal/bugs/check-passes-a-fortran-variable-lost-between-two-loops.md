# `polder check` passes a Fortran variable that is lost between two loops

**Open.** Found by independent testing of the language bindings, by a model.

**How it shows.** The check says that the result is the same, where the same program in C fails.

**Cause.** All Fortran loops have one place, so the check sees one loop, and never restores to the end of the first.

**Rejected.** The call's offset in the program's file, as the loop's line. Workers compare their places at each boundary, so two branches that open one loop, or a call that the compiler has doubled, would fail a right program. The check needs a mark that is not part of that comparison.
