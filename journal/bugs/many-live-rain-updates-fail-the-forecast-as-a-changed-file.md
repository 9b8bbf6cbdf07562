# Many updates of live rain failed the forecast

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Under a limit of 1,024 open files, the 940th was called a changed file.

**Cause:** Workers kept every version open, and the agent up to 512 descriptors beside its 512 copies.

**Fix:** Workers [close them](each-live-rain-update-takes-memory-for-good.md), and the agent holds at most an eighth of its limit for each
kind of file.

**Test:** `HeldFiles.LeaveRoomUnderALowLimitOnOpenFiles`.

The copies still need 512 descriptors, so a limit far below 1,024 is too low for so many inputs.
