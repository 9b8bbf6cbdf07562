// The modules and libraries that each process on this machine has read.
#pragma once

#include <csignal>

#include <unordered_set>

#include "files/inputs/files/contents.hpp"

namespace polder::inputs {

class Process {
 public:
  bool has_seen(std::string_view name) const { return seen_.contains(digest_of_text(name)); }
  bool sees_first(std::string_view name) { return seen_.insert(digest_of_text(name)).second; }

 private:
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
