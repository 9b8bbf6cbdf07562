#include "input/classic_netcdf.hpp"

#include <netcdf.h>
#include <netcdf_mem.h>
#include <sys/mman.h>

#include <cstring>
#include <fstream>
#include <iomanip>
#include <optional>
#include <vector>

#include "input/refuse.hpp"

namespace flood {
namespace {

// The library reads a header in blocks, the last of which may reach beyond a whole file.
constexpr std::size_t kPaddingBytes = 8192;
constexpr std::size_t kMostHeaderBytes = 16 << 20;

std::optional<std::uint64_t> last_value(int file, int array) {
  int rank = 0;
  nc_inq_varndims(file, array, &rank);
  std::vector<int> dimensions(rank);
  nc_inq_vardimid(file, array, dimensions.data());
  std::vector<std::size_t> last;
  for (const int dimension : dimensions) {
    nc_inq_dimlen(file, dimension, &last.emplace_back());
    if (last.back()-- == 0) return 0;
  }
  std::uint64_t value = 0;
  if (nc_get_var1(file, array, last.data(), &value) != NC_NOERR) return std::nullopt;
  return value;
}

// Of each array, as if bytes of `padding` followed the file. Only its header is read, and all other
// values are taken as zeros. None if any lies beyond the padding.
std::optional<std::vector<std::uint64_t>> last_values(const std::filesystem::path& path,
                                                      int padding) {
  const std::size_t size = std::filesystem::file_size(path);
  void* memory = ::mmap(nullptr, size + kPaddingBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  char* bytes = static_cast<char*>(memory);
  std::ifstream(path).read(bytes, static_cast<std::streamsize>(std::min(size, kMostHeaderBytes)));
  std::memset(bytes + size, padding, kPaddingBytes);

  std::vector<std::uint64_t> values;
  int file = 0;
  int arrays = -1;
  if (nc_open_mem("header", NC_NOWRITE, size + kPaddingBytes, memory, &file) == NC_NOERR) {
    nc_inq_nvars(file, &arrays);
    for (int array = 0; array < arrays; ++array) {
      if (const auto value = last_value(file, array)) values.push_back(*value);
    }
    nc_close(file);
  }
  ::munmap(memory, size + kPaddingBytes);
  return std::ssize(values) == arrays ? std::optional(values) : std::nullopt;
}

}  // namespace

// The library does not tell where an array ends, but no value may depend on what follows the file.
void refuse_if_cut_short(const std::filesystem::path& path) {
  if (std::string magic; !(std::ifstream(path) >> std::setw(3) >> magic) || magic != "CDF") return;
  if (const auto values = last_values(path, 0); values && values == last_values(path, 0xff)) return;
  refuse(path.string(), "it is cut short, at {} bytes", std::filesystem::file_size(path));
}

}  // namespace flood
