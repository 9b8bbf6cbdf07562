// When a launcher takes its run for ended. All that it knows of the hosts may be out of date.
#pragma once

#include <optional>

#include "protocol/messages/records.hpp"

namespace polder::remote {

struct RunSight {
  std::optional<Ending> reported;  // by the hosts
  bool is_members_word = false;    // a machine with a seat has reported an ending
  std::optional<Ending> failed_start;
  Superstep job_save{};
  bool has_started = false;  // by any report so far
  bool any_awake = false;
  bool is_hidden = false;   // so many machines are silent that the job may be running there
  bool is_lost = false;     // every agent is known to be gone
  bool is_lone = false;     // the job has one machine
  bool is_overdue = false;  // none has been heard at work for the cut-off time
  bool is_stopping = false;
  bool is_interrupted = false;  // by the user's second signal
};

// None while the launcher must go on. With kUnknown the job may be running, and is to be left
// alone. After any other ending, whatever is left of it is to be killed.
std::optional<Ending> find_ending(const RunSight& sight);

Ending out_of_reach(Superstep job_save);

}  // namespace polder::remote
