from rig import WORK
from bindings_kit import judge

import gzip

text = "".join(f"{n:07}\n" for n in range(200_000))
(WORK / "rain").write_text(text)
(WORK / "rain.gz").write_bytes(gzip.compress(text.encode()))
judge({"buffer": "crash", "gzip": "stop"})
