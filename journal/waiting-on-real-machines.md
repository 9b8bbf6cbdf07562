# What the forecast waits for on real machines

**The question.** On 448 real machines the median machine [waited for 42%](ring-on-real-machines.md) of a calm `coast`, where the model and one host show about half of that.
What does it wait for? One host has no tunnels, no stolen time and no uneven processors, and 12 real machines do not show it.
The smallest fleet with the same boxes, the same pods of seven machines and several groups of planners is a quarter: 112 machines at 16x64, with 17,000 cells.
