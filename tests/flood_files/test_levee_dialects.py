"""One levee, as a GIS or a person saves it, holds the same water, or its file is refused."""

import random
import re

import numpy as np
import pytest
from osgeo import ogr, osr

from flood_files.test_weather_dialects import moved
from flood_scenarios import NORTH, UTM, WEST, read_raster, write_raster
from small_flood import Folder

ENDS = [(20, -30), (-30, -50), (-50, -100)]
SIZES = {"m": 1, "ft": 0.3048, "cm": 0.01}
SEA = '[[level]]\nedge = "west"\nlevel = 2\n[[levee]]\n'


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    write_raster(tmp_path / "dem.tif", np.ones((8, 12)))
    return folder


def stretch(ends, heights=("", ""), x=60):
    points = (f"{WEST + x} {NORTH + y} {z}" for y, z in zip(ends, heights))
    return f"LINESTRING ({','.join(points)})"


def save(folder, name, shapes=tuple(map(stretch, ENDS)), crs=f"EPSG:{UTM}", **fields):
    driver = {"gpkg": "GPKG", "shp": "ESRI Shapefile", "geojson": "GeoJSON", "csv": "CSV"}
    kind = name.split(".")[1]
    file = ogr.GetDriverByName(driver[kind]).CreateDataSource(str(folder.path / name))
    system = osr.SpatialReference()
    system.SetFromUserInput(crs)
    layer = file.CreateLayer("levee", system, options=["GEOMETRY=AS_WKT"] * (kind == "csv"))
    for field, values in fields.items():
        is_text = isinstance(values[0], str)
        layer.CreateField(ogr.FieldDefn(field, ogr.OFTString if is_text else ogr.OFTReal))
    for at, shape in enumerate(shapes):
        feature = ogr.Feature(layer.GetLayerDefn())
        feature.SetGeometry(ogr.CreateGeometryFromWkt(shape))
        for field, values in fields.items():
            feature.SetField(field, values[at])
        layer.CreateFeature(feature)
    return f'file = "{name}"\n'


def behind(folder, levee, **settings):
    result = folder.run(SEA + levee, **settings)
    assert result.status == 0, result.stderr
    return np.maximum(read_raster(folder.out / "final_depth.tif")[:, 6:], 0).mean()


def overtopped(folder):
    points = [[WEST + 60, NORTH + 20], [WEST + 60, NORTH - 100]]
    depth = behind(folder, f"points = {points}\ncrest = 1.8")
    assert 0.02 < depth < 0.7
    return pytest.approx(depth, rel=1e-3)


def remedy(folder, levee):
    return re.search(r"file = \{.*\}", folder.refusal(SEA + levee))[0] + "\n"


FIELDS = {"crest": "m", "TOP_ELEV": "m", "left_m": "m", "ELEVFT": "ft", "ELEV_FT88": "ft"}
FIELDS |= {"cota_pies": "ft", "HOOGTECM": "cm"}


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.parametrize("seed", range(2))
def test_a_field_is_read_in_its_unit(folder, field, seed):
    draw = random.Random(f"{field}{seed}")
    crests = [draw.choice([float, str])(1.8 / SIZES[FIELDS[field]])] * 3
    name = "levee." + draw.choice(["gpkg", "shp", "geojson", "csv"])
    notes = draw.choices(['18" piles', "earth, old", "see #a", ""], k=3)
    file, crest = save(folder, name, note=notes, **{field: crests}), f'crest = "{field}"'
    if FIELDS[field] != "m":
        file = remedy(folder, file + crest)
    assert behind(folder, file + crest) == overtopped(folder)


@pytest.mark.parametrize("says", [{"crs": f"EPSG:{UTM}+6360"}, {"units": ["feet"] * 3}])
def test_feet_elsewhere_in_a_layer_are_noticed(folder, says):
    file = save(folder, "levee.gpkg", crest=[1.8 / 0.3048] * 3, **says)
    file = remedy(folder, file + 'crest = "crest"')
    assert behind(folder, file + 'crest = "crest"') == overtopped(folder)
    assert behind(folder, file + f"crest = {1.8 / 0.3048}") == overtopped(folder)


def test_heights_beside_a_terrain_in_feet_need_their_unit(folder):
    file = save(folder, "levee.gpkg", [stretch((20, -100), (6, 6))])
    terrain = '{ file = "dem.tif", unit = "ft" }'
    assert 'unit = "ft"' in folder.refusal(SEA + file, terrain=terrain)


@pytest.mark.parametrize("crests", [[3, 0, 3], [3, -9.99, 3], [3, 99.9, 3], [3, 0, 0.2]])
def test_a_mark_is_no_crest(folder, crests):
    file = save(folder, "levee.shp", crest=crests)
    assert "feature 1: the crest of" in folder.refusal(SEA + file + 'crest = "crest"')
    file = save(folder, "levee.gpkg", [stretch((20, -40, -100), crests)])
    assert "its point 2 looks like a mark" in folder.refusal(SEA + file)


