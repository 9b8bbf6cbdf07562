// All that the program in an image learns from outside in one superstep, as one observed value.
#pragma once

#include <chrono>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "polder/core.hpp"

namespace polder::image {

// In a replay, a system call throws this to be made again once other threads have gone on.
struct NotItsTurn {};

class ObservedLog {
 public:
  enum class Topic : std::uint8_t {
    kClock,
    kHost,
    kFileStatus,
    kFileContent,
    kErrorOutput,
    kOrders,
    kFileFacts,
    kTurn,
    kBatch,
    kMapping,
    kWriting,
    kRemains,
    kVanished,
    kFindings,
  };

  // Threads may ask in any order, so an answer is only ever given to the question that it was for.
  struct Question {
    Question(Topic of = {}, const auto&... details)
        : topic(of),
          subject(digest_of(bytes_in((encode(details).header + ... + std::string())))[0]) {}

    Topic topic;
    std::uint64_t subject;
    POLDER_FIELDS(topic, subject)

    auto operator<=>(const Question&) const = default;
  };

  explicit ObservedLog(core::Worker& worker) : worker_(worker) {}

  // Until then nothing is kept. The search for libraries may rightly differ from host to host.
  void start() { has_started_ = true; }
  bool has_started() const { return has_started_; }

  // What `look` returns. A replay gets that back without a call.
  template <std::invocable Look>
  auto get(const Question& question, Look look) {
    using Value = decltype(look());
    if (question.topic == Topic::kFileStatus && has_started_) ++looks_;
    if (is_replaying()) return decode<Value>(next(question));
    Value value = look();
    if (has_started_) answers_[question].add(encode(value).header);
    return value;
  }

  // Timing decides in which superstep a thread's call falls. So calls that matter take a *turn*,
  // which a replay grants only in the same superstep, and that lasts until all have been taken.
  void note_threads() { has_threads_ = true; }
  bool has_threads() const { return has_threads_; }
  void take_turn(std::uint64_t subject) { take_turns(Topic::kTurn, subject, 1); }
  // One for each byte, since one thread's flush may carry what another has buffered.
  void take_turns_to_write(std::uint64_t file, std::size_t bytes) {
    take_turns(Topic::kWriting, file, bytes);
  }
  bool awaits_threads() const { return has_threads_ && has_untaken(); }
  // Counts one thread's wait in this superstep. Throws UsageError if that is far longer than the
  // superstep first took.
  void note_wait(int thread, std::chrono::milliseconds time);

  // Whether an earlier process has come to the end of this superstep, or further.
  bool is_replaying();
  // As when a program spins until a file appears.
  bool has_many_looks() const { return looks_ > 10'000; }
  // Counts bytes that are about to be kept. False once this superstep is over the budget.
  bool spend(std::size_t bytes, std::size_t budget) {
    return has_started_ && (bytes_ += bytes) <= budget;
  }

  // Before anything leaves the worker that may depend on the values. Throws UsageError.
  void close(core::StepId step);

 private:
  struct Answers {
    std::vector<std::string> values;
    std::size_t count = 0;  // of those, or of turns
    std::size_t taken = 0;
    POLDER_FIELDS(values, count)

    void add(std::string value) {
      values.push_back(std::move(value));
      taken = ++count;
    }
  };

  void take_turns(Topic topic, std::uint64_t subject, std::size_t count);
  const std::string& next(const Question& question);
  bool counts(const Question& question) const;
  bool has_untaken() const;

  core::Worker& worker_;
  bool has_started_ = false;
  bool has_threads_ = false;
  // The rest is of this superstep.
  std::optional<bool> is_replaying_;  // none until it asks
  std::map<Question, Answers> answers_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::duration first_took_{};
  std::map<int, std::chrono::milliseconds> waits_;
  std::size_t looks_ = 0;
  std::size_t bytes_ = 0;
};

// Makes `value` an observed value of this superstep. A replay keeps the one that it has.
void observe(core::Worker& worker, core::StepId step, std::string_view value);

}  // namespace polder::image
