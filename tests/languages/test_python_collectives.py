"""Rows, scans, places, fetches, ghosts, periodic halos and runs of messages, from Python."""


def test_rows_scans_places_and_runs(run_script):
    result = run_script(
        """
        sums, most = job.list("sums", np.float64), job.list("most", np.int32)
        before, place = job.state("before", np.int32), job.state("place", np.int64)
        mail = job.mailbox("mail", np.int16)
        for step in job.once():
            step.sum_each(sums, [[1e100, 1, -1e100, 2][job.rank], job.rank])
            step.max_each(most, [job.rank, -job.rank])
            step.sum_before(before, [job.rank, 10])
            step.arg_max(place, [0.5, job.rank % 3], first=2 * job.rank)
            step.send(mail, 0, np.arange(job.rank))
        assert job.get(sums).tolist() == [3, 6] and job.get(most).tolist() == [3, 0]
        runs = {sender: run.tolist() for sender, run in job.receive_runs(mail).items()}
        job.print(job.get(before), job.get(place), runs)
        """
    )
    expected = ["0 5 {1: [0], 2: [0, 1], 3: [0, 1, 2]}", "10 5 {}", "21 5 {}", "33 5 {}"]
    assert result.stdout.splitlines() == expected, result.stderr


def test_a_closed_array_gives_fetches_ghosts_and_a_periodic_halo(run_script):
    result = run_script(
        """
        grid = job.array("grid", (6, 8), np.int32, 1, polder.Access.CLOSED, periodic=[False, True])
        expected = np.arange(48).reshape(6, 8)
        ghosts = job.ghosts("ghosts", grid, [[5, job.rank], [0, 7]])
        found = job.list("found", np.int32)
        for step in job.once():
            step.overwrite(grid)[...] = expected[job.tile(grid)]
            step.fetch(found, grid, expected > 45)
        assert job.get(found).tolist() == [46, 47]
        assert job.get(ghosts).tolist() == [40 + job.rank, 7]
        padded = np.pad(np.pad(expected, [(0, 0), (1, 1)], "wrap"), [(1, 1), (0, 0)])
        for step in job.once():
            rows, columns = job.tile(grid)
            around = padded[rows.start : rows.stop + 2, columns.start : columns.stop + 2]
            job.print(np.array_equal(step.read(grid), around))
        """
    )
    assert result.stdout == "True\n" * 4, result.stderr
