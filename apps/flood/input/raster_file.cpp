#include "input/raster_file.hpp"

#include <filesystem>
#include <polder/input.hpp>
#include <polder/local_path.hpp>
#include <regex>

#include "input/labelled_array.hpp"
#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

StoredBand open_image(const RasterFile& file) {
  StoredBand band{.wide = WideVrt::read(file.path)};
  band.dataset = band.wide ? band.wide->open({}) : open_dataset(file).dataset;
  if (!file.variable.empty()) refuse(file.path, "only netCDF and Zarr have variables");

  const int bands = band.dataset->GetRasterCount();
  if (bands == 0) {
    refuse(file.path,
           "it holds several rasters. List them with gdalinfo, and extract one with "
           "gdal_translate.");
  }
  const bool has_alpha =
      bands == 2 && band.dataset->GetRasterBand(2)->GetColorInterpretation() == GCI_AlphaBand;
  if (bands > 1 && !has_alpha) {
    refuse(file.path,
           "it has {} bands. If it is no picture, extract one, as with: gdal_translate -b 1",
           bands);
  }
  // GDAL has already moved the origin of a centre-registered file to the corner.
  if (band.dataset->GetGeoTransform(band.transform.data()) != CE_None) {
    refuse(file.path,
           "it has no position or cell size. If its first row is the northernmost, set them with: "
           "gdal_translate -a_ullr WEST NORTH EAST SOUTH");
  }
  refuse_if_incomplete(*band.dataset);
  if (const OGRSpatialReference* crs = band.dataset->GetSpatialRef()) band.crs = *crs;
  if (!file.crs.empty()) band.crs = parse_crs(file.crs, file.path);
  return band;
}

// GDAL takes a short ENVI file for a sparse one.
void refuse_short_envi(GDALDataset& dataset) {
  GDALDataset::RawBinaryLayout layout;
  VSIStatBufL file{};
  if (!dataset.GetRawBinaryLayout(layout) || VSIStatL(layout.osRawFilename.c_str(), &file) != 0)
    return;
  const GIntBig size = static_cast<GIntBig>(layout.nImageOffset) +
                       layout.nLineOffset * (dataset.GetRasterYSize() - 1) +
                       layout.nPixelOffset * (dataset.GetRasterXSize() - 1) +
                       GDALGetDataTypeSizeBytes(layout.eDataType);
  if (file.st_size >= size) return;
  refuse(dataset.GetDescription(), "it has only {} of its {} bytes. Copy it again.", file.st_size,
         size);
}

// GDAL gives missing points NODATA only in some files.
void refuse_sparse_xyz(GDALDataset& dataset) {
  int has_nodata = 0;
  dataset.GetRasterBand(1)->GetNoDataValue(&has_nodata);
  const std::string path = dataset.GetDescription();
  if (has_nodata != 0 || path.ends_with(".gz")) return;
  Index missing = Index{dataset.GetRasterXSize()} * dataset.GetRasterYSize();
  for (LineReader reader(path); const auto line = reader.next();) {
    const auto words = split(*line, " \t,;");
    if (!words.empty() && parse_number(words[0])) --missing;
  }
  if (missing <= 0) return;
  refuse(
      path,
      "{} points of its grid are missing, and would lie at 0 m. Make a raster with NODATA of it, "
      "as with gdal_grid, or add those points with the height -9999 and state nodata = -9999.",
      missing);
}

