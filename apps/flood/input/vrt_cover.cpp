#include "input/vrt_cover.hpp"

#include <cpl_minixml.h>

#include <array>
#include <filesystem>
#include <utility>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr int kDeepestNesting = 30;

bool is(const CPLXMLNode* node, std::string_view name) {
  return node->eType == CXT_Element && node->pszValue == name;
}

void remove_child(CPLXMLNode* node, const char* name) {
  CPLXMLNode* child = CPLGetXMLNode(node, name);
  if (child != nullptr && CPLRemoveXMLChild(node, child) != 0) CPLDestroyXMLNode(child);
}

// Not by looking into each of a mosaic's GeoTIFFs, which would take long.
bool is_vrt(const std::string& name) {
  const std::array<const char*, 2> drivers{"VRT", nullptr};
  return !lower_case(name).ends_with(".tif") &&
         GDALIdentifyDriverEx(name.c_str(), GDAL_OF_RASTER, drivers.data(), nullptr) != nullptr;
}

// Such a source leaves a cell unset if none of its own has its centre there. A nested one may be
// asked for cells of any size.
bool may_leave_cells_unset(const CPLXMLNode* source, int depth) {
  const auto is_too_fine = [&](const std::string& size) {
    return 2 * CPLAtof(CPLGetXMLValue(source, ("DstRect." + size).c_str(), "1")) >
           CPLAtof(CPLGetXMLValue(source, ("SrcRect." + size).c_str(), "1"));
  };
  return is(source, "AveragedSource") &&
         (depth > 0 || is_too_fine("xSize") || is_too_fine("ySize"));
}

class Twin {
 public:
  explicit Twin(bool shows_gaps) : shows_gaps_(shows_gaps) {}

  // The text of the twin of a VRT. GDAL takes such a text wherever it takes a file's name.
  std::string of(GDALDataset& dataset, int depth = 0) {
    char** text = dataset.GetMetadata("xml:VRT");
    if (text == nullptr) return dataset.GetDescription();
    if (depth > kDeepestNesting) refuse(dataset.GetDescription(), "this VRT is made of itself");
    const CPLXMLTreeCloser tree(CPLParseXMLString(text[0]));
    rewrite(tree.get(), fs::absolute(dataset.GetDescription()).parent_path(), depth);
    const std::unique_ptr<char, decltype(&VSIFree)> twin(CPLSerializeXMLTree(tree.get()), VSIFree);
    return twin.get();
  }

  bool is_nested() const { return is_nested_; }
  bool is_mended() const { return is_mended_; }

 private:
  static void show_gaps(CPLXMLNode* node) {
    if (is(node, "VRTRasterBand") &&
        CPLGetXMLValue(node, "subClass", "") != std::string("VRTRawRasterBand")) {
      CPLSetXMLValue(node, "#dataType", "Float64");
      CPLSetXMLValue(node, "NoDataValue", "nan");
    } else if (is(node, "GDALWarpOptions")) {
      CPLSetXMLValue(node, "WorkingDataType", "Float64");
    } else if (is(node, "Option") && CPLGetXMLValue(node, "name", "") == std::string("INIT_DEST")) {
      CPLXMLNode* value = node->psChild->psNext;
      if (value != nullptr && CPLRemoveXMLChild(node, value) != 0) CPLDestroyXMLNode(value);
      CPLCreateXMLNode(node, CXT_Text, "nan");
    }
  }

  void rewrite(CPLXMLNode* node, const fs::path& folder, int depth) {
    if (shows_gaps_) show_gaps(node);
    for (const char* key : {"SourceFilename", "SourceDataset"}) {
      if (CPLGetXMLNode(node, key) != nullptr) redirect(node, key, folder, depth);
    }
    for (CPLXMLNode* child = node->psChild; child != nullptr; child = child->psNext) {
      if (child->eType == CXT_Element) rewrite(child, folder, depth);
    }
  }

  void redirect(CPLXMLNode* source, const std::string& key, const fs::path& folder, int depth) {
    if (may_leave_cells_unset(source, depth)) {
      CPLFree(std::exchange(source->pszValue, CPLStrdup("ComplexSource")));
      CPLSetXMLValue(source, "#resampling", "average");
      is_mended_ = true;
    }
    std::string name = CPLGetXMLValue(source, key.c_str(), "");
    if (CPLGetXMLValue(source, (key + ".relativeToVRT").c_str(), "") == std::string("1")) {
      // A subdataset has its file's name in quotes, as in NETCDF:"tile.nc":z.
      const std::size_t quote = name.find(":\"");
      name.insert(quote == std::string::npos ? 0 : quote + 2, (folder / "").string());
    }
    if (is_vrt(name)) {
      // Reading the raster itself reports a source that is missing.
      if (const GDALDatasetUniquePtr inner{GDALDataset::Open(name.c_str(), GDAL_OF_RASTER)}) {
        is_nested_ = true;
        name = of(*inner, depth + 1);
        remove_child(source, "SourceProperties");
        if (shows_gaps_ && CPLGetXMLNode(source, "NODATA") != nullptr)
          CPLSetXMLValue(source, "NODATA", "nan");
      }
    }
    CPLSetXMLValue(source, key.c_str(), name.c_str());
    CPLSetXMLValue(source, (key + ".#relativeToVRT").c_str(), "0");
  }

  bool shows_gaps_;
  bool is_nested_ = false;
  bool is_mended_ = false;
};

GDALDatasetUniquePtr open_twin(const std::string& text, GDALDataset& of) {
  const GdalErrors errors;
  GDALDatasetUniquePtr twin(GDALDataset::Open(text.c_str(), GDAL_OF_RASTER));
  if (!twin) refuse(of.GetDescription(), "its sources cannot be followed: {}", errors.first());
  return twin;
}

}  // namespace

GDALDatasetUniquePtr cover_of(GDALDataset& dataset) {
  if (dataset.GetDriverName() != std::string("VRT")) return nullptr;
  Twin twin(true);
  const std::string text = twin.of(dataset);
  int has_nodata = 0;
  dataset.GetRasterBand(1)->GetNoDataValue(&has_nodata);
  if (has_nodata != 0 && !twin.is_nested()) return nullptr;
  return open_twin(text, dataset);
}

GDALDatasetUniquePtr mended(GDALDataset& dataset) {
  if (dataset.GetDriverName() != std::string("VRT")) return nullptr;
  Twin twin(false);
  const std::string text = twin.of(dataset);
  return twin.is_mended() ? open_twin(text, dataset) : nullptr;
}

}  // namespace flood
