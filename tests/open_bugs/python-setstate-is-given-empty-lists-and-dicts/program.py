import sys
import time
import polder


class Filter:
    """Pickles its weights, and makes its function again, as the manual of `pickle` shows."""

    def __init__(self, weights):
        self.weights = weights
        gain = sum(weights) if sys.argv[1] == "used" else weights[0]
        self.apply = lambda x: x * gain

    def __getstate__(self):
        return {"weights": self.weights}

    def __setstate__(self, state):
        self.__init__(state["weights"])


total = 0
with polder.Job() as job:
    for step in job.supersteps(400):
        time.sleep(0.01)
        if step.number == 0:
            smooth = Filter([1, 2, 3])
        total += smooth.apply(1) if sys.argv[1] == "used" else 1
    if job.rank == 0:
        job.print(total)
