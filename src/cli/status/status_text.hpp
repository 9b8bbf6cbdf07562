// A job's status in words.
#pragma once

#include "cli/status/job_status.hpp"

namespace polder {

std::string_view name_of(JobState state);

// As in "1 pod" and "3 pods".
std::string counted(std::size_t count, std::string_view noun);

// As in "2 h 05 min".
std::string format_duration(Duration duration);

// The last message of a run.
enum class StartOver : std::uint8_t { kUnknown, kGiven, kNotGiven };  // to the job's command
std::string describe(const Ending& ending, StartOver flag = StartOver::kUnknown);

std::string progress_line(const JobStatus& job);

// Empty if nobody is being waited for.
std::string describe_waiting(const JobStatus& job);

// What `polder status` prints.
std::string why_text(const JobStatus& job);  // one line, for `--why`
std::string status_text(const JobStatus& job);

}  // namespace polder
