#include "protocol/lifecycle/ending_proposal.hpp"

#include "model/codec.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

// A halt or a failure that dies with its finder is found again, so it waits only for an election.
constexpr Duration kLongestElection = 1s;

}  // namespace

bool EndingProposal::think() {
  const bool has_finished = ending_.outcome == Outcome::kFinished;
  if (repeating_.allows(context_.now, kHeartbeat)) {
    Transaction transaction{.expect = {{keys::kEnding, 0}},
                            .put = {{keys::kEnding, encode(ending_).header}}};
    // A machine that has been replaced without its knowledge may not halt the job. That the job has
    // finished is true whoever says it.
    if (!has_finished) {
      transaction.expect[context_.directory.view_key(own_)] =
          index(context_.roster->view(own_).number);
    }
    context_.emit(effect::Transact{std::move(transaction)});
  }
  return context_.now - began_ < (has_finished ? context_.settings.cut_off / 2 : kLongestElection);
}

}  // namespace polder
