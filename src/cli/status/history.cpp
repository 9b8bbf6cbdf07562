#include "cli/status/history.hpp"

#include <fstream>

#include "agent/output/reporter.hpp"

namespace polder {

History::History(const std::filesystem::path& directory, std::size_t capacity, bool with_saves)
    : file_(directory / kHistoryFile), capacity_(capacity), with_saves_(with_saves) {}

const std::deque<Json>& History::read() {
  std::ifstream file(file_);
  file.seekg(offset_);
  // A last line without its end is still being written.
  for (std::string line; std::getline(file, line) && !file.eof(); offset_ += std::ssize(line) + 1) {
    // Nearly all of a long history is saves, so they are passed over without being parsed.
    if (!with_saves_ && line.find(R"(save","pod")") != line.npos) continue;
    Json event = Json::parse(line, nullptr, false);
    if (!event.is_object() || !event["time"].is_number()) continue;
    events_.push_back(std::move(event));
    if (events_.size() > capacity_) events_.pop_front();
  }
  return events_;
}

Superstep last_job_save(const std::filesystem::path& directory) {
  std::ifstream file(directory / kHistoryFile);
  std::string last;
  for (std::string line; std::getline(file, line);) {
    for (const char* kind : {R"("kind":"plan")", R"("kind":"job_save")", R"("kind":"finish")"}) {
      if (line.find(kind) != line.npos) last = line;
    }
  }
  const Json event = Json::parse(last, nullptr, false);
  const bool names_one = event.contains("superstep") && event["superstep"].is_number_unsigned();
  return names_one ? Superstep{event["superstep"].get<std::uint64_t>()} : Superstep{};
}

}  // namespace polder
