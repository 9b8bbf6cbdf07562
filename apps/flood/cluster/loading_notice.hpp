#pragma once

#include <memory>
#include <thread>

#include "core/problem.hpp"

namespace flood {

// Tells every few seconds how far this machine has come with its inputs, for as long as it lives.
class LoadingNotice {
 public:
  LoadingNotice();

  // The same problem, but this hears of what is read from it.
  Problem watched(Problem problem) const;

  void set_own_cells(std::size_t count) const;

 private:
  struct Progress;

  std::shared_ptr<Progress> progress_;
  std::jthread teller_;
};

}  // namespace flood
