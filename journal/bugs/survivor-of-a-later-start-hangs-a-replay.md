# A survivor that had started from a later save hung its pod's replay

**Found by** the simulator, at seeds 200195129, 200590427, 200764356 and 200856613.

**How it showed.** In a program with a stencil, a second fault came just after a rollback, and the pod then stood still for ever.

**Cause.** The pod had started from a save that did not count yet, and the second fault took a part of that. It went back to the save before, while the other seats kept their workers. Those had never sent the rounds between the two saves.

**Fix.** Workers outlast only a rollback to their own start, or to a later save.

**Cost.** Those seats replay too.

**Test.** `AfterALine.WorkersOutlastNoRollbackToASaveBeforeTheirStart`.
