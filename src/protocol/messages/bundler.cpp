#include "protocol/messages/bundler.hpp"

namespace polder {

void Bundler::add(const Endpoint& hop, Enclosure letter, bool is_question) {
  Load& load = waiting_[hop.id];
  if (load.bundle.letters.empty()) load.hop = hop;
  load.bundle.letters.push_back(std::move(letter));
  load.has_question = load.has_question || is_question;
}

std::vector<Bundler::Load> Bundler::take_due(Time now) {
  std::vector<Load> due;
  if (waiting_.empty()) return due;
  if (now >= next_beat_) {
    next_beat_ = now + beat_;
    served_.clear();
  }
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto one = next++;
    if (served_.insert(one->first).second) due.push_back(std::move(waiting_.extract(one).mapped()));
  }
  return due;
}

std::optional<Time> Bundler::next_due() const {
  return waiting_.empty() ? std::nullopt : std::optional(next_beat_);
}

}  // namespace polder
