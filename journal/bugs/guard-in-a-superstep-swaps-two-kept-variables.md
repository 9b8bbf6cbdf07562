# A guard in a superstep swaps two kept variables at a rollback

**Found by** a reading of the code, by a model.

**How it showed.** The job keeps `a` and `b`, and a superstep keeps `a` again. After a rollback, each had the other's value.

**Cause.** The second keep moved `a` to the end for good. The way back in leaves that superstep out, and so had the first order.

**Fix.** A keep in a superstep has an entry of its own, which hides the outer one while it lasts.

**Cost.** None.

**Test.** `Keep.ASuperstepsOwnKeepLeavesTheOrderAsItWas`.
