"""The status page, in a real browser."""

import html
import re
import urllib.error
import urllib.request

import pytest

from local_cluster import run, wait_until
from scripted import PYTHON_ENV, script

MARKUP = "<img src=x onerror=alert(1)>"


def fetch(url, **arguments):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, **arguments)) as response:
        return response.read().decode()


def render(url, profile):
    """The page's document after its script has run. The browser can reach nothing but loopback."""
    result = run(
        "chromium",
        "--headless",
        "--no-sandbox",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={profile}",
        "--virtual-time-budget=900",
        "--dump-dom",
        url,
    )
    assert result.status == 0, result.stderr
    return result.stdout


def test_page_and_metrics(start_job, dawdler, tmp_path):
    job = start_job("--shape 2x3 --local 6", *dawdler.command, directory=tmp_path / MARKUP)
    url = wait_until(lambda: re.search(r"http://127\.0\.0\.1:\d+/", job.stderr), "the address")[0]
    job.wait_for_superstep(2)

    page = render(url, tmp_path / "profile")
    assert re.search(r'id="state"[^>]*>running<', page)
    assert page.count('<div class="pod ') == 2
    assert html.escape(MARKUP) in page and "<img" not in page

    metrics = fetch(url + "metrics")
    assert 'polder_state{state="running"} 1\n' in metrics
    assert 'polder_pod_rollbacks_total{pod="1"} 0\n' in metrics
    for line in metrics.splitlines():
        assert re.fullmatch(r'# (HELP|TYPE) .+|polder_\w+(\{\w+="[\w ]+"\})? [\d.e+-]+', line)

    with pytest.raises(urllib.error.HTTPError):
        fetch(url + "status.json", headers={"Host": "elsewhere.example"})
    with pytest.raises(urllib.error.HTTPError):
        fetch(url + "status.json", data=b"")
    assert dawdler.finishes(job)


def test_a_program_shows_its_own_progress(start_job, tmp_path):
    body = f"""
        import time
        for step in job.supersteps():
            time.sleep(0.05)
            step.show_progress(min(1000 + 10 * step.number, 1500), 3000, {MARKUP!r}, start=1000)
    """
    job = start_job("--shape 3 --local 3", *script(tmp_path, body), env=PYTHON_ENV)
    url = wait_until(lambda: re.search(r"http://127\.0\.0\.1:\d+/", job.stderr), "the address")[0]
    status = job.wait_for(lambda status: status["fraction_done"] == 0.25)
    assert status["progress"] == {"start": 1000, "now": 1500, "end": 3000, "unit": MARKUP}
    assert status["seconds_left"] > 0
    assert f"1500 of 3000 {html.escape(MARKUP)}, 25% done" in render(url, tmp_path / "profile")
    assert "polder_progress 1500\n" in fetch(url + "metrics")


def test_progress_moves_within_a_superstep(start_job, tmp_path):
    body = """
        import time
        for step in job.supersteps():
            for now in range(10**6):
                time.sleep(0.05)
                step.show_progress(min(now, 20), 80, "rows")
    """
    job = start_job("--shape 3 --local 3", *script(tmp_path, body), env=PYTHON_ENV)
    job.wait_for(lambda status: status["fraction_done"] == 0.25)
