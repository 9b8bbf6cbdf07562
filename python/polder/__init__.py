"""Polder for Python: nested loops over shared NumPy arrays that survive crashes.

docs/python.md introduces it, and each call means what it does in C++.
"""

from polder import versions  # noqa: F401 (it comes first, and refuses unknown ones)
from polder import zarr
from polder._core import Error
from polder.handles import Access, Array, Box, Layout, List, Mailbox, Part, State
from polder.job import Job
from polder.scope import Group, Loop, Scope, Step
from polder.stencil import Constant, Field, Network, Node, Record, Slice, Stencil

__all__ = [
    "Access",
    "Array",
    "Box",
    "Constant",
    "Error",
    "Field",
    "Group",
    "Job",
    "Layout",
    "List",
    "Loop",
    "Mailbox",
    "Part",
    "Network",
    "Node",
    "Record",
    "Scope",
    "Slice",
    "State",
    "Stencil",
    "Step",
    "zarr",
]
