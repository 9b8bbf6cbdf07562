# A forecast that was resumed on more machines ended with other depths

**Found by** independent testing of the forecast, by a model.

**How it showed.** A forecast with frames, stopped on three machines and resumed on six, had another digest and depths up to 3 mm off, with status 0.

**Cause.** That of [resume-on-more-machines-wipes-a-stencils-cells](resume-on-more-machines-wipes-a-stencils-cells.md). The forecast sets `rest_lasts` from its second advance on.

**Fix.** As there.

**Cost.** None.

**Test.** As there. The reproducer, with the forecast itself, then had the same depths after 13 resumes.
