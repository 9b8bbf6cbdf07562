// Any bytes expand to what was squeezed, and an edited form is refused or stays within its bounds.
#include <fuzzer/FuzzedDataProvider.h>

#include <limits>

#include "model/errors.hpp"
#include "model/squeeze.hpp"

using namespace polder;

namespace {

// Every buffer has its exact size, so that the sanitizer sees one byte too many.
std::vector<std::byte> expanded(const std::vector<std::byte>& form, std::size_t size) {
  std::vector<std::byte> plain(size);
  expand(form, plain);
  return plain;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const auto plain = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<std::uint16_t>());
  std::vector<std::byte> room(most_squeezed_size(plain.size()));
  const auto squeezed = squeeze(plain, std::numeric_limits<std::size_t>::max(), room);
  if (!squeezed) return 0;
  std::vector<std::byte> form(squeezed->begin(), squeezed->end());
  POLDER_ASSERT(is_squeezed_form(form, plain.size()) && expanded(form, plain.size()) == plain);

  const std::size_t claimed_size = plain.size() + input.ConsumeIntegral<std::int8_t>();
  while (input.remaining_bytes() > 0) {
    const auto at = input.ConsumeIntegralInRange<std::size_t>(0, form.size() - 1);
    form[at] = std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
  if (is_squeezed_form(form, claimed_size)) expanded(form, claimed_size);
  return 0;
}
