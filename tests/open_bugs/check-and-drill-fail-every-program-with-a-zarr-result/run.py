from rig import BUILD, CONTROL, POLDER, WORK, broken, bug, right, run
import bindings_kit  # noqa: F401

# The tutorial's program. The control compares one chunk of the store, and not all of it.
heat, wrong = BUILD / "bin/example-heat", []
for tool, flags, reports in ("check", ["--rollbacks", "5"], 2), (
    "drill",
    ["--faults", "kill", "--every", "0.5"],
    60,
):
    store = WORK / f"{tool}.zarr"
    done = run(
        POLDER,
        tool,
        "--shape",
        "3",
        *flags,
        "--dir",
        WORK / tool,
        "--result",
        store / "heat/1.0.0" if CONTROL else store,
        "--",
        heat,
        64,
        reports,
        store,
    )
    print(tool, done.returncode, " ".join(done.stdout.split())[:200], flush=True)
    if done.returncode == 1 and ".progress has other bytes" in done.stdout:
        wrong.append(tool)
    elif done.returncode:
        broken(done.stdout + done.stderr[-600:])
if wrong:
    bug("a right program is reported as wrong by: " + ", ".join(wrong))
right("both tools say that the result is the same")
