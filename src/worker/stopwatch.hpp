#pragma once

#include "model/ids.hpp"

namespace polder::worker {

// Adds its lifetime to a total.
class Stopwatch {
 public:
  explicit Stopwatch(Duration& total) : total_(total) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() { total_ += elapsed(); }
  Duration elapsed() const { return Time::clock::now() - started_; }

 private:
  Duration& total_;
  Time started_ = Time::clock::now();
};

}  // namespace polder::worker
