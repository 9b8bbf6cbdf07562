# The status called a healthy pod unprotected

**Found by** independent testing of the core, by a model.

**How it showed.** Under `--join`, 8 of 12 machines listed pod 3 as unprotected at superstep 0.

**Cause.** The JSON, the page and the metrics gave the default values of pods that the machine does not hear of. `waiting_for` took them for late, too.

**Fix.** All leave out such pods, as the text did, once the job has begun.

**Cost.** A script must find a pod by its `id`, and not by its place in the list.

**Test.** `Merging.SaysNothingOfAPodThatItDoesNotKnow`.
