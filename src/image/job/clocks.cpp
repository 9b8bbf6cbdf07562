#include "image/job/clocks.hpp"

namespace polder::image {
namespace {

using namespace std::chrono_literals;

Nanoseconds duration_of(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

}  // namespace

timespec to_timespec(Nanoseconds time) { return {time / 1s, time % 1s / 1ns}; }
timeval to_timeval(Nanoseconds time) { return {time / 1s, time % 1s / 1us}; }

timespec time_between(Nanoseconds now, const timespec& moment) {
  return to_timespec(std::max(duration_of(moment) - now, 0ns));
}

Nanoseconds Clocks::read_afresh(clockid_t clock) {
  timespec time{};
  // A negative number names the processor time of a process or thread, by an id of the image.
  ::clock_gettime(clock < 0 ? CLOCK_PROCESS_CPUTIME_ID : clock, &time);
  const Nanoseconds now = duration_of(time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI) return now;
  const Nanoseconds last = last_readings_.try_emplace(clock, now).first->second;
  return now + leads_.try_emplace(clock, last - now).first->second;
}

Nanoseconds Clocks::read(clockid_t clock) {
  const Nanoseconds now = log_.get({ObservedLog::Topic::kClock, std::max(clock, -1)},
                                   [&] { return read_afresh(clock); });
  last_readings_[clock] = now;
  if (log_.is_replaying()) {
    leads_.erase(clock);
    read_afresh(clock);
  }
  return now;
}

void Clocks::prepare_save() {
  for (auto& [clock, reading] : last_readings_) reading = read_afresh(clock);
}

void Clocks::restore() {
  for (const auto& [clock, reading] : last_readings_) read_afresh(clock);
}

timespec Clocks::time_until(clockid_t clock, const timespec& moment) {
  return time_between(read_afresh(clock), moment);
}

}  // namespace polder::image
