// Any cells of a stencil, in a chunk of any shape, come back from their form with the same bits.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "model/errors.hpp"
#include "stencil/chunk_code.hpp"

using namespace polder;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const stencil::ChunkShape shape{input.PickValueInArray<std::size_t>({1, 2, 4, 8, 12}),
                                  input.ConsumeIntegralInRange<Index>(1, 40),
                                  input.ConsumeIntegralInRange<Index>(1, 40),
                                  input.ConsumeIntegralInRange<std::size_t>(1, 2)};
  std::vector<std::byte> original(shape.bytes());
  input.ConsumeData(original.data(), original.size());

  std::vector<std::byte> cells = original;
  std::vector<std::byte> form;
  stencil::encode_chunk(shape, cells, form);
  POLDER_ASSERT(stencil::length_of_form(shape, form) == form.size());
  std::ranges::fill(cells, std::byte{0xee});
  stencil::decode_chunk(shape, form, cells);
  POLDER_ASSERT(cells == original);
  return 0;
}
