# Leads about the forecast

They came from independent testing of the forecast, by a model, with no script that showed them.

| lead | outcome |
|---|---|
| An announced update was missing from `forcing_used.csv` | Shown and fixed: [plain-stop-loses-live-updates-that-were-taken](plain-stop-loses-live-updates-that-were-taken.md) |
| Frames that had been shown differed from the final ones | The same cause, up to the last update that was shown. An update that first appears after a resume counts from the time of the save, so it could change frames that were shown beyond it. A resume now [replays the looks](../causes-on-disk.md) that a frame rests on. Rows of the live tables, which the model writes by itself, may still change |
| An early crash went back before the first look at a live file | Shown and fixed: [halt-before-the-first-save-needs-the-old-live-file](halt-before-the-first-save-needs-the-old-live-file.md) |
| An update bends a linear series | Shown and fixed: [update-bends-a-linear-series-before-its-first-row](update-bends-a-linear-series-before-its-first-row.md) |
| A frame at the old duration was shown, and the lengthened run lacks it | The resume goes back to the save and has no reason for a frame at that time. Fixed: a run with an accepted change [drops the frames after its save](../causes-on-disk.md#zarr) as it starts, from the time axis too. For a save within the last period, see [longer-run-has-other-bits](longer-run-has-other-bits.md) |
| An update was taken with no message | Fixed: a replay announces what is not yet in `forcing_used.csv` (`test_an_update_is_announced_though_the_editor_dies_as_it_records_it` in `tests/flood_files/test_daily_cycle.py`). A loss of rank 0 between writing that file and the message would still keep it silent |
| Status 0 with no digest line after a late stop | The digest is an ordinary printed line, so this belongs with the lines across a resume. Not tried here |
| A save of `b48aecc` is taken over with unchecked inputs, and rows up to two steps apart | That save holds no digests of inputs, nor the missing steps of those rows, so neither can be mended. Its water is kept (`tests/flood/test_old_save.py`) |
| Water in deep pits swings for good | Not shown. In 24 drawn basins the worst swing was 0.51 m after 1,000 s, 12 mm after 4,000 s and 0.6 mm after 10,000 s (`tests/flood_physics/test_settling.py`) |
| Small flows into very deep cells are rounded to zero | Shown, and left. The water waits at the brink, and none is lost. Beside a pit of 400 m it stood 1 cm deep, and 3 cm with a step of 0.003 s |
| A drowned sill at 43 degrees passes 20% less | Not shown: 5% less, in a channel that passes 3.5% less without it |
| A long culvert takes half an hour to reach its flow | Shown, and [fixed](long-culvert-is-slow-to-start.md) |
| A line's discharge changes when the grid is turned | Only if an end lies just on a cell's centre, and so is moved to another corner: 5% in our try. Otherwise all four turns gave the same digits |
