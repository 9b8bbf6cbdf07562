// Where a pod's own replay cannot be shown to be exact, all pods go back to the job save. That is a
// halt which resumes by itself, and from no pod's own save. See journal/going-back.md.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// Its version is the last run that ended so. Its value counts such runs since a new job save.
inline constexpr const char* kWentBackEntry = "files.went_back";
// Its version is the last such run that may have written wrong bytes. Its value is that job save.
inline constexpr const char* kMiswrittenEntry = "files.miswritten";
// Its version is the last run that a stop has ended with all its notes on files written.
inline constexpr const char* kStoppedEntry = "files.stopped";

// After so many times from one job save, the halt is the user's to resume.
inline constexpr std::uint32_t kMostTimesBack = 5;

void go_back(Context& context, const input::MustGoBack& cause);

// For every ending, before the machine's last record is written.
void record_going_back(Context& context, const Ending& ending);

bool has_gone_back(const DiskRecord& last);  // that run, so only lines may be resumed
bool has_ever_gone_back(const Plan& plan);
bool may_write_otherwise(const Plan& plan);  // beyond its origins, than some earlier run has
bool follows_a_stop(const Plan& plan);

// Whatever --resume-attempts says, and without using one up.
bool resumes_at_once(const Ending& ending);

}  // namespace polder
