#pragma once

#include <string>
#include <string_view>
#include <unordered_map>

#include "model/ids.hpp"

namespace polder {

// Lets one copy through when many workers say the same thing at about the same time. A worker that
// repeats itself is not silenced. Filters can be chained: one for each machine, then one for all.
class EchoFilter {
 public:
  // A line's speaker is its prefix in square brackets, as in "[pod 1 rank 7] text". All lines
  // without one count as copies when they repeat.
  bool admits(std::string_view line, Time now);

 private:
  struct Heard {
    std::string speaker;
    Time when;
  };
  std::unordered_map<std::size_t, Heard> heard_;  // by the hash of the text
};

}  // namespace polder
