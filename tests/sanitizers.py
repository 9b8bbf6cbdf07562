"""Fails a test that leaves a sanitizer's report. A job recovers from a worker that a sanitizer has
stopped, so the test alone would pass."""

import os
import tempfile
from pathlib import Path

import pytest

from local_cluster import SANITIZER

OPTIONS = {
    # Some tests preload a library of their own.
    "ASAN_OPTIONS": "verify_asan_link_order=0",
    # Beside AddressSanitizer, GCC's runtime writes only its summary to the file.
    "UBSAN_OPTIONS": "print_summary=1:print_stacktrace=1",
    "TSAN_OPTIONS": "",
}


@pytest.fixture(scope="session")
def report_folder():
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        os.chmod(folder, 0o1777)  # some jobs run as another user
        for name, options in OPTIONS.items():
            patch.setenv(name, f"{os.environ.get(name, '')}:{options}:log_path={folder}/report")
        yield Path(folder)


@pytest.fixture(autouse=bool(SANITIZER))
def no_sanitizer_report(report_folder):
    yield
    reports = []
    for path in report_folder.iterdir():
        reports.append(path.read_text(errors="replace"))
        path.unlink()
    # A process that is killed as it looks for leaks leaves a mere remark.
    findings = [text for text in reports if "Sanitizer:" in text]
    if findings:
        pytest.fail("\n".join(findings), pytrace=False)
