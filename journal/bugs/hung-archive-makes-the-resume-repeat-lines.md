# A hung archive made the resume repeat lines

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** 386 lines came twice.

**Cause.** The records with the mark of what is printed waited behind the archive, on one thread.

**Fix.** That of [second-ctrl-c-makes-the-resume-repeat-lines](second-ctrl-c-makes-the-resume-repeat-lines.md): the mark is
written ahead of all else.

**Cost.** None.

**Test.** As there.

**Left.** A job that finishes meanwhile has no record of that, so the same command takes its last supersteps again.
