"""Zarr input and output, against zarr-python, xarray and GDAL."""

import numcodecs
import numpy as np
import pytest
import xarray
import zarr
from osgeo import gdal

VALUES = np.arange(5 * 37 * 23, dtype=np.float32).reshape(5, 37, 23)


def test_others_open_what_uneven_tiles_wrote(run_script, tmp_path):
    store = tmp_path / "out.zarr"
    result = run_script(
        f"""
        values = np.arange(5 * 37 * 23).reshape(5, 37, 23)
        layout = polder.Layout(np.s_[:37, :23], [[1, 20], [9]])
        for name, extents, cells, names in [
            ("cube", values.shape, values.astype(np.float32), ["z", "y", "x"]),
            ("plane", layout, values[1].astype(np.int16), ["y", "x"]),
            ("few", 2, values[0, 0, 3:5].astype(np.uint8), ["two"]),
        ]:
            array = job.array(name, extents, cells.dtype, halo=1, access=polder.Access.CLOSED)
            for step in job.once():
                step.update(array)[...] = cells[job.tile(array)]
            polder.zarr.Output(job, array, "{store}", names).write()
        own = job.pod_array("own", 5, np.int64)
        for step in job.once():
            step.update(own)[...] = job.pod.index + 1
        polder.zarr.Output(job, own, "{store}", ["z"]).write()
        """,
        shape="2x3",
    )
    assert result.status == 0, result.stderr
    data = xarray.open_zarr(store, consolidated=False, chunks=None)
    assert data["cube"].dims == ("z", "y", "x") and np.array_equal(data["cube"], VALUES)
    assert data["few"].values.tolist() == [3, 4]
    assert data["own_pod1"].values.tolist() == [2] * 5
    assert np.array_equal(gdal.Open(f'ZARR:"{store}":/plane').ReadAsArray(), VALUES[1])
    assert not [*store.glob("*/.piece*"), *store.glob("*/.draft*")]


def test_a_shorter_run_leaves_no_old_frames(run_script, tmp_path):
    for frames in 3, 2:
        result = run_script(
            f"""
            cells = job.array("cells", 7, np.int64)
            output = polder.zarr.Output(job, cells, "{tmp_path / 'out'}", ["time", "x"])
            for step in job.supersteps({frames}):
                step.put(cells, np.s_[:], {frames} + step.number)
                output.write()
            """
        )
        assert result.status == 0, result.stderr
    assert zarr.open(tmp_path / "out")["cells"][...].tolist() == [[2] * 7, [3] * 7]


def reader(path, options="", shape=(37, 23), dtype="float32"):
    return f"""
        cells = job.array("cells", {shape}, np.{dtype})
        polder.zarr.read(job, cells, "{path}", {options})
        if job.rank == 0:
            np.save("{path}.npy", job.get(cells, cells.bounds))
    """


@pytest.mark.parametrize(
    "how",
    [
        {},
        {"compressor": None, "dimension_separator": "/"},
        {"compressor": numcodecs.Zlib()},
        {"compressor": numcodecs.GZip()},
        {"compressor": numcodecs.Zstd()},
    ],
)
def test_reads_a_frame_that_zarr_python_wrote(run_script, tmp_path, how):
    zarr.save_array(str(tmp_path / "in"), VALUES, chunks=(2, 10, 7), **how)
    result = run_script(reader(tmp_path / "in", "frame=3"))
    assert result.status == 0, result.stderr
    assert np.array_equal(np.load(tmp_path / "in.npy"), VALUES[3])


def test_a_missing_chunk_passes_only_on_request(run_script, tmp_path):
    path = tmp_path / "in"
    zarr.save_array(str(path), VALUES, chunks=(2, 10, 7), fill_value=np.nan)
    (path / "1.2.3").unlink()
    result = run_script(reader(path, shape=VALUES.shape))
    assert result.status == 1 and "chunk 1.2.3 is missing" in result.stderr
    assert run_script(reader(path, "fill_missing=True", VALUES.shape)).status == 0
    np.testing.assert_array_equal(np.load(tmp_path / "in.npy"), zarr.load(str(path)))


