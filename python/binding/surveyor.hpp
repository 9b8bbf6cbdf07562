// Takes surveys, and keeps them quick where the program reaches much that it never changes.
#pragma once

#include <chrono>

#include "survey.hpp"

namespace polder::python {

// Large objects that two full surveys have found the same come to rest. Between full surveys, which
// get a hundredth of the time, they are taken on trust. One that is then found changed never rests
// again, and the quick surveys that had trusted it name it as doubtful.
class Surveyor {
 public:
  enum class Care : std::uint8_t {
    kFull,
    kAllWriteable,  // takes on trust only arrays that are read-only, or that nothing has written
    kAsTimeAllows,
    kOptional  // the same, and it counts against has_spare_time(), which is another hundredth
  };

  // It has a copy of each array that differs from one of the `baselines`.
  std::shared_ptr<Survey> take(Care care, std::span<const std::shared_ptr<Survey>> baselines);
  bool has_spare_time() const { return Clock::now() >= next_optional_; }
  // True once, if surveys have taken most of the program's time, and some seconds.
  bool is_found_slow();
  void forget();  // and so let go of the program's objects

 private:
  using Clock = std::chrono::steady_clock;

  void watch_resting();
  void choose_resting(Survey& survey);
  void wake_changed(const Survey& survey);
  void copy_contents(Survey& survey, std::span<const std::shared_ptr<Survey>> baselines);

  ObjectKinds kinds_;
  WriteWatch writes_;  // since just before the last full survey
  std::shared_ptr<Survey> last_;
  std::shared_ptr<Survey> last_full_;
  bool has_resting_ = false;
  std::vector<py::object> lively_;
  Clock::time_point next_full_;
  Clock::time_point next_optional_;
  Clock::time_point began_ = Clock::now();
  Clock::duration spent_{};
  bool was_found_slow_ = false;
};

}  // namespace polder::python
