// Watched keys that are to be created, on their way to the store. Many machines may want the same
// ones, so each envoy and keeper merges them, and drops those that it has heard of. Nobody answers:
// the machine that wants a key repeats it until it hears of it.
#pragma once

#include "protocol/store/pace.hpp"
#include "protocol/store/watched_keys.hpp"

namespace polder::store {

class Notices {
 public:
  Notices(const Time& now, const WatchedKeys& watched, std::size_t most_followers)
      : now_(now), watched_(watched), most_followers_(most_followers) {}

  void add(Values values) { waiting_.merge(values); }
  bool empty() const { return waiting_.empty(); }

  // Both may be empty. The second leaves out what has just been passed on.
  Values take_batch(Duration rest_after_it);
  Values take_batch_to_pass_on();

  // Grows whenever a key is passed on again, so that it can go another way.
  std::size_t repeats() const { return repeats_; }

 private:
  const Time& now_;
  const WatchedKeys& watched_;
  std::size_t most_followers_;
  Values waiting_;
  std::map<std::string, Time> passed_on_;  // and not heard of since
  std::size_t repeats_ = 0;
  Pace pace_{std::chrono::seconds(1)};
};

}  // namespace polder::store
