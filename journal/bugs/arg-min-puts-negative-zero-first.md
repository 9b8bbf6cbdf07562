# `arg_min` puts -0.0 before 0.0

**No bug.** A model that read the code suspected one, since the least place wins a tie.

`min` puts -0.0 first too, and `arg_min` must name the place of the value that `min` gives. A change that let the two zeros tie failed `Places.FollowTheOrderOfMinAndMax`, and was taken back.
