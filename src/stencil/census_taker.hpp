// Gathers the accounts of a census on the round of a swap, so that it adds no round of its own.
#pragma once

#include "polder/core.hpp"
#include "stencil/census.hpp"

namespace polder::stencil {

class CensusTaker {
 public:
  // It borrows a state for that round. One of its own could not be declared in a job that an
  // earlier release began.
  CensusTaker(core::Worker& worker, core::StateId state) : worker_(worker), state_(state) {}

  // Every worker calls the first just before the swap, and the second after it. Only captains give
  // an account, or are given any.
  void give(core::StepId step, const std::optional<Account>& account);
  std::vector<Account> take(core::StepId step);

 private:
  core::Worker& worker_;
  core::StateId state_;
  std::string borrowed_;
  bool has_given_ = false;
};

}  // namespace polder::stencil
