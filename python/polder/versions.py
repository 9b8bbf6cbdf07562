"""Saves read bytecode, frames and the insides of sets and arrays, which any release may change."""

import sys
import sysconfig

import numpy as np

if not (3, 10) <= sys.version_info[:2] <= (3, 14) or sysconfig.get_config_var("Py_GIL_DISABLED"):
    raise ImportError(
        f"Polder cannot tell whether it would restore variables rightly in Python {sys.version}. "
        "Use Python 3.10 to 3.14, with the interpreter lock"
    )
if int(np.__version__.partition(".")[0]) > 2:
    raise ImportError(
        f"Polder cannot tell whether it would restore arrays rightly in NumPy {np.__version__}. "
        "Use NumPy 1 or 2"
    )
