#pragma once

#include <stdexcept>
#include <string>

namespace polder::changes {

// No replay of one pod can be shown to be exact, so all go back to the job save. Throw it on the
// loop that answers workers' questions. Nothing that they say leaves the machine from then on.
// See protocol/lifecycle/going_back.hpp.
struct MustGoBack : std::runtime_error {
  // `why` is a sentence without its full stop.
  explicit MustGoBack(const std::string& why, bool miswritten = false)
      : std::runtime_error(why), may_have_miswritten(miswritten) {}

  bool may_have_miswritten;  // as in Ending
};

}  // namespace polder::changes
