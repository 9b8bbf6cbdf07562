import rig  # noqa: F401
from bindings_kit import judge

judge({"used": "crash", "unused": "stop"})
