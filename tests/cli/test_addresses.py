"""An address is refused wherever a path is wanted, and nothing is made of it."""

import os
import random
import re

import pytest

from local_cluster import program, run
from scripted import PYTHON_ENV, script
from small_flood import INFLOW, Folder

ADDRESSES = [
    "s3://bucket.invalid/a",
    "GS://bucket.invalid",
    "https://127.0.0.1:9/a.tif",
    "file:///nowhere/a",
    "simplecache::s3://bucket.invalid/a",
    "s3:/bucket.invalid/a",
    "runs/s3://bucket.invalid/a",
    "host.invalid:/data",
    "me@host.invalid:data",
    "/vsis3/bucket.invalid/a",
    "/vsicurl/http://127.0.0.1:9/a.tif",
]
PATHS = ["run:1", "2024-01-31T18:00/a", "a/b:/c", "me@home", "vsis3/a", "./s3:/a", "a//b"]
REFUSAL = "is an address"


@pytest.fixture(autouse=True)
def nothing_is_made(tmp_path, monkeypatch):
    (tmp_path / "here").mkdir()
    monkeypatch.chdir(tmp_path / "here")
    yield
    assert os.listdir() == []


def test_every_path_in_the_help_of_polder():
    draw, seen = random.Random(1), set()
    overview = run(program("polder"), "--help").stdout.split("Subcommands:")[1].split("\n\n")[0]
    for command in re.findall(r"^  (\w\S+)", overview, re.M):
        text = run(program("polder"), command, "--help").stdout
        for option in re.findall(r"^  (--[\w-]+) (?:DIR|FILE|PATH)", text, re.M):
            seen.add(option)
            for address in draw.sample(ADDRESSES, 4):
                result = run(program("polder"), command, option, address)
                assert result.status == 2 and f"'{address}' {REFUSAL}" in result.stderr, option
    assert seen >= set("--dir --archive --collect --scratch --hosts --key --peers --trace".split())
    assert "--result" in seen and REFUSAL in run(program("polder"), "keygen", ADDRESSES[0]).stderr


@pytest.mark.parametrize("address", ADDRESSES)
def test_the_options_of_the_forecasts(tmp_path, address):
    Folder(tmp_path).outcome()
    scenario, out, members = tmp_path / "scenario.toml", ["--out", tmp_path / "o"], tmp_path / "m"
    members.write_text("name,manning\na,0.03\n")
    for name, *words in [
        ("polder-flood", scenario, "--out", address),
        ("polder-flood", address, *out),
        ("polder-flood-serial", scenario, *out, "--repeat", address),
        ("polder-flood-serial", scenario, *out, "--set", f"terrain={address}"),
        ("polder-flood-ensemble", scenario, members, "--out", address),
        ("polder-flood-ensemble", scenario, address, *out),
        ("polder-flood-ensemble", scenario, members, *out, "--", "--collect", address),
    ]:
        result = run(program(name), *words)
        assert result.status != 0 and REFUSAL in result.stderr, words


@pytest.mark.parametrize(
    "keys",
    [
        "initial_state = @",
        "initial_state = {file = @}",
        "initial_depth = @",
        "rain = [{rate = {file = @, live = true}}]",
        "level = [{edge = 'west', level = {file = @, live = true}}]",
        "outflow = [{edge = 'east', rating = @}]",
        "levee = [{file = @}]",
        "wind = [{speed = @, direction = 270}]",
    ],
)
def test_the_keys_of_a_scenario(tmp_path, keys):
    address = random.Random(keys).choice(ADDRESSES)
    assert REFUSAL in Folder(tmp_path).refusal(keys.replace("@", f"'{address}'") + "\n" + INFLOW)


@pytest.mark.parametrize(
    "call",
    [
        "job.input(@)",
        "job.publish(@)",
        "polder.zarr.read(job, heat, @)",
        "polder.zarr.Output(job, heat, @, ['x']).write()",
    ],
)
@pytest.mark.parametrize("path", ["'s3://bucket.invalid/a'", "pathlib.Path('gs://b.invalid/a')"])
def test_the_calls_of_a_program(tmp_path, call, path):
    body = f"import pathlib\nheat = job.array('heat', (4,), float)\n{call.replace('@', path)}"
    variables = (f"{name}={value}" for name, value in PYTHON_ENV.items())
    result = run("env", *variables, *script(tmp_path, body))
    assert result.status == 1 and REFUSAL in result.stderr


@pytest.mark.parametrize("path", PATHS)
def test_a_path_may_have_such_signs(tmp_path, path):
    (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
    assert run("env", "-C", tmp_path, program("polder"), "keygen", path).status == 0
    assert (tmp_path / path).exists()
