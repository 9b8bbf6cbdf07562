#include "os/net/framing.hpp"

#include <cstring>

#include "model/errors.hpp"
#include "os/net/address.hpp"
#include "support.hpp"

namespace polder {
namespace {

std::vector<Frame> feed(FrameReader& reader, std::span<const std::byte> bytes, std::size_t most) {
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    const std::size_t size = std::min({bytes.size(), reader.space().size(), most});
    std::memcpy(reader.space().data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    if (auto frame = reader.filled(size)) frames.push_back(*frame);
  }
  return frames;
}

TEST(Framing, FramesSurviveBeingCutAnywhere) {
  const std::vector<Frame> frames{{"a", {random_piece(3000, 1), random_piece(0, 2)}},
                                  {},
                                  {std::string(600'000, 'h'), {random_piece(kMaxPieceBytes, 3)}}};
  const Digest digest = frames[0].attachments[0]->digest();
  FrameWriter writer(1 << 20);
  for (const Frame& frame : frames) ASSERT_TRUE(writer.push(frame));
  std::vector<std::byte> stream;
  for (auto run = writer.next(); !run.empty(); run = writer.next()) {
    stream.insert(stream.end(), run.begin(), run.end());
  }
  for (const std::size_t most : {1, 7, 1 << 20}) {
    FrameReader reader(heap());
    const std::vector<Frame> read = feed(reader, stream, most);
    ASSERT_TRUE(std::ranges::equal(read, frames, same));
    EXPECT_EQ(read[0].attachments[0]->known_digest(), digest);
    EXPECT_FALSE(read[2].attachments[0]->known_digest());
  }
}

TEST(Framing, AbsurdLengthsAreRefused) {
  using Words = std::vector<std::uint32_t>;
  for (const Words& words : {Words{~0U, 0}, Words{0, ~0U}, Words{0, 1, ~0U, 0, 0, 0, 0, 0}}) {
    FrameReader reader(heap());
    EXPECT_THROW(feed(reader, std::as_bytes(std::span(words)), 100), Malformed);
  }
}

TEST(Framing, AQueueTakesOneFrameBeyondItsLimit) {
  FrameWriter writer(1000);
  EXPECT_TRUE(writer.push({std::string(5000, 'a')}));
  EXPECT_FALSE(writer.push({"b"}));
  while (!writer.next().empty()) continue;
  EXPECT_TRUE(writer.push({"c"}));
}

TEST(Address, ParsesWhatItFormats) {
  for (const char* text : {"10.0.0.7:7411", "[fd00::7]:1", "host7:65535"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
  for (const char* text : {"", "host7", ":1", "a:", "a:65536", "a:1x", "fd00::7"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
  EXPECT_EQ(local_ip_towards("127.0.0.1"), "127.0.0.1");
  EXPECT_THAT(local_ips(), testing::Contains("127.0.0.1"));
}

}  // namespace
}  // namespace polder
