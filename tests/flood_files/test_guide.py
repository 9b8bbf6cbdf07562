"""The guide works as it is written, here on coarser cells."""

import os
import re
import subprocess
import sys
from pathlib import Path

from flood_scenarios import read_table
from local_cluster import program

ROOT = Path(__file__).parents[2]


def test_the_guide_leads_from_a_terrain_to_a_warning(tmp_path):
    guide = (ROOT / "docs/flood-guide.md").read_text().replace("estuary.py 2", "estuary.py 4")
    forms = {
        "sh": "{}",
        "toml": "cat >>first.toml <<'END'\n{}END\n",
        "python": sys.executable + " <<'END'\n{}END\n",
    }
    blocks = re.findall(r"```(\w+)\n(.*?)```", guide, re.DOTALL)
    script = "".join(forms[language].format(text) for language, text in blocks)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    env = {**os.environ, "PATH": f"{program('polder').parent}:{os.environ['PATH']}"}
    printed = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, env=env, text=True)

    def warnings(out):
        return read_table(tmp_path / "warning" / out / "warnings.csv")

    assert re.search(r"^2030-01-31T23:\S+ \d\.\d+ 2030-02-01T0", printed, re.MULTILINE)
    assert warnings("first")[0]["date"].startswith("2030-01-31T23:") and not warnings("lower")
    assert warnings("chances")[0]["probability"] == "0.8"
