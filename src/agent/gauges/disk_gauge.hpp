// Times the writes of saves and records on a machine's own disk.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "model/ids.hpp"

namespace polder {

class DiskGauge {
 public:
  struct Use {
    Duration busy{};            // so far
    Duration for_a_mebibyte{};  // in the last write, or at least in the one under way
  };

  // On the disk's thread.
  void time(std::size_t bytes, const auto& write) {
    begin(bytes);
    const std::unique_ptr<DiskGauge, decltype([](DiskGauge* gauge) { gauge->end(); })> ending(this);
    write();
  }

  Use use() const {
    const std::lock_guard lock(mutex_);
    const Duration running = began_ ? Time::clock::now() - *began_ : Duration();
    return {use_.busy + running, std::max(use_.for_a_mebibyte, running / mebibytes_)};
  }

 private:
  void begin(std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    began_ = Time::clock::now();
    mebibytes_ = static_cast<Duration::rep>(bytes >> 20) + 1;
  }

  void end() {
    const std::lock_guard lock(mutex_);
    const Duration took = Time::clock::now() - std::exchange(began_, std::nullopt).value();
    use_ = {use_.busy + took, took / mebibytes_};
  }

  mutable std::mutex mutex_;
  Use use_;
  std::optional<Time> began_;
  Duration::rep mebibytes_ = 1;
};

}  // namespace polder
