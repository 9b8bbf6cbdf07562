// Any frame comes back as it was packed, and any bytes may claim to be a packed one.
#include <fuzzer/FuzzedDataProvider.h>

#include "model/operations.hpp"
#include "os/compression/packing.hpp"

using namespace polder;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::string header = input.ConsumeRandomLengthString();
  const std::string claimed = input.ConsumeRandomLengthString();
  const CellStore cell_store(heap());
  if (const auto frame = unpack({header, to_blob(bytes_in(claimed))}, cell_store))
    to_bytes(frame->attachments);

  std::string contents;
  while (input.remaining_bytes() > 0 && contents.size() < 2 * kMaxPieceBytes) {
    contents += input.ConsumeRandomLengthString();
    contents.append(input.ConsumeIntegral<std::uint16_t>(), '\0');
  }
  const bool is_dormant = size % 2 == 0;
  const Frame frame =
      unpack(pack({header, to_blob(bytes_in(contents)), is_dormant}), cell_store).value();
  POLDER_ASSERT(frame.header == header && chars_in(to_bytes(frame.attachments)) == contents);
  return 0;
}
