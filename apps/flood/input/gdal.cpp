#include "input/gdal.hpp"

#include "input/ascii_grid.hpp"

namespace flood {

void start_gdal() {
  [[maybe_unused]] static const bool started = [] {
    CPLSetErrorHandler(CPLQuietErrorHandler);
    // The default is 5% of the machine's memory, for each of its many workers.
    GDALSetCacheMax64(64 << 20);
    GDALAllRegister();
    replace_ascii_grid_drivers();
    return true;
  }();
}

void make_room_for_readers(std::size_t count) {
  const auto bytes = static_cast<GIntBig>(count) * (16 << 20);
  if (bytes > GDALGetCacheMax64()) GDALSetCacheMax64(bytes);
}

GdalErrors::GdalErrors() {
  CPLPushErrorHandlerEx(
      [](CPLErr level, CPLErrorNum /*number*/, const char* message) {
        auto& first = *static_cast<std::string*>(CPLGetErrorHandlerUserData());
        if (level >= CE_Failure && first.empty()) first = message;
      },
      &first_);
}

GdalErrors::~GdalErrors() { CPLPopErrorHandler(); }

}  // namespace flood
