"""Draws ways of writing files, as a list of acts that the programs in scribes/ carry out.

A *tick* is the start of a superstep of the job, or a superstep of the pod. -1 is before the loops,
and the last is after them. `files_after` gives what a serial run leaves, without Polder.
"""

from dataclasses import astuple, dataclass, replace

# How each language appends, and how it writes in place.
WAYS = {
    "c++": (["buffered", "lines"], ["buffered"]),
    "c": (["buffered", "lines", "descriptor", "stdout"], ["buffered", "descriptor", "mapping"]),
    "fortran": (["sequential", "stream"], ["stream"]),
    "python": (["buffered", "lines", "unbuffered", "numpy"], ["buffered", "unbuffered", "mapping"]),
}
EPOCHS = 14
PLACES, PLACE_BYTES = 5, 16


@dataclass(frozen=True)
class Act:
    tick: int
    rank: int
    verb: str
    slot: int = 0
    way: str = "-"
    name: str = "-"
    text: str = "-"
    number: int = 0

    def __str__(self):
        return " ".join(map(str, astuple(self)))


class File:
    """One habit on one name. `turns` says which rank writes at which tick."""

    def __init__(self, draw, template, turns, ranks, end):
        self.draw, self.template, self.turns = draw, template, turns
        self.ranks, self.end = ranks, end
        self.is_shared = len(ranks) > 1
        self.flushes = self.is_shared or draw.random() < 0.3
        self.writing = draw.choice(["write", "write", "stamp"])
        self.padding = draw.choice([1, 6, 6, 700, 5000])
        self.acts, self.found = [], None  # what the file holds before the job

    def add(self, tick, rank, verb, **fields):
        self.acts.append(replace(self.template, tick=tick, rank=rank, verb=verb, **fields))

    def row(self, tick, rank):
        self.add(tick, rank, self.writing, text=f"{tick}:{rank}", number=self.padding)
        if self.flushes:
            self.add(tick, rank, "flush")

    def visit(self, tick, rank, mode, **fields):
        self.add(tick, rank, "open", text=mode, **fields)
        self.row(tick, rank)
        self.add(tick, rank, "close")

    def hold(self, mode, act):
        for rank in self.ranks:
            self.add(-1, rank, "open", text=mode)
        for tick, rank in self.turns:
            act(tick, rank)
        for rank in self.ranks:
            self.add(self.end, rank, "close")

    def rotate(self, tick, rank, to_one_name):
        self.add(
            tick, rank, "rename", text=f"{self.template.name}.{'old' if to_one_name else tick}"
        )

    def place(self, tick, rank):
        text = f"{tick}:{rank}"
        self.add(tick, rank, "seek", number=PLACE_BYTES * self.draw.randrange(PLACES))
        self.add(tick, rank, self.writing, text=text, number=PLACE_BYTES - len(text) - 1)
        if self.flushes:
            self.add(tick, rank, "flush")

    def make_places(self):
        if self.is_shared:
            self.found = b"0" * PLACES * PLACE_BYTES
            return
        plain = {"way": "stream" if self.template.way == "stream" else "buffered"}
        self.add(-1, self.ranks[0], "open", text="w", **plain)
        self.add(-1, self.ranks[0], "write", text="0", number=PLACES * PLACE_BYTES - 2, **plain)
        self.add(-1, self.ranks[0], "close", **plain)

    # The habits.

    def table(self):
        self.add(-1, self.ranks[0], "open", text="w")
        self.row(-1, self.ranks[0])
        self.hold("w", self.row)

    def held_log(self):
        self.hold("a", self.row)

    def late_log(self):
        for tick, rank in self.turns:
            self.add(tick, rank, "open", text="a")
            self.row(tick, rank)
        self.add(self.end, self.ranks[0], "open", text="a")
        self.add(self.end, self.ranks[0], "close")

    def log(self):
        if not self.is_shared and self.draw.random() < 0.5:
            self.visit(-1, self.ranks[0], "w")
        for tick, rank in self.turns:
            self.visit(tick, rank, "a")

    def command_log(self):
        for tick, rank in self.turns:
            self.add(tick, rank, "echo", text=f"{tick}:{rank}")

    def rotated_log(self):
        to_one_name = self.draw.random() < 0.5
        for tick, rank in self.turns:
            self.visit(tick, rank, "a")
            if self.draw.random() < 0.3:
                self.rotate(tick, rank, to_one_name)

    def held_rotated_log(self):
        to_one_name = self.draw.random() < 0.5

        def act(tick, rank):
            self.row(tick, rank)
            if self.draw.random() < 0.3:
                self.add(tick, rank, "close")
                self.rotate(tick, rank, to_one_name)
                self.add(tick, rank, "open", text="a")

        self.hold("a", act)

    def held_places(self):
        self.make_places()
        self.hold("e", self.place)

    def places(self):
        self.make_places()
        for tick, rank in self.turns:
            self.add(tick, rank, "open", text="e")
            self.place(tick, rank)
            self.add(tick, rank, "close")

    def latest(self):
        for tick, rank in self.turns:
            self.visit(tick, rank, "w")

    def renamed_latest(self):
        draft = f"{self.template.name}.new"
        for tick, rank in self.turns:
            self.visit(tick, rank, "w", name=draft)
            self.add(tick, rank, "rename", name=draft, text=self.template.name)

    def frames(self):
        for tick, rank in self.turns:
            self.visit(tick, rank, "w", name=f"{self.template.name}.{tick}")

    def last_frames(self, must_be_there=0):
        names = [f"{self.template.name}.{tick}" for tick, _ in self.turns]
        for at, (tick, rank) in enumerate(self.turns):
            self.visit(tick, rank, "w", name=names[at])
            if at >= 2:
                self.add(tick, rank, "remove", name=names[at - 2], number=must_be_there)

    def checked_last_frames(self):
        self.last_frames(must_be_there=1)