HEIGHTS = np.where(VALUES[0] % 7 == 3, np.nan, VALUES[0] / 4 + 100)


@pytest.mark.parametrize(
    "encoding",
    [
        {"scale_factor": 0.25, "add_offset": 100.0, "dtype": "float32"},
        {"scale_factor": 0.25, "add_offset": 200.0, "dtype": "int16", "_FillValue": -32768},
        {"scale_factor": 0.25, "dtype": "uint16", "_FillValue": 0},
        {"_FillValue": -9999.9},
        {"missing_value": 1e20},
    ],
)
def test_floats_get_what_xarray_shows(run_script, tmp_path, encoding):
    data = xarray.Dataset({"height": (("y", "x"), HEIGHTS, {"valid_max": np.inf})})
    data.to_zarr(tmp_path / "in", encoding={"height": {**encoding, "chunks": (10, 7)}})
    result = run_script(reader(tmp_path / "in/height"))
    assert result.status == 0, result.stderr
    np.testing.assert_array_equal(np.load(tmp_path / "in/height.npy"), HEIGHTS)


def test_a_scale_of_one_makes_a_fill_value_of_zero_a_mark(run_script, tmp_path):
    data = xarray.Dataset({"cover": ("x", [1, np.nan, 3])})
    encoding = {"scale_factor": 1.0, "dtype": "uint8", "_FillValue": 0}
    data.to_zarr(tmp_path / "in", encoding={"cover": encoding})
    result = run_script(reader(tmp_path / "in/cover", shape=3, dtype="float32"))
    assert result.status == 0, result.stderr
    np.testing.assert_array_equal(np.load(tmp_path / "in/cover.npy"), [1, np.nan, 3])


@pytest.mark.parametrize(
    "stored, dtype, mark, attributes",
    [
        ("float16", "float16", -999, {}),
        ("float16", "float16", -9999.9, {}),
        ("float16", "float16", 1e-6, {}),
        ("float16", "float16", 0, {}),
        ("float32", "float32", -np.inf, {"note": '", NaN, ' + " " * 200_000}),
        ("int16", "float32", -999, {"scale_factor": 1.0, "add_offset": 0.0}),
    ],
)
def test_a_mark_for_missing_values_becomes_nan(
    run_script, tmp_path, stored, dtype, mark, attributes
):
    array = zarr.array(np.array([1, mark, 3], stored), store=str(tmp_path / "in"))
    array.attrs.update(attributes, missing_value=mark)
    result = run_script(reader(tmp_path / "in", shape=3, dtype=dtype))
    assert result.status == 0, result.stderr
    np.testing.assert_array_equal(np.load(tmp_path / "in.npy"), [1, np.nan, 3])


def test_integers_get_packed_values_only_on_request(run_script, tmp_path):
    path, stored = tmp_path / "in", VALUES[0].astype(np.int8)
    zarr.array(stored, store=str(path)).attrs["_Unsigned"] = "true"
    result = run_script(reader(path, dtype="int8"))
    assert result.status == 1 and "or set as_stored" in result.stderr
    assert run_script(reader(path, "as_stored=True", dtype="int8")).status == 0
    assert np.array_equal(np.load(tmp_path / "in.npy"), stored)
    assert run_script(reader(path)).status == 0
    assert np.array_equal(np.load(tmp_path / "in.npy"), stored.view(np.uint8))


@pytest.mark.parametrize(
    "arguments, message",
    [
        ({"options": "frame=5"}, "it has no frame 5"),
        ({"options": "frame=0", "dtype": "float64"}, 'it holds "<f4"'),
        ({}, "it is 5 x 37 x 23, but array 'cells' is 37 x 23"),
        ({"options": "frame=4"}, "chunk 2.0.0 is damaged"),
    ],
)
def test_bad_input_is_named(run_script, tmp_path, arguments, message):
    zarr.save_array(str(tmp_path / "in"), VALUES, chunks=(2, 10, 7))
    chunk = tmp_path / "in" / "2.0.0"
    chunk.write_bytes(chunk.read_bytes()[:-9])
    result = run_script(reader(tmp_path / "in", **arguments))
    assert result.status == 1
    assert message in result.stderr
