"""The results of runs, and their files."""

import dataclasses
import json
from pathlib import Path

from .record import Record
from .report import Result, compare, measure
from .runs import ROOFLINE, Run, UsageError
from .table import as_table

RECORD_FILE = "record.json"


class Results:
    def __init__(self) -> None:
        self._results: list[Result] = []

    @classmethod
    def gather(cls, folders: list[Path]) -> "Results":
        """Reads the records of any number of commands, and numbers their rounds in one series."""
        paths = {path.resolve() for folder in folders for path in folder.rglob(RECORD_FILE)}
        if not paths:
            raise UsageError(f"there is no {RECORD_FILE} under {', '.join(map(str, folders))}")
        results = cls()
        rounds: dict[tuple[float, int], int] = {}
        for saved in sorted((json.loads(p.read_text()) for p in paths), key=lambda s: s["started"]):
            run, record = Run(**saved["run"]), Record()
            record.absorb(saved["record"])
            number = rounds.setdefault((saved["command"], run.round), len(rounds))
            results._results.append(measure(dataclasses.replace(run, round=number), record))
        compare(results._results)
        return results

    def keep(self, folder: Path, run: Run, record: Record, command: float, started: float) -> None:
        """A command and a run are known by the times of day at which they started."""
        parts = dict(run=dataclasses.asdict(run), record=vars(record))
        saved = dict(command=command, started=started, **parts)
        (folder / RECORD_FILE).write_text(json.dumps(saved, separators=(",", ":")))
        self._results.append(measure(run, record))
        compare(self._results)

    def write(self, folder: Path) -> None:
        (folder / "report.txt").write_text(self.table())
        (folder / "results.json").write_text(self.json())

    def table(self) -> str:
        return "".join(f"{line}\n" for line in as_table(self._results))

    def json(self) -> str:
        played = [result for result in self._results if result.run.contender != ROOFLINE]
        return json.dumps([dataclasses.asdict(result) for result in played]) + "\n"

    def has_failures(self) -> bool:
        return any(result.verdict.isupper() for result in self._results)
