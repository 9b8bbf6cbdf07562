// Edits a good frame file. It must then read back unchanged, or be Malformed.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>

#include <cstring>

#include "model/errors.hpp"
#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/files/frame_file.hpp"

using namespace polder;

namespace {

constexpr std::size_t kFrontChecksumAt = 88;  // see docs/formats.md

const Frame kFrame{"a header", to_blob(std::vector<std::byte>(100, std::byte{7}))};

std::string good_file() {
  const auto path =
      std::filesystem::temp_directory_path() / ("frame-" + std::to_string(::getpid()));
  write_frame_file(path, "a label", kFrame);
  std::string content = read_file(path);
  std::filesystem::remove(path);
  return content;
}

std::string edited(std::string content, FuzzedDataProvider& edits) {
  const bool repair_front = edits.ConsumeBool();  // or no edited length would ever be used
  const auto extra = edits.ConsumeIntegral<std::int8_t>();
  while (edits.remaining_bytes() > 0) {
    const auto at = edits.ConsumeIntegralInRange<std::size_t>(0, content.size() - 1);
    content[at] = edits.ConsumeIntegral<char>();
  }
  if (repair_front) {
    const Digest digest = digest_of(std::as_bytes(std::span(content).first(kFrontChecksumAt)));
    std::memcpy(&content[kFrontChecksumAt], &digest, sizeof digest);
  }
  content.resize(content.size() + static_cast<std::size_t>(extra));
  return content;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string good = good_file();
  FuzzedDataProvider edits(data, size);
  const bool is_mapped = edits.ConsumeBool();
  const std::string content = edited(good, edits);
  const Descriptor file(::memfd_create("frame", 0));
  checked(::write(file.get(), content.data(), content.size()), "cannot write");
  const std::string path = "/proc/self/fd/" + std::to_string(file.get());
  try {
    POLDER_ASSERT(read_frame_label(path) == "a label");
    const Frame frame = is_mapped ? map_frame_file(path) : read_frame_file(path);
    POLDER_ASSERT(frame.header == kFrame.header);
    POLDER_ASSERT(to_bytes(frame.attachments) == to_bytes(kFrame.attachments));
  } catch (const Malformed&) {
    POLDER_ASSERT(content != good);
  }
  return 0;
}
