#include "worker/loops/observer.hpp"

#include "model/errors.hpp"

namespace polder::worker {

void Observer::skip_to(std::uint64_t ordinal) {
  while (next_ < earlier_.size() && earlier_[next_].position.ordinal() < ordinal)
    earlier_[next_++] = {};
}

std::optional<std::vector<std::byte>> Observer::next(const Position& position) {
  skip_to(position.ordinal());
  if (next_ == earlier_.size()) return std::nullopt;
  return to_bytes(earlier_[next_].value);
}

std::optional<std::vector<std::byte>> Observer::last() const {
  if (next_ == earlier_.size()) return std::nullopt;
  return to_bytes(earlier_.back().value);
}

Bytes Observer::observe(const Position& position, const core::Observation& look) {
  const std::uint64_t ordinal = position.ordinal();
  skip_to(ordinal);
  if (next_ == earlier_.size()) {
    value_ = look();
    if (agent_.keeps_observed()) {
      agent_.send(from_worker::Observed{position, to_blob(value_, agent_.allocator()), derives_});
    } else if (!std::exchange(has_observed_, true)) {
      agent_.send(from_worker::Observed{position});  // so that a resume knows that it may differ
    }
  } else if (earlier_[next_].position.ordinal() == ordinal) {
    value_ = to_bytes(std::exchange(earlier_[next_++], {}).value);
  } else {
    throw UsageError(
        "the program is not deterministic: a replay calls observe() where the first execution did "
        "not. Whether to observe must not depend on a clock, only the value may");
  }
  return value_;
}

}  // namespace polder::worker
