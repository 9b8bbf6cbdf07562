// Any frame comes back as it was packed, and any bytes may claim to be a packed one.
#include <fuzzer/FuzzedDataProvider.h>

#include "model/operations.hpp"
#include "os/packing.hpp"

using namespace polder;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::string header = input.ConsumeRandomLengthString();
  const std::string claimed = input.ConsumeRandomLengthString();
  unpack({header, to_blob(bytes_in(claimed))}, heap());

  std::string contents;
  while (input.remaining_bytes() > 0 && contents.size() < 2 * kMaxPieceBytes) {
    contents += input.ConsumeRandomLengthString();
    contents.append(input.ConsumeIntegral<std::uint16_t>(), '\0');
  }
  const Frame frame = unpack(pack({header, to_blob(bytes_in(contents))}), heap()).value();
  POLDER_ASSERT(frame.header == header && chars_in(to_bytes(frame.attachments)) == contents);
  return 0;
}
