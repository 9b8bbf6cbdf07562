#include "image/job/observed_log.hpp"

#include <algorithm>

#include "polder/pages.hpp"

namespace polder::image {
namespace {

[[noreturn]] void refuse() {
  throw UsageError(
      "the program is not deterministic: a replay does not read the clock and the files as the "
      "first execution did. Look for threads that race");
}

}  // namespace

void observe(core::Worker& worker, core::StepId step, std::string_view value) {
  const core::Bytes bytes = bytes_in(value);
  const auto copy = [&] { return std::vector(bytes.begin(), bytes.end()); };
  worker.run_once([&] { worker.observe_privately(step, copy, 0); });
}

bool ObservedLog::is_replaying() try {
  if (!has_started_) return false;
  if (is_replaying_) return *is_replaying_;
  const auto earlier = core::next_observed(worker_);
  using Value = std::pair<decltype(first_took_), decltype(answers_)>;
  if (earlier) std::tie(first_took_, answers_) = decode<Value>(chars_in(*earlier));
  return is_replaying_.emplace(earlier.has_value());
} catch (const Malformed&) {
  refuse();
}

// How often the host must look at a file depends on the order in which threads come to it.
// A batch is checked only once they all have.
bool ObservedLog::counts(const Question& question) const {
  return !has_threads_ || (question.topic != Topic::kFileStatus &&
                           question.topic != Topic::kFileFacts && question.topic != Topic::kBatch);
}

const std::string& ObservedLog::next(const Question& question) {
  auto& [values, taken] = answers_[question];
  if (taken < values.size()) return values[taken++];
  if (!values.empty() && !counts(question)) return values.back();
  if (has_threads_) throw NotItsTurn{};
  refuse();
}

void ObservedLog::take_turn(std::uint64_t subject) {
  if (has_threads_) get({Topic::kTurn, subject}, [] { return true; });
}

bool ObservedLog::has_untaken() const {
  return std::ranges::any_of(answers_, [&](const auto& one) {
    return one.second.taken < one.second.values.size() && counts(one.first);
  });
}

void ObservedLog::note_wait(int thread, std::chrono::milliseconds time) {
  waits_[thread] += time;
  if (waits_[thread] > std::chrono::seconds(10) + 10 * first_took_) refuse();
}

void ObservedLog::close(core::StepId step) {
  if (has_untaken()) refuse();
  const auto now = std::chrono::steady_clock::now();
  const auto took = now - std::exchange(began_, now);
  if (std::exchange(is_replaying_, std::nullopt).has_value())
    observe(worker_, step, encode(took).header + encode(answers_).header);
  answers_.clear();
  waits_.clear();
  looks_ = bytes_ = 0;
}

}  // namespace polder::image
