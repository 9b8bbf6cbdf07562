#include "polder/zarr.h"

#include <deque>

#include "c/binding.hpp"
#include "polder/zarr.hpp"

using polder::c::job;
using polder::core::ArrayId;

struct polder_zarr_output : polder::zarr::Output {
  using Output::Output;
};

namespace {

std::string dtype_of(polder_array array) {
  constexpr std::array kKinds{"|V", "<i", "<i", "<u", "<u", "<f", "<f"};  // by type
  const polder::core::Element element = job().untyped().info(ArrayId{array.id}).element;
  return kKinds.at(static_cast<std::size_t>(element.type)) + std::to_string(element.size);
}

}  // namespace

void polder_read_zarr(polder_array array, const char* path,
                      const polder_zarr_options* options) noexcept {
  const auto [frame, fill_missing, as_stored] =
      options != nullptr ? *options : polder_zarr_options{};
  polder::zarr::read(
      job(), ArrayId{array.id}, dtype_of(array), path,
      {frame != nullptr ? std::optional(*frame) : std::nullopt, fill_missing != 0, as_stored != 0});
}

polder_zarr_output* polder_declare_zarr_output(polder_array array, const char* store,
                                               const char* const* dimensions,
                                               size_t count) noexcept {
  static std::deque<polder_zarr_output> outputs;
  return &outputs.emplace_back(job(), ArrayId{array.id}, dtype_of(array), store,
                               std::vector<std::string>(dimensions, dimensions + count));
}

void polder_write_zarr(const polder_zarr_output* output) noexcept { output->write(); }