// Unless GDAL knows all three labels, it takes the first three columns. The label of the values
// becomes the band's description, so that a unit or "depth" in it counts.
void read_xyz_labels(GDALDataset& dataset) {
  const std::string path = dataset.GetDescription();
  if (path.ends_with(".gz")) return;
  const std::string header = lower_case(LineReader(path).next().value_or("").substr(0, 1000));
  const bool has_marks = header.find_first_of(",;\t") != std::string::npos;
  const auto words = split(header, has_marks ? ",;\t\"" : " \"");
  if (words.size() < 3 || parse_number(trimmed(words[0], " "))) return;
  const auto find = [&](const char* pattern) {
    const std::regex label(fmt::format(" *({}) *", pattern));
    const auto fits = [&](std::string_view word) {
      return std::regex_match(std::string(word), label);
    };
    return static_cast<std::size_t>(std::ranges::find_if(words, fits) - words.begin());
  };
  const std::size_t x = find("(x|lon.*|east.*)( .*)?");
  const std::size_t y = find("(y|lat.*|north.*)( .*)?");
  std::size_t z = find("(z|alt.*|height)( .*)?");
  if (std::max({x, y, z}) == words.size()) {
    const std::size_t height = find(R"(.*(elev|height|level|depth).*|[zh]([_ ].*)?)");
    const std::size_t value = find(R"((val(ue)?|dem|d[st]m|bed|ground|grid_code|band_?1)\b.*)");
    const bool is_third = words.size() == 3 || (height < words.size() ? height : value) == 2;
    if (!is_third || (x > 0 && x < words.size()) || (y != 1 && y < words.size())) {
      refuse(path,
             "its columns are \"{:.100}\". Label those of east, north and the values x, y and z.",
             header);
    }
    z = 2;
  }
  const std::string label = has_marks || z + 1 == words.size()
                                ? std::string(words[z])
                                : fmt::format("{} {}", words[z], words[z + 1]);
  // The band's own method would write a file beside the list.
  dataset.GetRasterBand(1)->GDALMajorObject::SetDescription(label.c_str());
}

}  // namespace

// The job copies those that are small, and a finished one runs again if any has changed.
void declare_files_of(GDALDataset& dataset, int most_copied) {
  using enum polder::InputInParts::Copy;
  const CPLStringList all(dataset.GetFileList());
  for (int index = 0; index < (all.size() <= kMostFilesAtOnce ? all.size() : 1); ++index) {
    // Merely looking at a raster in QGIS adds statistics and overviews beside it.
    const std::string file = all[index];
    if (file.ends_with(".aux.xml") || file.ends_with(".ovr")) continue;
    // GDAL itself reads a virtual raster's source such as /vsizip/tiles.zip/a.tif.
    if (polder::refusal_of_address(file).empty())
      polder::InputInParts{file, index < most_copied ? kIfSmall : kNever};
  }
}

bool has_signed_bytes(GDALDataset& dataset) {
  const char* type = dataset.GetRasterBand(1)->GetMetadataItem("PIXELTYPE", "IMAGE_STRUCTURE");
  return type != nullptr && std::string_view(type) == "SIGNEDBYTE";
}

void refuse_if_incomplete(GDALDataset& dataset) {
  const std::string driver = dataset.GetDriverName();
  if (driver == "ENVI") refuse_short_envi(dataset);
  if (driver != "XYZ") return;
  read_xyz_labels(dataset);
  refuse_sparse_xyz(dataset);
}

std::string RasterFile::stating(std::string_view statement) const {
  std::string line = fmt::format("{} = {{ file = {:?}, ", key, as_written);
  for (const auto& [name, value] : statements) {
    if (name == "file" ||
        fmt::format(" {}", statement).find(" " + name + " =") != std::string::npos)
      continue;
    line += fmt::format("{} = {}, ", name, value);
  }
  return fmt::format("{}{} }}", line, statement);
}

StoredBand open_band(const RasterFile& file) {
  start_gdal();
  if (std::error_code error; std::filesystem::is_empty(file.path, error))
    refuse(file.path, "it is empty");
  return holds_labelled_arrays(file.path) ? LabelledArray(file).band() : open_image(file);
}

StoredBand open_dataset(const RasterFile& file) {
  const GdalErrors errors;
  StoredBand band;
  band.dataset.reset(GDALDataset::Open(file.path.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR));
  if (!band.dataset) refuse(file.path, "cannot read this as a raster: {}", errors.first());
  return band;
}

OGRSpatialReference parse_crs(const std::string& text, std::string_view place) {
  OGRSpatialReference crs;
  // Or GDAL would take the text for the name of a file or a URL.
  if (crs.SetFromUserInput(text.c_str(),
                           OGRSpatialReference::SET_FROM_USER_INPUT_LIMITATIONS_get()) !=
      OGRERR_NONE) {
    refuse(place, R"("{:.60}" is no known coordinate system. State one as crs = "EPSG:27700".)",
           text);
  }
  return crs;
}

}  // namespace flood
