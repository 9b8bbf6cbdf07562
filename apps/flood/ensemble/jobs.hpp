// Each member is a job of its own, so `polder run` alone decides whether it is to be begun, resumed
// or left as it has finished (journal/flood-ensembles.md).
#pragma once

#include <csignal>

#include "ensemble/members.hpp"

namespace flood {

using Words = std::vector<std::string>;

struct Jobs {
  std::filesystem::path scenario;
  std::filesystem::path out;
  Words run_options;  // of `polder run`
};

// While it lives, signals to stop wait for the calls below. Make it before any thread.
class HeldSignals {
 public:
  HeldSignals();
  ~HeldSignals();
  HeldSignals(const HeldSignals&) = delete;
  HeldSignals& operator=(const HeldSignals&) = delete;

  // Runs one of Polder's programs, and passes such signals on to it. Returns its exit status, or
  // that of a halt once any has come.
  int run(const std::string& program, Words arguments) const;

 private:
  sigset_t held_{};
  sigset_t before_{};
};

// Both return an exit status as of `polder run`, and throw InputError. A member that fails does not
// keep the others from running.
int run_members(Jobs jobs, std::span<const Member> members, const HeldSignals& signals);
int check_members(const Jobs& jobs, std::span<const Member> members, const HeldSignals& signals);

}  // namespace flood
