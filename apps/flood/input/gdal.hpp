#pragma once

#include <gdal_priv.h>

#include <string>

namespace flood {

// Call before any use of GDAL. Its errors are then silent until they are asked for.
void start_gdal();

// Each thread that reads needs a row of tiles in GDAL's cache.
void make_room_for_readers(std::size_t count);

// Notes this thread's failures in GDAL while it lives. The first is the cause of the rest.
class GdalErrors {
 public:
  GdalErrors();
  ~GdalErrors();
  GdalErrors(const GdalErrors&) = delete;
  GdalErrors& operator=(const GdalErrors&) = delete;

  const std::string& first() const { return first_; }  // empty if there was none

 private:
  mutable std::string first_;
};

}  // namespace flood
