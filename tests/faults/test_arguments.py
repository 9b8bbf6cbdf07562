"""A worker that starts again finds each argument as the job did, or the job fails and names it."""

import shutil

import pytest

from faults.injuries import wait_until_whole
from faults.versioned import EPOCHS, RANKS, Model
from local_cluster import wait_until


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def put(model, state):
    """Makes `switch` missing (None), a folder, a link, or a file with that text."""
    path = model.folder / "switch"
    shutil.rmtree(path, ignore_errors=True)
    path.unlink(missing_ok=True)
    if state == "folder":
        path.mkdir()
    elif state == "link":
        path.symlink_to("nowhere")
    elif state is not None:
        path.write_text(state)


def start(model, question, state, argument="switch", **settings):
    put(model, state)
    model.start(f"RATE = {question}\nrate = lambda: RATE", argument, **settings)


def expect_total(model, total):
    result = model.finish()
    assert (result.status, result.stdout) == (0, f"{total * RANKS}\n"), result.stderr


# The rate, what makes it 1, and what makes it 2.
QUESTIONS = {
    "gone": ("2 - os.path.exists('switch')", "", None),
    "asked three times": ("2 - all([os.path.exists('switch') for _ in range(3)])", "", None),
    "late, and asked twice": ("1 + [os.path.exists('switch') for _ in range(2)][1]", None, ""),
    "optional": ("int(open('switch').read()) if os.path.exists('switch') else 1", None, "2"),
    "folder": ("2 - os.path.isdir('switch')", "folder", None),
    "other kind": ("2 - os.path.isfile('switch')", "", "folder"),
    "link": ("2 - os.path.lexists('switch')", "link", None),
    "size": ("os.path.getsize('switch')", "1", "22"),
    "by a child": ("1 + bool(os.system('test -r switch'))", "", None),
}


@pytest.mark.parametrize("kind", QUESTIONS)
def test_another_answer_after_a_crash_is_refused_until_the_argument_is_put_back(model, kind):
    question, first, second = QUESTIONS[kind]
    start(model, question, first)
    wait_until_whole(model.job, saved=1)
    put(model, second)
    model.lose_a_machine()
    model.expect_refusal("switch")
    put(model, first)
    model.run()
    model.expect_first_version()


def test_another_answer_is_refused_before_the_first_save(model):
    question, first, second = QUESTIONS["gone"]
    start(model, question, first, options="--save-every job=100000")
    put(model, second)
    model.lose_a_machine()
    model.expect_refusal("switch")


def test_another_answer_on_the_way_back_into_a_superstep_is_refused(model):
    body = """
        for epoch in job.once():
            RATE = 2 - os.path.exists("switch")
            for step in epoch.pod.supersteps(1000):
                time.sleep(0.2 if os.path.exists("slow") else 0)
                open(f"passed-{step.number}", "w").close()
        rate = lambda: RATE
    """
    put(model, "")
    model.shape = f"1x{RANKS}"
    model.launch(body, "switch", options="--save-every pod=1")
    wait_until((model.folder / "passed-5").exists, "some saves of the pod")
    put(model, None)
    model.lose_a_machine()
    model.expect_refusal("switch")


def test_a_gate_that_every_outer_superstep_asks_about_may_open_across_a_restart(model):
    body = """
        for epoch in job.supersteps(100):
            pause = 0.1 if os.path.exists("switch") else 0
            for step in epoch.pod.supersteps(4):
                time.sleep(pause)
            open(f"passed-{epoch.number}", "w").close()
        rate = lambda: 1
    """
    put(model, "")
    model.shape = f"1x{RANKS}"
    model.launch(body, "switch", options="--save-every pod=1 --save-every job=100000")
    wait_until((model.folder / "passed-2").exists, "some outer supersteps")
    model.lose_a_machine()
    put(model, None)
    model.expect_first_version()


def test_another_answer_in_a_resume_may_be_accepted_and_then_holds(model):
    question, first, second = QUESTIONS["optional"]
    start(model, question, first, model.folder / "switch")
    model.stop()
    saved = model.job.status()["saved"]
    put(model, second)
    model.run()
    model.expect_refusal("switch")
    model.run("--accept-changed-inputs --save-every job=100000")
    model.job.wait_for_superstep(saved + 2)
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.job.kill()
    model.run()
    expect_total(model, 2 * EPOCHS - saved)


