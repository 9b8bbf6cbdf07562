"""Python's values mean what they mean in NumPy, or are refused by name."""

import pytest


def test_a_boolean_mask_picks_its_true_cells(run_script):
    result = run_script(
        """
        line = job.array("line", polder.Layout(np.s_[-2:6,]), np.int64)
        pairs = job.array("pairs", (4, 2), np.int64)
        late, diagonal = np.arange(8) >= 5, np.eye(4, 2, dtype=bool)
        for step in job.once():
            if job.rank == 0:
                step.add(line, late, [1, 2, 3])
                step.put(pairs, diagonal, 7)
                step.max_at(line, [False] * 8, 9)
        if job.rank == 0:
            job.print(*job.get(line, line.bounds), *job.get(line, late))
            job.print(*job.get(pairs, pairs.bounds).ravel(), *job.get(pairs, diagonal))
        """
    )
    assert result.stdout == "0 0 0 0 0 1 2 3 1 2 3\n7 0 0 7 0 0 0 0 7 7\n", result.stderr


def test_reductions_leave_out_masked_cells(run_script):
    result = run_script(
        """
        total, least = job.state("total", np.float64), job.state("least", np.float64)
        nested = job.state("nested", np.float64)
        rain = np.ma.masked_equal([1.0, 2.0, -9999.0] if job.rank else [-9999.0], -9999.0)
        for step in job.once():
            step.sum(total, rain)
            step.sum(nested, [rain[:1], (rain[1:],)])
            step.min(least, rain)
        if job.rank == 0:
            job.print(job.get(total), job.get(nested), job.get(least))
        """
    )
    assert result.stdout == "9.0 9.0 1.0\n", result.stderr


def test_records_go_by_the_names_of_their_fields(run_script):
    result = run_script(
        """
        points = job.list("points", np.dtype([("id", "i4"), ("x", "f8"), ("v", "f8", 2)]))
        for step in job.once():
            step.append(points, np.array([(2.5, 1, 3)], [("x", "f4"), ("id", "i8"), ("v", "i8")]))
            step.append(points, [(2, 4, (5, 6)), step.get(points)[0]])
            step.append(points, (3, 7.5, np.ones(2)))
        if job.rank == 0:
            job.print(*((n, x, v.tolist()) for n, x, v in job.get(points).tolist()))
        """
    )
    expected = (
        "(1, 2.5, [3.0, 3.0]) (2, 4.0, [5.0, 6.0]) (1, 2.5, [3.0, 3.0]) (3, 7.5, [1.0, 1.0])\n"
    )
    assert result.stdout == expected, result.stderr


@pytest.mark.parametrize(
    "keep",
    ["kept = [record]", "kept[0] = record", "kept = (view[1:][0],)", "kept[0] = view[1:][0]"],
)
def test_a_record_from_a_view_keeps_its_value(run_script, keep):
    result = run_script(
        f"""
        cells = job.array("cells", 16, np.dtype([("id", "i8")]))
        def main():
            kept = [None]
            for step in job.once():
                view = step.update(cells)
                view["id"] = 1
                record = view[0]
                {keep}
                step.put(cells, job.tile(cells), (3,))
            for step in job.once():
                step.update(cells)["id"] = 2
            job.print(record["id"], kept[0]["id"])
        main()
        """
    )
    assert set(result.stdout.splitlines()) == {"1 1"}, result.stderr


REFUSED = {
    "step.put(cells, np.s_[:2], gappy)": "masked cells",
    "step.add(cells, gappy, 1)": "masked cells",
    "step.set(some, gappy)": "masked cells",
    "step.observe(lambda: gappy)": "masked cells",
    "step.add(cells, np.ones(3, bool), 1)": "a boolean mask of array 'cells' has its shape",
    "job.owner(cells, True)": "a boolean mask",
    "step.max(one, np.array([1, 2**32]))": "4294967296 does not fit int32",
    "step.put(cells, np.s_[1:-1], 1)": "do not count from the back: write 7",
    "step.set(some, [gappy, gappy])": "masked cells",
    "step.set(pairs, [(2**33, 1.0)])": "8589934592 does not fit int32",
    "step.set(pairs, [(1.7, 1.0)])": "expected integers",
    "step.set(pairs, [1, 2])": "a record is a tuple",
    "step.set(pairs, np.zeros(1, [('x', 'i4'), ('y', 'f4')]))": "with the fields ('id', 'x')",
    "step.set(pairs, [(1, 1e300)])": "does not fit float32",
    "step.set(names, [b'abcde'])": "too long",
    "step.set(flags, [0.5])": "True or False",
    "step.set(real, 1j)": "expected real numbers",
}


@pytest.mark.parametrize("call", REFUSED)
def test_a_value_that_would_lose_its_meaning_is_refused(run_script, call):
    result = run_script(
        f"""
        cells, some = job.array("cells", 8, np.int64), job.list("some", np.int64)
        one, real = job.state("one", np.int32), job.state("real", np.float64)
        pairs = job.list("pairs", np.dtype([("id", "i4"), ("x", "f4")]))
        names, flags = job.list("names", np.dtype("S4")), job.list("flags", np.bool_)
        gappy = np.ma.masked_equal([1, -9999], -9999)
        for step in job.once():
            {call}
        """
    )
    assert result.status == 1 and REFUSED[call] in result.stderr


WRAPPERS = {
    "view": "view",
    "slice": "view[1:]",
    "masked array": "np.ma.masked_less(view, 0, copy=False)",
    "memoryview": "memoryview(view)",
    "sliding window": "np.lib.stride_tricks.sliding_window_view(view, 1)",
    "window of a slice": "np.lib.stride_tricks.sliding_window_view(view[1:], 1)",
}


@pytest.mark.parametrize("kind", WRAPPERS)
def test_every_use_of_an_expired_variable_raises(run_script, kind):
    result = run_script(
        f"""
        import io
        cells = job.array("cells", 16, np.int64)
        for step in job.supersteps(3):
            view = step.update(cells)
            stale = {WRAPPERS[kind]}
            assert len(stale) > 0
        uses = ["stale[1:]", "len(stale)", "list(stale)", "stale.tolist()", "stale.tobytes()",
                "stale.shape", "bool(stale)"]
        if not isinstance(stale, memoryview):
            uses += ["np.count_nonzero(stale)", "np.save(io.BytesIO(), stale)", "np.sum(stale)",
                     "np.array_equal(stale, [])", "stale == 0", "np.nonzero(stale)"]
        for use in uses:
            try:
                eval(use)
            except (TypeError, ValueError):
                continue
            job.fail(use + " passed")
        """
    )
    assert result.status == 0, result.stderr


@pytest.mark.parametrize("collect", ["pass", "gc.collect()"])
@pytest.mark.parametrize("kind", ["masked array", "memoryview", "sliding window"])
def test_a_wrapper_that_is_kept_ends_the_job(run_script, kind, collect):
    result = run_script(
        f"""
        import gc
        cells, kept = job.array("cells", 16, np.int64), []
        for step in job.supersteps(9):
            view = step.read(cells)
            if step.number == 5:
                kept.append({WRAPPERS[kind]})
                {collect}
        """
    )
    assert result.status == 1 and "outlived the last superstep" in result.stderr
