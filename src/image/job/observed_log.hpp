// All that the program in an image learns from outside in one superstep, as one observed value.
#pragma once

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "polder/core.hpp"

namespace polder::image {

class ObservedLog {
 public:
  // Each has its own order, since threads may race for different ones.
  enum class Topic : std::uint8_t { kClock, kHost, kFileStatus, kFileContent, kErrorOutput, kPace };

  explicit ObservedLog(core::Worker& worker) : worker_(worker) {}

  // Until then nothing is kept. The search for libraries may rightly differ from host to host.
  void start() { has_started_ = true; }

  // What `look` returns. A replay gets that back without a call.
  template <std::invocable Look>
  auto get(Topic topic, Look look) {
    if (is_replaying()) return decode<decltype(look())>(next(topic));
    auto value = look();
    if (has_started_) add(topic, encode(value).header);
    return value;
  }

  // Whether an earlier process has come to the end of this superstep, or further.
  bool is_replaying();
  // As when a program spins until a file appears.
  bool has_many_looks() { return taken_[Topic::kFileStatus] > 10'000; }
  // Counts bytes that are about to be kept. False once this superstep is over the budget.
  bool spend(std::size_t bytes, std::size_t budget) {
    return has_started_ && (bytes_ += bytes) <= budget;
  }

  // Before anything leaves the worker that may depend on the values. Throws UsageError.
  void close(core::StepId step);

 private:
  const std::string& next(Topic topic);
  void add(Topic topic, std::string value);

  core::Worker& worker_;
  bool has_started_ = false;
  std::optional<bool> is_replaying_;  // none until the superstep asks
  std::map<Topic, std::vector<std::string>> values_;
  std::map<Topic, std::size_t> taken_;
  std::size_t bytes_ = 0;
};

// Makes `value` an observed value of this superstep. A replay keeps the one that it has.
void observe(core::Worker& worker, core::StepId step, std::string_view value);

}  // namespace polder::image
