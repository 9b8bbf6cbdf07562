# A burst of touches on a large input fails the job

**Found by** a test for another fix, by a model.

**How it showed.** An unchanged input was touched, or given the same bytes, over and over. The job failed with "rain has changed".

**Cause.** A file whose stamp moved during each of three readings counted as having no one version.

**Fix.** Two readings in a row with the same digest count too.

**Cost.** None.

**Test.** `test_an_input_may_be_stamped_all_the_time` in `tests/faults/test_updated_inputs.py`.
