#pragma once

#include <deque>
#include <filesystem>

#include "cli/status/status_json.hpp"

namespace polder {

// Follows a job's events.jsonl as it grows, and keeps the newest events.
class History {
 public:
  History(const std::filesystem::path& directory, std::size_t capacity, bool with_saves);

  const std::deque<Json>& read();

 private:
  std::filesystem::path file_;
  std::size_t capacity_;
  bool with_saves_;
  std::string first_line_;
  std::streamoff offset_ = 0;
  std::deque<Json> events_;
};

// The job save that the last run in this directory left, by its history. Zero if it finished.
Superstep last_job_save(const std::filesystem::path& directory);
bool has_last_job_finished(const std::filesystem::path& directory);

// The last that a run has announced and no later one has given up. A halt's saves are none.
Superstep last_announced_save(const std::filesystem::path& directory);

}  // namespace polder
