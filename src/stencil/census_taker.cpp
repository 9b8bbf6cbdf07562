#include "stencil/census_taker.hpp"

#include "polder/field_holder.hpp"
#include "stencil/saved_form.hpp"

namespace polder::stencil {

void CensusTaker::give(core::StepId step, const std::optional<Account>& account) {
  borrowed_ = chars_in(worker_.get_state(step, state_));
  has_given_ = account.has_value();
  core::go_on_after_swap(worker_, step);
  worker_.all_gather(step, state_, bytes_in(account ? as_part(*account) : ""));
}

std::vector<Account> CensusTaker::take(core::StepId step) {
  std::vector<Account> accounts;
  for (Bytes rest = has_given_ ? worker_.get_state(step, state_) : Bytes{}; !rest.empty();)
    accounts.push_back(take_part<Account>(rest));
  worker_.set_state(step, state_, bytes_in(borrowed_), false);
  return accounts;
}

}  // namespace polder::stencil
