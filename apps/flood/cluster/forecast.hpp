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

// A forecast, as one worker is given it. A worker that holds no cells may never ask for the
// problem, nor then for anything else.
struct Commission {
  std::function<const Problem&()> problem;
  bool is_read_from_files = false;
  std::function<bool()> may_be_hot_start = [] { return false; };  // quick, and alike on all
  std::optional<Index> exchange_every;
  OpenResults open_results;               // without it, nothing is kept but the state
  FrameStore frame_store;                 // used only if the problem asks for frames
  std::function<Bulletins&()> bulletins;  // may be unset. Used only if the problem has feeds
  Approve approve;
  std::function<void()> read_as_0_4;  // ends the life of any problem that was given
  // Throws unless the job's tables so far name the problem's gauges, lines and structures.
  std::function<void()> require_earlier_names = [] {};
};

// Runs a whole forecast as one worker of `job`, and prints its summary. Throws InputError.
void run_forecast(polder::Job& job, const Commission& commission);

}  // namespace flood
