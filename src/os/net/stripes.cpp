#include "os/net/stripes.hpp"

#include <cstring>
#include <random>

#include "model/errors.hpp"
#include "model/lane.hpp"

namespace polder {
namespace {

// By then its sender has died. Links share a slow network unevenly, so it cannot be much sooner.
constexpr Duration kAbandoned = std::chrono::minutes(3);

void attach(Frame& frame, const StripeTag& tag) {
  frame.header.append(reinterpret_cast<const char*>(&tag), sizeof tag);
}

std::optional<StripeTag> detach(Frame& frame) {
  StripeTag tag;
  if (frame.header.size() < sizeof tag) return std::nullopt;
  const std::size_t at = frame.header.size() - sizeof tag;
  std::memcpy(&tag, &frame.header[at], sizeof tag);
  frame.header.resize(at);
  return tag.place < tag.count && tag.count <= kMaxStripes ? std::optional(tag) : std::nullopt;
}

std::uint64_t draw_series() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

}  // namespace

Striper::Striper(std::size_t count) : count_(count) {
  POLDER_ASSERT(count >= 1 && count <= kMaxStripes);
}

std::vector<Frame> Striper::cut(const std::string& address, Frame frame) {
  const bool large = size_of(frame.attachments) > kMaxUnstripedBytes;
  if (large && !last_.contains(address)) {
    last_[address] = {.series = draw_series(), .count = static_cast<std::uint32_t>(count_)};
  }
  StripeTag tag;
  if (const auto last = last_.find(address); last != last_.end()) {
    ++last->second.frame;
    tag = last->second;
  }
  std::vector<Frame> stripes(tag.count, {.is_dormant = frame.is_dormant});
  stripes.front().header = std::move(frame.header);
  const std::size_t pieces = frame.attachments.size();
  for (std::size_t at = 0; at < pieces; ++at) {
    stripes[large ? at * tag.count / pieces : 0].attachments.push_back(
        std::move(frame.attachments[at]));
  }
  for (; tag.place < tag.count; ++tag.place) attach(stripes[tag.place], tag);
  return stripes;
}

std::optional<Frame> Splicer::take(Frame stripe, Time now) {
  std::erase_if(unfinished_,
                [&](const auto& entry) { return now - entry.second.moved > kAbandoned; });
  const std::optional<StripeTag> tag = detach(stripe);
  if (!tag) return std::nullopt;
  if (tag->count == 1) return stripe;

  const auto entry = unfinished_.try_emplace({tag->series, tag->frame}).first;
  auto& [stripes, moved] = entry->second;
  stripes[tag->place] = std::move(stripe);
  moved = now;
  if (stripes.size() < tag->count) return std::nullopt;

  Frame frame{std::move(stripes[0].header), {}};
  for (auto& [place, part] : stripes) {
    std::ranges::move(part.attachments, std::back_inserter(frame.attachments));
  }
  // What earlier frames still lack was lost with its link.
  unfinished_.erase(unfinished_.lower_bound({tag->series, 0}), std::next(entry));
  return frame;
}

}  // namespace polder
