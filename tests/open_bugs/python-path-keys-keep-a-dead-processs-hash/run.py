import rig  # noqa: F401
from bindings_kit import judge

judge({"new": "crash", "old": "stop"})
