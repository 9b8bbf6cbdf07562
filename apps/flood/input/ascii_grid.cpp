#include "input/ascii_grid.hpp"

#include <gdal_pam.h>

#include "core/problem.hpp"
#include "input/ascii_rows.hpp"

namespace flood {
namespace {

// GDAL's callers expect no exceptions.
template <class Action>
bool succeeds(Action action) try {
  action();
  return true;
} catch (const InputError& error) {
  CPLError(CE_Failure, CPLE_AppDefined, "%s", error.what());
  return false;
}

class Band final : public GDALPamRasterBand {
 public:
  Band(GDALDataset& dataset, const AsciiRows& rows) : rows_(rows) {
    poDS = &dataset;
    nBand = 1;
    eDataType = GDT_Float64;  // or heights are rounded to floats before the datum is taken off
    nBlockXSize = dataset.GetRasterXSize();
    nBlockYSize = 1;
  }

  double GetNoDataValue(int* found) override {
    if (!rows_.nodata()) return GDALPamRasterBand::GetNoDataValue(found);
    if (found != nullptr) *found = TRUE;
    return *rows_.nodata();
  }

 private:
  CPLErr IReadBlock(int /*column*/, int row, void* values) override {
    return succeeds([&] { rows_.read(row, static_cast<double*>(values)); }) ? CE_None : CE_Failure;
  }

  const AsciiRows& rows_;
};

class Dataset final : public GDALPamDataset {
 public:
  explicit Dataset(const char* path) : rows_(path) {
    nRasterXSize = static_cast<int>(rows_.columns());
    nRasterYSize = static_cast<int>(rows_.rows());
    SetBand(1, new Band(*this, rows_));
    SetDescription(path);
    TryLoadXML();
    for (const char* extension : {"prj", "PRJ"}) {
      CPLStringList lines(CSLLoad2(CPLResetExtension(path, extension), -1, -1, kQuietly.data()));
      if (!lines.empty()) crs_.importFromESRI(lines.List());
    }
    crs_.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
    if (rows_.is_grass()) {
      // Not GDALPamDataset's, which would write it to a file beside the grid.
      oMDMD.SetMetadataItem(kBeforeGdalTools,
                            "Replace any * in it by -9999, with a header line \"null: -9999\". ",
                            "");
    }
  }

  CPLErr GetGeoTransform(double* transform) override {
    std::ranges::copy(rows_.transform(), transform);
    return CE_None;
  }

  const OGRSpatialReference* GetSpatialRef() const override {
    return crs_.IsEmpty() ? GDALPamDataset::GetSpatialRef() : &crs_;
  }

 private:
  static constexpr std::array<const char*, 2> kQuietly{"EMIT_ERROR_IF_CANNOT_OPEN_FILE=NO",
                                                       nullptr};

  AsciiRows rows_;
  OGRSpatialReference crs_;
};

int identify(GDALOpenInfo* file) {
  const std::string_view start(reinterpret_cast<const char*>(file->pabyHeader), file->nHeaderBytes);
  return static_cast<int>(AsciiRows::begins_one(start));
}

GDALDataset* open(GDALOpenInfo* file) {
  GDALDataset* dataset = nullptr;
  if (identify(file) != 0) succeeds([&] { dataset = new Dataset(file->pszFilename); });
  return dataset;
}

}  // namespace

void replace_ascii_grid_drivers() {
  for (const char* name : {"AAIGrid", "GRASSASCIIGrid"}) {
    GDALDriver& driver = *GetGDALDriverManager()->GetDriverByName(name);
    driver.pfnIdentify = identify;
    driver.pfnOpen = open;
  }
}

}  // namespace flood
