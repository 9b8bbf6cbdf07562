# Resuming after an upgrade

## The problem

A stored format is no use if no later release can reach it. Writing the test for an old save showed three
obstacles. An upgrade relinks the program, so its digest differs and the resume was refused. A save named
its loops by file and line, so one added comment made the worker refuse its way back in. And a record of
another version passed for a missing one, so an older release would have started anew and overwritten it.

## Options

These were reasoned, not measured.

- **Drop the digest of the program.** Then a wrong binary resumes silently, which is the commoner mistake.
- **Drop the sites from saves.** Then a program that picks between two like loops by hidden state is no
  longer caught after a rollback.
- **Pass a flag on to the workers.** It would have to be given again after every halt until the next job
  save, though the record already names the new program.
- **Store the program's edition in the save.** Chosen. `--accept-changed-program` only lets the plan take a
  new digest. A worker compares sites if the save is of its own edition, and otherwise takes the new ones.
  Levels, counts, declarations and journalled reads are always compared.

## What the fixture covers

Saves reuse types that also travel on links: positions, collectives, publications. Stored twins of them
would be the same logic twice. So `tests/saves/veteran.cpp` puts each into its save and makes each show in
its output, and a change to any of them fails the test.

## The programs of 0.3.0 under 0.4.0

We built the six C and C++ examples of 0.3.0 and the three whole programs of its manual against 0.4.0, and ran them and its three Python programs on `2x3`. All twelve printed the same as under 0.3.0.
The fragments of its `api.md`, `c.md`, `programming.md` and `zarr.md` in C and C++ built and ran within a `main`. Its `two-cycles.sh` ended with status 0, through its crash. None needed a change.