ON_ANY_DISKS = ["latest", "renamed_latest", "frames"]
ON_ONE_DISK = ["held_log", "log", "command_log", "rotated_log", "held_places", "places"]
ON_ONE_DISK += ["last_frames", "checked_last_frames"]
OF_ONE_RANK = ["table", "late_log", "held_rotated_log"]
# No restart can go on with these, so a job may refuse them.
REFUSED = {"shared.held_log", "shared.rotated_log"}
# These meet known issues on those disks, and are drawn only if they are asked for by name.
LEFT_OUT = {
    "shared": {"shared.checked_last_frames"},
    "unshared": {"own.last_frames", "own.checked_last_frames"},
}


def habits_on(is_one_disk):
    own = [f"own.{habit}" for habit in ON_ANY_DISKS + ON_ONE_DISK + OF_ONE_RANK]
    return own + [f"shared.{habit}" for habit in ON_ANY_DISKS + ON_ONE_DISK * is_one_disk]


class Plan:
    def __init__(self, draw, language, ranks, habits):
        self.steps = draw.choice([0, 0, 2])
        self.end = EPOCHS * (self.steps + 1)
        self.acts, self.found = [], {}
        self._draw, self._ranks = draw, ranks
        self._has_stdout = False
        for slot, habit in enumerate(habits):
            self._add(slot, habit, language)
        self.acts.sort(key=lambda act: act.tick)

    def _way_for(self, habit, language):
        ways = WAYS[language][habit.endswith("places")]
        if self._has_stdout or habit not in ("own.table", "own.held_log"):
            ways = [way for way in ways if way != "stdout"]
        way = self._draw.choice(ways)
        self._has_stdout |= way == "stdout"
        return way

    def _add(self, slot, habit, language):
        draw, (sharing, kind) = self._draw, habit.split(".")
        way = self._way_for(habit, language)
        first, gap = draw.choice([0, 0, self.end // 3]), draw.choice([1, 1, 2, 5])
        ticks = range(first, self.end, gap)
        everyone = [*range(self._ranks)]
        if sharing == "own":
            writers = {f".r{rank}": [rank] for rank in everyone}
        else:
            writers = {"": everyone}
        for ending, ranks in writers.items():
            in_epoch = draw.choices(ranks, k=EPOCHS)  # so that a boundary orders any two ranks
            turns = [(tick, in_epoch[tick // (self.steps + 1)]) for tick in ticks]
            template = Act(0, 0, "", slot, way, f"{habit}.{way}{ending}")
            file = File(draw, template, turns, ranks, self.end)
            getattr(file, kind)()
            self.acts += file.acts
            if file.found:
                self.found[template.name] = file.found

    def add_gate(self, name, tick, rank):
        """Anywhere among what that rank does then."""
        before = sum(act.tick < tick for act in self.acts)
        own = [at for at, act in enumerate(self.acts) if (act.tick, act.rank) == (tick, rank)]
        place = self._draw.choice([before, *(at + 1 for at in own)])
        self.acts.insert(place, Act(tick, rank, "gate", name=name))


def files_after(plan):
    """Also returns all names that have been in use. The letters of a `stamp` are dots here."""
    files = {name: bytearray(content) for name, content in plan.found.items()}
    names, opened, places = set(files), {}, {}
    for act in plan.acts:
        handle = act.rank, act.slot
        if act.verb == "open" and handle not in opened:
            if act.text == "w":
                files[act.name] = bytearray()
            opened[handle] = files.setdefault(act.name, bytearray())
        elif act.verb in ("write", "stamp"):
            row = f"{act.text}{'.' * act.number}\n".encode()
            at = places.pop(handle, len(opened[handle]))
            opened[handle][at : at + len(row)] = row
        elif act.verb == "seek":
            places[handle] = act.number
        elif act.verb == "close":
            del opened[handle]
        elif act.verb == "rename":
            files[act.text] = files.pop(act.name)
        elif act.verb == "remove":
            del files[act.name]
        elif act.verb == "echo":
            files.setdefault(act.name, bytearray()).extend(f"{act.text}\n".encode())
        names.update(files)
    return {name: bytes(content) for name, content in files.items()}, names
