// Any text is read as a series or an ASCII grid, or refused with an InputError. It gets much
// further from a folder of real files.
#include <fmt/core.h>
#include <sys/mman.h>

#include <cmath>
#include <fstream>

#include "core/problem.hpp"
#include "input/ascii_rows.hpp"
#include "input/series_file.hpp"
#include "model/errors.hpp"

using namespace flood;

namespace {

void read_grid(const std::string& path) {
  const AsciiRows grid(path);
  std::vector<double> values(grid.columns());
  for (Index row = 0; row < grid.rows(); ++row) grid.read(row, values.data());
}

void read_as(const Quantity& quantity, const std::string& path) {
  using namespace std::chrono;
  const SeriesFile file{
      .path = path, .start = sys_days(2024y / 1 / 1), .time_zone = "Europe/London"};
  const Series series = read_series(file, quantity, 1);
  POLDER_ASSERT(std::ranges::is_sorted(series.times));
  for (const double value : series.values) POLDER_ASSERT(std::isfinite(value));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string path = fmt::format("/proc/self/fd/{}", ::memfd_create("input", 0));
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ofstream(path) << text;
  try {
    constexpr std::array kQuantities{kDischarge, kLevel, kRainRate};
    AsciiRows::begins_one(text) ? read_grid(path) : read_as(kQuantities.at(size % 3), path);
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