@pytest.mark.parametrize("kind", ["gone", "optional", "size"])
def test_a_change_does_no_harm_without_a_restart_and_a_finished_job_runs_again(model, kind):
    question, first, second = QUESTIONS[kind]
    start(model, question, first)
    put(model, second)
    model.expect_first_version()
    put(model, first)
    model.run()
    assert "already finished" in model.finish().stderr
    put(model, second)
    model.run()
    expect_total(model, 2 * EPOCHS)


def test_a_finished_job_runs_again_with_an_argument_that_a_superstep_had_missed(model):
    model.start("rate = lambda: 1 + os.path.exists('switch')", "switch")
    model.expect_first_version()
    put(model, "")
    model.run()
    expect_total(model, 2 * EPOCHS)


@pytest.mark.parametrize("second", ["22", None], ids=["edited", "deleted"])
def test_a_small_argument_that_was_read_is_shown_as_its_copy(model, second):
    question = "os.lstat('switch').st_size * os.path.getsize('switch') * int(open('switch').read())"
    start(model, question, "1")
    model.stop()
    put(model, second)
    model.run()
    model.expect_first_version()


def test_a_job_that_failed_for_a_missing_file_resumes_with_it(model):
    model.start(f"rate = lambda: step.number < {EPOCHS - 1} or int(open('late').read())", "late")
    model.stop()
    model.run()
    assert model.finish().status == 1
    model.write("late", "1")
    model.run()
    model.expect_first_version()


WAIT = """
    def wait():
        while os.path.exists("switch"):
            open(f"waits-{job.rank}", "w").close()
            time.sleep(0.01)
        return 1
"""


def start_waiting(model, body, options=""):
    put(model, "")
    model.launch(WAIT + "    " + body, "switch", options=options)
    wait_until(lambda: len(list(model.folder.glob("waits-*"))) == RANKS, "the wait")


def test_a_superstep_may_wait_for_an_argument_across_a_power_cut(model):
    start_waiting(model, "rate = lambda: step.number < 9 or wait()", "--save-every job=2")
    wait_until_whole(model.job, saved=1)
    model.job.kill()
    put(model, None)
    model.run()
    model.expect_first_version()


def test_a_wait_inside_observe_lasts_through_a_crash(model):
    start_waiting(model, "job.observe(wait); rate = lambda: 1")
    put(model, None)
    wait_until_whole(model.job, saved=1)
    model.lose_a_machine()
    model.expect_first_version()


def test_a_wait_outside_the_loops_lasts_through_a_crash_and_a_resume(model):
    start_waiting(model, "wait(); rate = lambda: 1")
    put(model, None)
    wait_until_whole(model.job, saved=1)
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.stop()
    model.run()
    model.expect_first_version()


def test_a_wait_excuses_no_later_change(model):
    start_waiting(model, "os.path.isdir('switch') or wait(); rate = lambda: 1")
    put(model, None)
    wait_until_whole(model.job, saved=1)
    put(model, "folder")
    model.lose_a_machine()
    model.expect_refusal("switch")


def test_an_argument_that_is_read_inside_observe_may_grow(model):
    question = "os.path.exists('switch') * job.observe(lambda: int(open('switch').read()))"
    start(model, question, "1")
    model.stop()
    put(model, "22")
    model.run()
    model.expect_first_version()


@pytest.mark.parametrize(
    "first, act",
    [
        ("", "os.remove('switch')"),
        ("", "os.rename('switch', 'old')"),
        (None, "os.mkdir('switch')"),
        (None, "os.symlink('model.py', 'switch')"),
        (None, "open('switch', 'w').write('results')"),
    ],
)
def test_the_job_itself_may_change_an_argument(model, first, act):
    put(model, first)
    body = f"if os.path.exists('switch') == {first is not None} and job.rank == 0: {act}"
    model.start(f"{body}\nrate = lambda: 1", "switch")
    model.stop()
    model.run()
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr


def test_a_folder_for_results_may_be_missing_in_a_resume(model):
    body = "os.path.isdir('switch') or os.makedirs('switch', exist_ok=True)\nrate = lambda: 1"
    put(model, "folder")
    model.start(body, "switch")
    model.stop()
    put(model, None)
    model.run()
    model.expect_first_version()
