# Running the old bugs' reproducers again

## The problem

Independent testing had left 200 scripts, each of which shows one bug on a real job. They are not in this repository. Each redesign for 0.4.0 had run only those of its own area, so one could have brought back another's bug unseen.

## The run

All ran at `f3d51cc9`, on two cores each. 196 said right as they stood, one showed its bug, and three could not set theirs up. None needed more cores.
Each of the four relied on something that 0.4.0 no longer does. With these changes they say right too, in one run each:

| script | what it said | why | the change |
|---|---|---|---|
| `check-misses-hidden-state-in-a-loop-of-round-length` | the check found nothing | Python's variables are now kept, so its program was sound | The variable begins with `_`, and is lost again. All four checks find it |
| `check-names-the-wrong-array` | nothing differed | the same | The same. The check names the right array |
| `drill-takes-a-wrong-output-for-repeated-lines` | both runs had 300 supersteps | the same | The same. The job now fails at the first replayed line that differs, so there is no longer output. The script also accepts status 1 with that message, and still rejects status 0 |
| `halt-before-the-start-denies-the-job-save` | the job finished | three hosts of four now resume it | Only two come |

## What we learnt

A reproducer that needs a faulty program goes stale when the runtime learns to run that program rightly. Three of the four said so, since they check their own set-up. The other reported a bug that was none.

## At `b91d5423`

Of 430 scripts, 424 said right on a host with a load of over 100. Two more did on a quiet one, with twelve cores: `crash-in-every-pod-chokes-the-store-for-minutes` and `one-line-after-many-observed-values-evicts-sound-machines`. Under the load, one was late and the other lost two sound machines.
Three show an open bug: the oblique ditch, the kept local, and the MPI stop. The compiler now refuses the program of `fortran-assumed-size-array-counts-as-empty`.
