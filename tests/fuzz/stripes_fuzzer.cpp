// Sends frames in stripes over links that keep no pace with each other. Every frame must come out
// whole, and in order. Stripes of any bytes must do no harm.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "model/errors.hpp"
#include "model/lane.hpp"
#include "os/net/stripes.hpp"

using namespace polder;

namespace {

constexpr std::size_t kLargePieces = kMaxUnstripedBytes / kMaxPieceBytes + 1;

class Links {
 public:
  explicit Links(std::size_t count) : striper_(count), links_(count) {}

  void send(std::string header, std::size_t pieces) {
    static const Blob stock = to_blob(std::vector<std::byte>(2 * kLargePieces * kMaxPieceBytes));
    sent_.push_back({std::move(header), stock});
    sent_.back().attachments.resize(pieces);
    auto link = links_.begin();
    for (Frame& stripe : striper_.cut("peer", sent_.back())) link++->push_back(std::move(stripe));
  }

  void pass_one(std::size_t link) {
    if (links_[link].empty()) return;
    const std::optional<Frame> frame = splicer_.take(std::move(links_[link].front()), Time{});
    links_[link].pop_front();
    if (!frame) return;
    POLDER_ASSERT(!sent_.empty() && frame->header == sent_.front().header &&
                  frame->attachments == sent_.front().attachments);
    sent_.pop_front();
  }

  // To a splicer of its own, because libFuzzer can guess a series by watching comparisons.
  void stray(std::string header) { strays_.take({std::move(header), {}}, Time{}); }

  void finish() {
    for (std::size_t link = 0; link < links_.size(); ++link) {
      while (!links_[link].empty()) pass_one(link);
    }
    POLDER_ASSERT(sent_.empty());
  }

 private:
  Striper striper_;
  Splicer splicer_;
  Splicer strays_;
  std::vector<std::deque<Frame>> links_;
  std::deque<Frame> sent_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const auto count = input.ConsumeIntegralInRange<std::size_t>(1, kMaxStripes);
  Links links(count);
  while (input.remaining_bytes() > 0) {
    const auto choice = input.ConsumeIntegralInRange<std::size_t>(0, count + 1);
    if (choice < count) {
      links.pass_one(choice);
    } else if (choice == count) {
      const auto pieces = input.ConsumeIntegralInRange<std::size_t>(0, 2 * kLargePieces);
      links.send(input.ConsumeRandomLengthString(), pieces);
    } else {
      links.stray(input.ConsumeRandomLengthString());
    }
  }
  links.finish();
  return 0;
}
