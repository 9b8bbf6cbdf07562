# Running ahead, on real machines

## The question

Running ahead and the planners' tree raised the share of the cores from 63% to 88% on machines whose speeds one host only played. Real machines also have a network that takes their cores,
and speeds that change in ways that we have not recorded. Does the gain hold there, and what is the largest loss now? Twelve machines and two spares answer that, as `trial` gives each the load of the whole fleet.
