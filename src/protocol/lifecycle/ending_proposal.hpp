// A machine's finding that the job is over, on its way into the control store. Nobody acts on an
// ending before the store has it, so one that dies with its finder has sent no spare home, and of
// two findings only one is ever heard.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class EndingProposal {
 public:
  EndingProposal(Context& context, Pod own, Ending ending)
      : context_(context), own_(own), ending_(std::move(ending)) {}

  const Ending& ending() const { return ending_; }

  // Call it until the store announces an ending. False once the store is given up: it may be what
  // has failed, and then the finding is all that there is.
  bool think();

 private:
  Context& context_;
  Pod own_;
  Ending ending_;
  Time began_ = context_.now;
  Throttle repeating_;
};

}  // namespace polder
