#pragma once

#include <functional>
#include <memory>
#include <polder/polder.hpp>

#include "cluster/frames.hpp"
#include "core/problem.hpp"
#include "core/results.hpp"

namespace flood {

using OpenResults = std::function<std::unique_ptr<Results>()>;

// Sees the problem as it will be run, which differs if an earlier release began the job. May throw.
using Approve = std::function<void(const Problem& problem, bool is_inherited)>;

// Runs a whole forecast as one worker of `job`, and prints its summary. Without `open_results`, it
// keeps nothing but the state. `frame_store` is used only if the problem asks for frames, and
// `bulletins` only if it has feeds. Throws InputError.
void run_forecast(polder::Job& job, const Problem& problem, std::optional<Index> exchange_every,
                  const OpenResults& open_results, const FrameStore& frame_store = {},
                  Bulletins* bulletins = nullptr, const Approve& approve = {});

}  // namespace flood
