#include "input/vrt_cover.hpp"

#include <cpl_minixml.h>

#include <filesystem>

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

class Twin {
 public:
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

 private:
  void rewrite(CPLXMLNode* node, const fs::path& folder, int depth) {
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
    for (const char* key : {"SourceFilename", "SourceDataset"}) {
      if (CPLGetXMLNode(node, key) != nullptr) redirect(node, key, folder, depth);
    }
    for (CPLXMLNode* child = node->psChild; child != nullptr; child = child->psNext) {
      if (child->eType == CXT_Element) rewrite(child, folder, depth);
    }
  }

  void redirect(CPLXMLNode* source, const std::string& key, const fs::path& folder, int depth) {
    std::string name = CPLGetXMLValue(source, key.c_str(), "");
    if (CPLGetXMLValue(source, (key + ".relativeToVRT").c_str(), "") == std::string("1")) {
      // A subdataset has its file's name in quotes, as in NETCDF:"tile.nc":z.
      const std::size_t quote = name.find(":\"");
      name.insert(quote == std::string::npos ? 0 : quote + 2, (folder / "").string());
    }
    if (lower_case(name).ends_with(".vrt")) {
      // Reading the raster itself reports a source that is missing.
      if (const GDALDatasetUniquePtr inner{GDALDataset::Open(name.c_str(), GDAL_OF_RASTER)}) {
        is_nested_ = true;
        name = of(*inner, depth + 1);
        remove_child(source, "SourceProperties");
        if (CPLGetXMLNode(source, "NODATA") != nullptr) CPLSetXMLValue(source, "NODATA", "nan");
      }
    }
    CPLSetXMLValue(source, key.c_str(), name.c_str());
    CPLSetXMLValue(source, (key + ".#relativeToVRT").c_str(), "0");
  }

  bool is_nested_ = false;
};

}  // namespace

GDALDatasetUniquePtr cover_of(GDALDataset& dataset) {
  if (dataset.GetDriverName() != std::string("VRT")) return nullptr;
  Twin twin;
  const std::string text = twin.of(dataset);
  int has_nodata = 0;
  dataset.GetRasterBand(1)->GetNoDataValue(&has_nodata);
  if (has_nodata != 0 && !twin.is_nested()) return nullptr;
  const GdalErrors errors;
  GDALDatasetUniquePtr cover(GDALDataset::Open(text.c_str(), GDAL_OF_RASTER));
  if (!cover) refuse(dataset.GetDescription(), "its gaps cannot be found: {}", errors.first());
  return cover;
}

}  // namespace flood
