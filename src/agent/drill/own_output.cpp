#include "agent/drill/own_output.hpp"

#include <iomanip>

#include "model/environment.hpp"

namespace polder {
namespace {

std::filesystem::path folder_beside(std::filesystem::path evidence) {
  return evidence += "-of-output";
}

}  // namespace

std::vector<OwnLine> read_own_output(const std::filesystem::path& evidence) {
  std::vector<OwnLine> lines;
  std::error_code no_agent_started;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(folder_beside(evidence), no_agent_started)) {
    std::ifstream file(path);
    std::string text;
    for (std::size_t rank = 0; file >> rank >> std::quoted(text);)
      lines.push_back({static_cast<Rank>(rank), text});
  }
  return lines;
}

OwnOutputRecorder::OwnOutputRecorder(const std::filesystem::path& evidence,
                                     const std::string& machine) {
  create_directories(folder_beside(evidence));
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.open(folder_beside(evidence) / machine, std::ios::app);
}

bool OwnOutputRecorder::take(Rank rank, Stream stream, std::string_view line) {
  if (line.empty()) return false;
  std::vector<std::string>& lines = unmarked_[rank][stream];
  if (line == kOutputMark) {
    write(rank, lines);
    return false;
  }
  lines.emplace_back(line);
  return true;
}

void OwnOutputRecorder::note_exit(Rank rank) {
  for (auto& [stream, lines] : unmarked_[rank]) write(rank, lines);
}

void OwnOutputRecorder::write(Rank rank, std::vector<std::string>& lines) {
  for (const std::string& line : lines) file_ << index(rank) << ' ' << std::quoted(line) << '\n';
  file_.flush();
  lines.clear();
}

}  // namespace polder
