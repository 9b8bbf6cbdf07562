# A resume is refused if results were moved and an old link was led after them

**Open.**

**Found by** reading the fix for [moved results](results-moved-behind-a-link-are-emptied-by-the-resume.md), by a model.

**How it showed.** `out` is a link to `linked`. Between two runs, `linked` is moved and `out` is led to the new place. The resume fails, since it would empty a file of which it has no note. Nothing is lost, and a link from the old place to the new one lets it go on.

**Cause.** Notes have only the resolved name, and nothing leads from that to the file. By the code, the same holds for a move to another mount when the notes lie beside the files.

**Attempt.** Following links at the noted names mends only moves that leave one. The rest needs the program's own name for the file in each note.

**Test.** `test_a_resume_goes_on_with_them[linked]` in `tests/faults/test_moved_results.py`, which is expected to fail.
