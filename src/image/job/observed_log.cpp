#include "image/job/observed_log.hpp"

#include "polder/pages.hpp"

namespace polder::image {
namespace {

constexpr const char* kAsksOtherwise =
    "the program is not deterministic: a replay does not read the clock and the files as the first "
    "execution did. Look for threads that race";

}  // namespace

void observe(core::Worker& worker, core::StepId step, std::string_view value) {
  const core::Bytes bytes = bytes_in(value);
  const auto copy = [&] { return std::vector(bytes.begin(), bytes.end()); };
  worker.run_once([&] { worker.observe_privately(step, copy, 0); });
}

bool ObservedLog::is_replaying() {
  if (!has_started_) return false;
  if (is_replaying_) return *is_replaying_;
  const auto earlier = core::next_observed(worker_);
  try {
    if (earlier) values_ = decode<decltype(values_)>(chars_in(*earlier));
  } catch (const Malformed&) {
    throw UsageError(kAsksOtherwise);
  }
  return is_replaying_.emplace(earlier.has_value());
}

const std::string& ObservedLog::next(Topic topic) {
  if (taken_[topic] == values_[topic].size()) throw UsageError(kAsksOtherwise);
  return values_[topic][taken_[topic]++];
}

void ObservedLog::add(Topic topic, std::string value) {
  values_[topic].push_back(std::move(value));
  ++taken_[topic];
}

void ObservedLog::close(core::StepId step) {
  bytes_ = 0;
  if (!std::exchange(is_replaying_, std::nullopt).has_value()) return;
  for (const auto& [topic, values] : values_) {
    if (taken_[topic] < values.size()) throw UsageError(kAsksOtherwise);
  }
  observe(worker_, step, encode(values_).header);
  values_.clear();
  taken_.clear();
}

}  // namespace polder::image
