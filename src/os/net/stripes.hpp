// One core encrypts about 1 GB/s, which is less than a worker copies and less than a fast network
// carries. So the bulk lane cuts large frames into stripes, which travel on a link and a thread
// each.
//
// Once a peer has been sent one such frame, every later frame for it has a stripe on every link,
// even an empty one. Links keep their order, so frames then become whole in the order of sending.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "model/frame.hpp"
#include "model/ids.hpp"

namespace polder {

inline constexpr std::size_t kMaxStripes = 16;

// Ends the header of each stripe.
struct StripeTag {
  std::uint64_t series = 0;  // drawn by the sender for each peer
  std::uint64_t frame = 0;
  std::uint32_t place = 0;
  std::uint32_t count = 1;
};

class Striper {
 public:
  explicit Striper(std::size_t count);

  // For the first link alone, or one for each.
  std::vector<Frame> cut(const std::string& address, Frame frame);

 private:
  std::size_t count_;
  std::unordered_map<std::string, StripeTag> last_;  // by peer
};

class Splicer {
 public:
  // Returns the frame that this stripe completes, if any. What is no stripe is dropped.
  std::optional<Frame> take(Frame stripe, Time now);

  std::size_t unfinished() const { return unfinished_.size(); }

 private:
  struct Unfinished {
    std::map<std::uint32_t, Frame> stripes;  // by place
    Time moved;
  };

  std::map<std::pair<std::uint64_t, std::uint64_t>, Unfinished> unfinished_;  // by series and frame
};

}  // namespace polder
