// A job's status for programs.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/status/job_status.hpp"

namespace polder {

using Json = nlohmann::ordered_json;

Json status_json(const JobStatus& job);

// Never throws: bytes that are not UTF-8, as in a program's message, are replaced.
std::string to_text(const Json& json);

// In Prometheus's text format.
std::string status_metrics(const JobStatus& job);

}  // namespace polder
