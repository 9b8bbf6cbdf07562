// What each process on this machine has looked at.
#pragma once

#include <csignal>

#include <set>
#include <unordered_map>

#include "agent/inputs/files/contents.hpp"

namespace polder::inputs {

class Process {
 public:
  std::int64_t first_seen_ns() const { return first_seen_ns_; }
  bool has_seen(std::string_view name) const { return looks_.contains(digest_of_text(name)); }
  std::uint64_t look_at(std::string_view name) { return ++looks_[digest_of_text(name)]; }
  bool sees_first(std::string_view name) { return look_at(name) == 1; }

  std::set<std::string> misjudged;  // arguments of which it was last told an earlier size

 private:
  std::int64_t first_seen_ns_ = now_ns();
  std::unordered_map<std::uint64_t, std::uint64_t> looks_;  // how many, by digest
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
