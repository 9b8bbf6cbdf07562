#include "cli/status/history.hpp"

#include <fstream>

#include "agent/disk/folder.hpp"
#include "agent/output/history_file.hpp"

namespace polder {
namespace {

Json last_word_on_the_job_save(const std::filesystem::path& directory) {
  std::ifstream file(directory / kHistoryFile);
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (names_the_job_save(line)) last = line;
  }
  return Json::parse(last, nullptr, false);
}

Superstep superstep_in(const Json& event) {
  const bool names_one = event.contains("superstep") && event["superstep"].is_number_unsigned();
  return names_one ? Superstep{event["superstep"].get<std::uint64_t>()} : Superstep{};
}

}  // namespace

History::History(const std::filesystem::path& directory, std::size_t capacity, bool with_saves)
    : file_(directory / kHistoryFile), capacity_(capacity), with_saves_(with_saves) {}

const std::deque<Json>& History::read() {
  std::ifstream file(file_);
  std::string first_line;
  std::getline(file, first_line);
  if (std::exchange(first_line_, first_line) != first_line) {  // it has been cut back
    offset_ = 0;
    events_.clear();
  }
  file.seekg(offset_);
  // A last line without its end is still being written.
  for (std::string line; std::getline(file, line) && !file.eof(); offset_ += std::ssize(line) + 1) {
    if (!with_saves_ && tells_of_a_save(line)) continue;
    Json event = Json::parse(line, nullptr, false);
    if (!event.is_object() || !event["time"].is_number()) continue;
    events_.push_back(std::move(event));
    if (events_.size() > capacity_) events_.pop_front();
  }
  return events_;
}

Superstep last_job_save(const std::filesystem::path& directory) {
  return superstep_in(last_word_on_the_job_save(directory));
}

Superstep last_announced_save(const std::filesystem::path& directory) {
  std::ifstream file(directory / kHistoryFile);
  Superstep last{};
  for (std::string line; std::getline(file, line);) {
    const Json event = names_the_job_save(line) ? Json::parse(line, nullptr, false) : Json();
    if (!event.is_object()) continue;
    last = tells_of_a_save(line) ? superstep_in(event) : std::min(last, superstep_in(event));
  }
  return last;
}

bool has_last_job_finished(const std::filesystem::path& directory) {
  const Json event = last_word_on_the_job_save(directory);
  return event.contains("kind") && event["kind"] == "finish";
}

}  // namespace polder
