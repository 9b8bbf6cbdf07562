#include "input/mosaic.hpp"

#include <cpl_minixml.h>

#include <cmath>
#include <filesystem>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr Window kAll{0, 0, 2'000'000'000, 2'000'000'000};

// As plain floats they take all the room that a job has for copies of its inputs.
constexpr Index kMostCopiedCells = 1 << 22;

void require_heights(GDALDataset& tile, const Heights& heights, const RasterFile& file) {
  const OGRSpatialReference* crs = tile.GetSpatialRef();
  RasterFile unstated = file;
  unstated.path = tile.GetDescription();
  // A stated unit can stand in for one that is unknown, but cannot mend a mix of two.
  if (unit_size(tile.GetRasterBand(1)->GetUnitType(), kHeights)) unstated.unit.reset();
  const Heights own = heights_of(tile, crs != nullptr ? *crs : OGRSpatialReference(), unstated);
  if ((own.unit && !same_size(*own.unit, heights.unit.value_or(1))) ||
      (own.downwards && !heights.downwards)) {
    refuse(file.path,
           "it is read with {}, but its tile {} has {}. If all tiles have, state that: {}. If "
           "not, convert those that differ.",
           heights.statement(), unstated.path, own.statement(), file.stating(own.statement()));
  }
}

bool has_only(const CPLXMLNode& node, std::initializer_list<std::string_view> names) {
  for (const CPLXMLNode* child = node.psChild; child != nullptr; child = child->psNext) {
    if (std::ranges::count(names, child->pszValue) == 0) return false;
  }
  return true;
}

bool is_plain_source(const CPLXMLNode& source) {
  const bool is_complex = source.pszValue == std::string_view("ComplexSource");
  return CPLGetXMLValue(&source, "SourceBand", "1") == std::string_view("1") &&
         has_only(source, {"SourceFilename", "SourceBand", "SourceProperties", "SrcRect", "DstRect",
                           is_complex ? "NODATA" : ""});
}

bool is_plain_band(const CPLXMLNode& band) {
  return has_only(band, {"dataType", "band", "blockXSize", "blockYSize", "Description", "Metadata",
                         "Histograms", "NoDataValue", "ColorInterp", "UnitType", "Scale", "Offset",
                         "SimpleSource", "ComplexSource"});
}

}  // namespace

Mosaic::Mosaic(GDALDataset& dataset)
    : scale_(dataset.GetRasterBand(1)->GetScale()), has_signed_bytes_(has_signed_bytes(dataset)) {
  const auto folder = folder_of_vrt(dataset.GetDescription());
  char** description = dataset.GetMetadata("xml:VRT");
  is_virtual_ = description != nullptr || dataset.GetDriverName() == std::string_view("GTI");
  if (description == nullptr) return;
  is_large_ = Index{dataset.GetRasterXSize()} * dataset.GetRasterYSize() > kMostCopiedCells;
  const CPLXMLTreeCloser root(CPLParseXMLString(description[0]));
  const CPLXMLNode& band = *CPLGetXMLNode(root.get(), "VRTRasterBand");
  is_plain_ = is_plain_band(band);
  if (CPLGetXMLNode(&band, "subClass") != nullptr) resampled_.push_back(kAll);
  for (const CPLXMLNode* source = band.psChild; source != nullptr; source = source->psNext) {
    if (source->eType != CXT_Element || !std::string_view(source->pszValue).ends_with("Source"))
      continue;
    const auto text = [&](const char* key, const char* otherwise = "") {
      return std::string(CPLGetXMLValue(source, key, otherwise));
    };
    bool is_aligned = true;
    const auto rectangle = [&](const std::string& name) {
      const auto number = [&](const char* key, const char* otherwise) {
        const double value = CPLAtof(text((name + key).c_str(), otherwise).c_str());
        is_aligned = is_aligned && value == std::round(value);
        return value;
      };
      const double top = number(".yOff", "0");
      const double left = number(".xOff", "0");
      return Window{std::llround(top), std::llround(left),
                    std::llround(top + number(".ySize", "2e9")),
                    std::llround(left + number(".xSize", "2e9"))};
    };
    const bool relative = text("SourceFilename.relativeToVRT") == "1";
    tiles_.push_back({(relative ? folder : "") / text("SourceFilename"), rectangle("DstRect"),
                      rectangle("SrcRect"),
                      text("ScaleRatio", "1") != "1" || !text("LUT").empty()});
    Tile& tile = tiles_.back();
    if (!text("NODATA").empty()) tile.nodata = CPLAtof(text("NODATA").c_str());
    is_aligned = is_aligned && tile.cells.rows() == tile.source.rows() &&
                 tile.cells.columns() == tile.source.columns();
    is_plain_ = is_plain_ && is_aligned && is_plain_source(*source);
    if (!is_aligned || CPLGetXMLNode(source, "Kernel") != nullptr ||
        lower_case(tile.path).ends_with(".vrt"))
      resampled_.push_back(tile.cells.grown(1));
  }
  if (!tiles_.empty()) return;
  if (const CPLXMLNode* source = CPLGetXMLNode(root.get(), "GDALWarpOptions.SourceDataset")) {
    const bool relative = CPLGetXMLValue(source, "relativeToVRT", "") == std::string("1");
    tiles_.push_back({.path = (relative ? folder : "") / CPLGetXMLValue(source, "", ""),
                      .cells = kAll,
                      .is_warped = true});
  }
}

bool Mosaic::resamples(const Window& cells) const {
  return std::ranges::any_of(resampled_, [&](const Window& one) { return !(one & cells).empty(); });
}

void Mosaic::require(const Heights* heights, const Window& window, const RasterFile& file) {
  for (Tile& tile : tiles_) {
    const Window part = tile.cells & window;
    if (part.empty()) continue;
    const Heights* own_heights = tile.is_rescaled ? nullptr : heights;
    if (!tile.inner) {
      // Reading the mosaic reports a tile that is missing.
      const GDALDatasetUniquePtr dataset(GDALDataset::Open(tile.path.c_str(), GDAL_OF_RASTER));
      if (!dataset || dataset->GetRasterCount() == 0) continue;
      declare_files_of(*dataset, is_large_ ? 0 : kMostFilesAtOnce);
      refuse_if_incomplete(*dataset);
      if (has_signed_bytes(*dataset) && !has_signed_bytes_) {
        refuse(file.path,
               "its tile {} has signed bytes, which it would read without their sign. Save the "
               "tiles as Int16.",
               tile.path);
      }
      if (own_heights != nullptr && dataset->GetRasterBand(1)->GetScale() == scale_) {
        require_heights(*dataset, *heights, file);
      }
      tile.inner = std::make_unique<Mosaic>(*dataset);
      tile.inner->is_large_ |= is_large_;
    }
    if (tile.is_warped) {
      tile.inner->require(own_heights, kAll, file);
      continue;
    }
    const auto row = [&](Index at) {
      return tile.source.top + (at - tile.cells.top) * tile.source.rows() / tile.cells.rows();
    };
    const auto column = [&](Index at) {
      return tile.source.left +
             (at - tile.cells.left) * tile.source.columns() / tile.cells.columns();
    };
    tile.inner->require(own_heights,
                        {row(part.top), column(part.left), row(part.bottom), column(part.right)},
                        file);
  }
}

}  // namespace flood
