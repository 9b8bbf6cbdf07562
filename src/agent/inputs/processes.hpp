// What each process on this machine has looked at.
#pragma once

#include <csignal>

#include <unordered_set>

#include "agent/inputs/contents.hpp"

namespace polder::inputs {

class Process {
 public:
  std::int64_t first_seen_ns() const { return first_seen_ns_; }
  bool has_seen(std::string_view name) const { return seen_.contains(digest_of_text(name)); }
  bool sees_first(std::string_view name) { return seen_.insert(digest_of_text(name)).second; }

 private:
  std::int64_t first_seen_ns_ = now_ns();
  std::unordered_set<std::uint64_t> seen_;
};

class Processes {
 public:
  // Until the next call.
  Process& operator[](pid_t id) {
    if (!all_.contains(id))
      std::erase_if(all_, [](const auto& one) { return ::kill(one.first, 0) < 0; });
    return all_[id];
  }

 private:
  std::map<pid_t, Process> all_;
};

}  // namespace polder::inputs
