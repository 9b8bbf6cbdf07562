#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace flood {

// Collects a user's mistakes, so that all can be mended before the next try.
class Mistakes {
 public:
  // Runs `read`, and notes its InputError, which has a line for each mistake. False if it failed.
  bool attempt(const std::function<void()>& read);

  // Within an attempt, for what an earlier one should have given. Without it, this attempt ends
  // too, and adds no mistake that only follows from the other.
  template <class T>
  static T& given(std::optional<T>& value) {
    if (!value) throw FollowsOn();
    return *value;
  }

  bool any() const { return !lines_.empty(); }

  // Throws an InputError with a line for each.
  void refuse_if_any() const;

 private:
  struct FollowsOn : std::exception {};

  std::vector<std::string> lines_;
};

}  // namespace flood
