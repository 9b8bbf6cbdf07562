// Workers in lockstep read from the same machines at nearly the same moment. If the first waits for
// the others, all their queries to one machine share a packet and a wake-up, and so do the answers.
#pragma once

#include <set>
#include <utility>

#include "model/ids.hpp"

namespace polder {

class QueryBatcher {
 public:
  // Notes a read that goes to many machines. Returns whether others are about to follow it.
  bool expects_more_after(Rank reader, Time now) {
    if (now - began_ > kTogether || readers_.contains(reader)) {
      repeats_ = readers_.size() == usual_size_ ? repeats_ + 1 : 0;
      usual_size_ = std::exchange(readers_, {}).size();
      began_ = now;
    }
    readers_.insert(reader);
    return repeats_ >= kTrustedRepeats && readers_.size() < usual_size_;
  }

 private:
  static constexpr Duration kTogether = std::chrono::milliseconds(1);
  // Waiting in vain costs up to one turn of the machine, so the pattern must have held for longer.
  static constexpr std::size_t kTrustedRepeats = 16;

  Time began_;
  std::set<Rank> readers_;
  std::size_t usual_size_ = 0;
  std::size_t repeats_ = 0;
};

}  // namespace polder
