# Kept lines that `--join` has printed come again over ssh

**Found by** independent testing of launches over ssh, by a model. It came with [another fix](kept-lines-without-a-relay.md). Before that, the lines came once, late.

**How it showed.** A job over ssh with `--archive` lost its launcher and was stopped. Agents with `--join` printed the archive's kept lines while the
host that had kept them was away. With that host back, the command over ssh printed all 100 again, with status 0.

**Cause.** Only agents with `--join` read the archive's `.polder-shown-*`. A launcher goes by the marks in its own `--dir`.

**Tried,** on paper only: a launcher that moves its marks over those stretches. But `note_disk_as_shown` names all of a disk's `output`. That can include lines
that a launcher only holds, and lines that never counted as printed, which a later root has kept. A launcher that trusted it could lose lines, which is worse
than repeating them. The stretches must first be made exact. By the same reading, `--join` itself can skip the second kind; nobody has seen that.

**Fix.** [All launchers share one exact mark](../one-log-of-lines.md), in the archive.

**Test.** `test_kept_lines_that_were_printed_by_hand_do_not_come_again_over_ssh` in `tests/launch/test_delivery.py`.
