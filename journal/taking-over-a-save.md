# Resuming a forecast whose program was rewritten

## The problem

The flood model moved from strips in arrays to the stencil library, and changed its scheme and clock. A save of `b48aecc` then matched in
no declaration and no loop, and users hold such saves.

## Options

- **A tool that rewrites the files.** It would have to forge the new program's loops and the stencil's private bytes, on every disk at once.
- **Keep the old program inside the new,** and switch at the end of an epoch. That keeps 2,000 lines, and the wrong scheme.
- **Let the new program start afresh, and inherit values.** Chosen. It declares the old arrays as they were, so the save's own digest of each
  declaration proves that the layout is understood. The move to the new owners is made of ordinary supersteps, so a crash in it needs nothing special.

## What the fixtures found

A save can fall in more places than the end of an epoch, and there is a fixture for each kind. The oracle is the old scalar loop's state at that step,
which owes nothing to reading the save.

- **Within a frame,** the water is at the end of the epoch and the saved clock at its start. So the old choice of time steps had to be kept.
- **In a shape of one level,** any step is a job superstep, and rows within a batch are up to two steps apart. Finishing the batch exactly needs
  the old kernel. We move only the water that had crossed each open cut. Without that, the two fixtures lose 24 and 26 m³ of 45,000, and with it under
  0.001. The skew in time stays: their inflows count 10 and 6 m³ too much.
- **The last lines were missing,** with status 0. The old run had gone on after its save, and rounds up to its mark print nothing. The new program
  takes far fewer rounds, and ended below the mark. Lowering the mark would repeat lines for programs whose loops have not changed, so a
  program that takes over idles past it.
- **Frames could not be read.** The store's coordinates had changed from zlib to Blosc meanwhile, and new descriptions met old chunks. They are zlib again.
- **`--slack` had been removed,** but a resume needs the same arguments. It is accepted and does nothing.

One more run was not kept as a fixture: a basin of 3,000 by 3,000 on six machines, stopped under `b48aecc`, resumed, and a machine killed within the first
supersteps of the resume. It ended with the digest of the new scalar loop from the old state.

The old save's digest of its series and rasters is not checked. It was of samples of raw files and of values as the old readers parsed them, and both readers are gone.
