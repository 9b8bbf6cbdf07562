// A *trace* is a note of something that a worker is about to do outside the job. It is made as an
// observed value, and so is on the job's disks once the worker has awaited its causes. Unlike other
// such values, it outlives job saves and resumes that observe afresh.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace polder {

// By name. Of two traces of one name, the job keeps the one with the greater text.
using Traces = std::map<std::string, std::string>;

std::string as_observed_value(const Traces& traces);
Traces traces_in(std::string_view observed_value);  // none in any other value

}  // namespace polder
