#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/window.hpp"
#include "input/gdal.hpp"

namespace flood {

// Where the relative names of its tiles begin.
std::filesystem::path folder_of_vrt(const std::filesystem::path& path);

// A VRT of so many tiles that GDAL would take seconds to open it, on every worker and after every
// crash. GDAL is given only the tiles near the cells that are read.
class WideVrt {
 public:
  // None unless it is one, and is written as gdalbuildvrt does for a single band.
  static std::optional<WideVrt> read(const std::string& path);

  // The same raster, as far as those cells go. Any thread may call it. Throws InputError.
  GDALDatasetUniquePtr open(const Window& cells) const;

 private:
  struct Source {
    Window cells;
    std::size_t begin;  // in the text
    std::size_t end;
  };

  std::string path_;
  std::string text_;
  std::vector<Source> sources_;
};

}  // namespace flood
