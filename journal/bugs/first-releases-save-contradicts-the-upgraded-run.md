# A save of `b48aecc` was resumed although an upgraded run had gone on without it

**Found by** independent testing of [an earlier fix](failed-upgrades-record-voids-the-first-releases-later-save.md), by a model.

**How it showed.** An archive of `b48aecc` was restored to 20, and a changed program printed up to 76 from there. On the first disks, the plain command then
resumed from the old program's 54. The lines added up to 180, and the result was 146.

**Cause.** That fix spared all files of format 1 from being void, and overlooked job saves that only absent disks know.

**Fix.** It is undone, since it cured only a refusal.

**Cost.** That refusal is back.

**Test.** `RunsElsewhere.VoidTheSavesOfFormat1Too`.
