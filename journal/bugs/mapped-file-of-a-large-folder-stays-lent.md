# A mapped file of a large folder stayed lent after a stop

**Found by** independent testing of recent fixes, by a model.

**How it showed.** The file was edited after a stop. The resume read the new version, and the replay's check called the program not deterministic.

**Cause.** A loan ended only for a file with a record of its own.

**Fix.** It also ends by the digest in the folder's record.

**Cost.** None.

**Test.** `test_a_mapped_file_of_a_large_folder_may_not_be_edited_after_a_stop` in `tests/faults/test_outputs_and_feeds.py`.
