// Any bytes on a link give frames or Malformed, and each frame comes back from being sent again.
#include <algorithm>

#include "model/errors.hpp"
#include "os/net/framing.hpp"

using namespace polder;

namespace {

void feed(FrameReader& reader, std::span<const std::byte> bytes, std::size_t most,
          std::vector<Frame>& frames) {
  while (!bytes.empty()) {
    const std::size_t size = std::min({bytes.size(), reader.space().size(), most});
    POLDER_ASSERT(size > 0);
    std::ranges::copy(bytes.first(size), reader.space().begin());
    bytes = bytes.subspan(size);
    if (auto frame = reader.filled(size)) frames.push_back(std::move(*frame));
  }
}

void check_round_trip(const Frame& frame) {
  FrameWriter writer(1);
  POLDER_ASSERT(writer.push(frame));
  FrameReader reader(heap());
  std::vector<Frame> again;
  for (auto run = writer.next(); !run.empty(); run = writer.next()) {
    feed(reader, run, run.size(), again);
  }
  POLDER_ASSERT(again.size() == 1 && again[0].header == frame.header);
  POLDER_ASSERT(to_bytes(again[0].attachments) == to_bytes(frame.attachments));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  FrameReader reader(heap());
  std::vector<Frame> frames;
  try {
    feed(reader, std::as_bytes(std::span(data + 1, size - 1)), data[0] + 1, frames);
  } catch (const Malformed&) {
    // The frames before it still count.
  }
  for (const Frame& frame : frames) check_round_trip(frame);
  return 0;
}