def test_a_crest_of_0_may_stand_on_low_ground(folder):
    write_raster(folder.path / "dem.tif", np.full((8, 12), -2))
    assert behind(folder, save(folder, "levee.shp", crest=[0.2, 0, -0.1]) + 'crest = "crest"') > 0


def typed(folder, labels, *rows):
    lines = [f'"{stretch(ends)}",{row}\n' for ends, row in zip(ENDS, rows)]
    (folder.path / "levee.csv").write_text(f"WKT,{labels}\n" + "".join(lines))
    return 'file = "levee.csv"\ncrest = "crest"'


@pytest.mark.parametrize("note", ["earth", '12" piles', "#4, or so"])
def test_a_typed_note_drops_no_stretch(folder, note):
    assert behind(folder, typed(folder, "crest,note", f"3,{note}", '3,18" piles', "3,earth")) == 0


def test_a_quote_that_would_swallow_a_stretch_is_refused(folder):
    levee = typed(folder, "crest,note", '3,"old', '3,18" piles', "3,earth")
    assert "levee.csv:2: a quote in this row does not close" in folder.refusal(SEA + levee)


def test_a_table_with_no_rows_is_refused(folder):
    assert "runs between no two cells" in folder.refusal(SEA + typed(folder, "crest"))


def test_a_comma_changes_no_crest(folder):
    assert "levee.csv:3: " in folder.refusal(SEA + typed(folder, "crest", "3", "2,9", "3"))
    save(folder, "levee.gpkg", crest=["3000", "3,000", "3000"])
    levee = 'file = { file = "levee.gpkg", unit = "mm" }\ncrest = "crest"'
    assert "could be thousands" in folder.refusal(SEA + levee)


def test_a_shapefile_s_parts_must_agree(folder):
    file = save(folder, "levee.shp", crest=[3] * 3)
    save(folder, "older.shp", [stretch(ends) for ends in ENDS[:2]], crest=[3] * 2)
    (folder.path / "older.dbf").replace(folder.path / "levee.dbf")
    assert "3 shapes, but its .dbf has 2 rows" in folder.refusal(SEA + file + "crest = 3")


def test_stretches_that_miss_by_a_hair_hold(folder):
    shapes = [stretch((20, -34.999)), stretch((-35.001, -100))]
    assert behind(folder, save(folder, "levee.gpkg", shapes) + "crest = 3") == 0


def save_kml(folder, mode):
    degrees = moved([WEST + 60] * 2, [NORTH + 15, NORTH - 85], f"EPSG:{UTM}", "EPSG:4326")
    points = " ".join(f"{x},{y},3" for x, y in zip(*degrees))
    (folder.path / "levee.kml").write_text(
        '<kml xmlns="http://www.opengis.net/kml/2.2"><Document><Placemark><LineString>'
        f"<altitudeMode>{mode}</altitudeMode><coordinates>{points}</coordinates>"
        "</LineString></Placemark></Document></kml>"
    )
    return 'file = "levee.kml"'


def test_heights_above_the_ground_are_no_levels(folder):
    assert "count from the ground" in folder.refusal(SEA + save_kml(folder, "relativeToGround"))


@pytest.mark.parametrize(
    "theirs, ours, datum",
    [("", "", "the ellipsoid"), ("+5710", "+5709", "Ostend"), ("+5709", "+5709", None)],
)
def test_heights_on_another_datum_are_no_levels(folder, theirs, ours, datum):
    crs = osr.SpatialReference()
    crs.SetFromUserInput(f"EPSG:{UTM}{theirs}")
    if not theirs:
        crs.PromoteTo3D()
    shapes = [stretch((20, -100), (1.8, 1.8))]
    file = save(folder, "levee.gpkg", shapes, crs.ExportToWkt(["FORMAT=WKT2"]))
    terrain = f'{{ file = "dem.tif", crs = "EPSG:{UTM}{ours}" }}'
    if datum:
        refusal = folder.refusal(SEA + file, terrain=terrain)
        assert f"count from {datum}," in refusal
        file = re.search(r"file = \{.*\}", refusal)[0].replace("CODE", str(UTM))
    assert behind(folder, file, terrain=terrain) == overtopped(folder)


def test_a_levee_keeps_its_place_on_a_map_in_kilometres(folder):
    place = (WEST / 1000, 0.01, 0, NORTH / 1000, 0, -0.01)
    write_raster(folder.path / "dem.tif", np.ones((8, 12)), place, epsg=None)
    crs = "+proj=utm +zone=31 +datum=WGS84 +units=km"
    file = save(folder, "levee.gpkg", [stretch((20, -100), x=40)])
    behind(folder, file + "crest = 3", terrain=f'{{ file = "dem.tif", crs = "{crs}" }}')
    assert (read_raster(folder.out / "final_depth.tif") > 0).sum() == 4 * 8


def test_far_points_leave_a_levee_as_it_is(folder):
    points = [[WEST + 60, NORTH + 9e8 * (-1) ** count] for count in range(400)]
    assert behind(folder, f"points = {points[:2]}\ncrest = [0.8, 2.8]") == overtopped(folder)
    assert behind(folder, f"points = {points}\ncrest = 3") == 0
