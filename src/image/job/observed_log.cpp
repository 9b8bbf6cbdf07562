#include "image/job/observed_log.hpp"

#include <algorithm>

#include "polder/pages.hpp"

namespace polder::image {
namespace {

// Release 0.4.0 began with its number of topics, and kept no subjects.
constexpr std::string_view kMark = "\xff";

}  // namespace

void observe(core::Worker& worker, core::StepId step, std::string_view value) {
  const core::Bytes bytes = bytes_in(value);
  const auto copy = [&] { return std::vector(bytes.begin(), bytes.end()); };
  worker.run_once([&] { worker.observe_privately(step, copy, 0); });
}

void ObservedLog::refuse() const {
  if (source_ == Source::kRelease04) {
    throw UsageError(
        "what the program did under release 0.4.0 after its save cannot be replayed. Resume with "
        "--accept-changed-inputs, which does that again");
  }
  throw UsageError(
      "the program is not deterministic: a replay does not read the clock and the files as the "
      "first execution did. Look for threads that race");
}

ObservedLog::Source ObservedLog::source() try {
  if (!has_started_) return Source::kFresh;
  if (source_) return *source_;
  const auto earlier = core::next_observed(worker_);
  if (!earlier) return source_.emplace(Source::kFresh);
  const std::string_view bytes = chars_in(*earlier);
  if (bytes.starts_with(kMark)) {
    std::tie(first_took_, answers_) =
        decode<std::pair<decltype(first_took_), decltype(answers_)>>(bytes.substr(kMark.size()));
    return source_.emplace(Source::kEarlier);
  }
  for (auto& [topic, values] : decode<std::map<Topic, std::vector<std::string>>>(bytes))
    answers_[topic].values = std::move(values);
  return source_.emplace(Source::kRelease04);
} catch (const Malformed&) {
  refuse();
}

bool ObservedLog::is_replaying() {
  has_asked_ = has_started_;
  return source() != Source::kFresh;
}

bool ObservedLog::is_of_0_4() { return source() == Source::kRelease04; }

// How often the host must look at a file depends on the order in which threads come to it.
// A batch is checked only once they all have.
bool ObservedLog::counts(const Question& question) {
  return !orders_threads() ||
         (question.topic != Topic::kFileStatus && question.topic != Topic::kFileFacts &&
          question.topic != Topic::kBatch);
}

const std::string& ObservedLog::next(const Question& question) {
  auto& [values, taken] = answers_[is_of_0_4() ? question.topic : question];
  if (taken < values.size()) return values[taken++];
  if (!values.empty() && !counts(question)) return values.back();
  if (orders_threads()) throw NotItsTurn{};
  refuse();
}

void ObservedLog::take_turn(std::uint64_t subject) {
  if (orders_threads()) get({Topic::kTurn, subject}, [] { return true; });
}

bool ObservedLog::has_untaken() {
  return has_asked_ && std::ranges::any_of(answers_, [&](const auto& one) {
           return one.second.taken < one.second.values.size() && counts(one.first);
         });
}

bool ObservedLog::awaits_threads() { return has_asked_ && orders_threads() && has_untaken(); }

void ObservedLog::note_wait(int thread, std::chrono::milliseconds time) {
  waits_[thread] += time;
  if (waits_[thread] > std::chrono::seconds(10) + 10 * first_took_) refuse();
}

void ObservedLog::close(core::StepId step) {
  if (has_untaken()) refuse();
  const auto now = std::chrono::steady_clock::now();
  const auto took = now - std::exchange(began_, now);
  if (std::exchange(has_asked_, false))
    observe(worker_, step, std::string(kMark) + encode(took).header + encode(answers_).header);
  source_.reset();
  answers_.clear();
  waits_.clear();
  looks_ = bytes_ = 0;
}

}  // namespace polder::image
