# Two descriptors of one opening wrote over each other after a restart

**Found by** independent testing of a fix, by a model.

**How it showed.** Both standard streams went to one log. After a restart the lines of one stood over the other's, with status 0.

**Cause.** Each descriptor of a shadow got an opening of its own.

**Fix.** Descriptors that share a place get one opening.

**Cost.** None.

**Test.** `test_two_descriptors_keep_their_common_place`.
