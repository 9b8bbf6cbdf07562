"""A user's program that is built with a sanitizer runs behind the agent's preloaded library."""

import pytest

from local_cluster import program, run


@pytest.mark.parametrize("sanitizer", ["address", "thread"])
def test_a_sanitizer_may_have_a_log_path(start_job, tmp_path, sanitizer):
    source, tool = tmp_path / "tool.c", tmp_path / "tool"
    source.write_text("int main(void) { return 0; }")
    assert run("gcc", f"-fsanitize={sanitizer}", source, "-o", tool).status == 0
    options = f"log_path={tmp_path}/report"
    script = f"ASAN_OPTIONS=$ASAN_OPTIONS:{options} TSAN_OPTIONS={options} {tool} && exec $0 16 1"
    result = start_job(
        "--shape 1 --protect off", "sh", "-c", script, program("example-heat")
    ).finish()
    assert result.status == 0, result.stderr
