#include "image/job/observed_log.hpp"

#include <algorithm>
#include <array>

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

// How often the host must look at a file, or pass on error output, depends on the order in which
// threads come to it. A batch is checked only once they all have.
bool ObservedLog::counts(const Question& question) const {
  constexpr std::array kVarying{Topic::kFileStatus, Topic::kFileFacts, Topic::kErrorOutput,
                                Topic::kBatch};
  return !has_threads_ || std::ranges::count(kVarying, question.topic) == 0;
}

const std::string& ObservedLog::next(const Question& question) {
  auto& [values, count, taken] = answers_[question];
  if (taken < count) return values[taken++];
  if (!values.empty() && !counts(question)) return values.back();
  if (has_threads_) throw NotItsTurn{};
  refuse();
}

void ObservedLog::take_turns(Topic topic, std::uint64_t subject, std::size_t count) {
  if (!has_threads_ || !has_started_) return;
  const bool is_first = !is_replaying();
  Answers& turns = answers_[{topic, subject}];
  if (is_first) turns.count += count;
  if (turns.taken + count > turns.count) throw NotItsTurn{};
  turns.taken += count;
}

bool ObservedLog::has_untaken() const {
  return std::ranges::any_of(answers_, [&](const auto& one) {
    return one.second.taken < one.second.count && counts(one.first);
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
