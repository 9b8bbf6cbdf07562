// For the files that define Worker's calls.
#pragma once

#include <fmt/core.h>

#include "worker/worker.hpp"

namespace polder::worker {

using core::ArrayId;
using core::MailboxId;
using core::StateId;
using core::StepId;

template <class Call>
auto Worker::checked(Call call) {
  std::string mistake;
  try {
    return call();
  } catch (const UsageError& error) {
    mistake = error.what();
  }
  fail(mistake);  // outside the handler, as a port may switch fibers
}

template <class Call>
auto Worker::running(Call call) {
  if (status_ == Status::kFinished) fail("the job was used after finish()");
  if (status_ == Status::kObserving) {
    fail(
        "the function given to observe() called Polder. A replay skips it, so make the call "
        "outside");
  }
  if (status_ != Status::kRunning) {
    fail("an exception left this superstep before its boundary. Catch it inside the loop's body");
  }
  return checked(call);
}

template <class Call>
auto Worker::declaration(Call call) {
  const auto declared = running([&] {
    if (!loops_.outside_loops()) throw UsageError("declarations must come outside all loops");
    return call();
  });
  checked([&] { supersteps_.check_declaration(); });
  return declared;
}

template <class Call>
void Worker::effect(StepId step, Call call) {
  running([&] {
    if (step == StepId{}) throw UsageError("only a superstep may write");
    LoopFrame& frame = loops_.find(step);
    if (!loops_.reentering()) call(frame);
  });
}

template <class Call>
std::optional<Bytes> Worker::journalled(StepId step, std::uint64_t source, Call call,
                                        Reread reread) {
  return running([&]() -> std::optional<Bytes> {
    loops_.find(step);
    if (loops_.reentering()) return loops_.replay(source);
    const Bytes value = call();
    loops_.journal().record(source, value, std::move(reread));
    return value;
  });
}

}  // namespace polder::worker
