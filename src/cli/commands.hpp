// The commands that act on a job from outside. Each returns its exit status, or throws UsageError.
#pragma once

#include "cli/status/job_status.hpp"

namespace polder {

enum class StatusForm : std::uint8_t { kText, kJson, kWhy };
int show_status(const std::filesystem::path& directory, StatusForm form);
int follow_status(const std::filesystem::path& directory, StatusForm form,
                  std::chrono::duration<double> every);  // until it is ended
int serve_status(const std::filesystem::path& directory, const std::string& address);

// These return once it is done.
int stop_job(const std::filesystem::path& directory);
int finish_job(const std::filesystem::path& directory);
int show_stack(const std::filesystem::path& directory, std::uint32_t rank);
int drain_machine(const std::filesystem::path& directory, const std::string& name);

}  // namespace polder
