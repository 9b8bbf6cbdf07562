"""Arrays as Zarr (format 2), in a folder that all workers reach.

Reading and writing run supersteps of their own, so all workers make these calls together.
"""

import os
from typing import Any, Optional, Sequence

from polder import _core
from polder.handles import Array
from polder.job import Job, Path


def read(
    job: Job,
    array: Array[Any],
    path: Path,
    frame: Optional[int] = None,
    fill_missing: bool = False,
    as_stored: bool = False,
) -> None:
    """Fills `array` from the stored one at `path`, or from one frame of it. Call it outside loops.

    A missing chunk is an error, unless `fill_missing` lets it stand for the fill value. Floats get
    what packed values mean, and NaN for missing ones, unless `as_stored` is set.
    """
    _core.read_zarr(
        job._worker, array.id, array.dtype.str, os.fspath(path), frame, fill_missing, as_stored
    )


class Output:
    """Declares that `array` is written to STORE/NAME.

    Give a name for each dimension. With one more in front, such as "time", each write adds a frame.
    """

    def __init__(self, job: Job, array: Array[Any], store: Path, dimensions: Sequence[str]):
        self._worker = job._worker
        self._output = _core.ZarrOutput(
            job._worker, array.id, array.dtype.str, os.fspath(store), dimensions
        )

    def write(self) -> None:
        """Stores the current values. Readers see them only once all of them are on disk."""
        self._output.write(self._worker)
