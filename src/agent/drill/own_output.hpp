// What workers write to standard output and standard error, as noted for `polder check`.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

#include "model/ids.hpp"

namespace polder {

struct OwnLine {
  Rank rank{};
  std::string text;
};

// Of all agents that had this folder for their evidence.
std::vector<OwnLine> read_own_output(const std::filesystem::path& evidence);

// What a killed worker wrote after its last mark is left out, since its successor writes it again.
class OwnOutputRecorder {
 public:
  enum class Stream : bool { kOutput, kError };

  OwnOutputRecorder(const std::filesystem::path& evidence, const std::string& machine);

  // Returns whether the line is the program's own, and says anything.
  bool take(Rank rank, Stream stream, std::string_view line);
  void note_exit(Rank rank);
  void note_kill(Rank rank) { unmarked_.erase(rank); }

 private:
  void write(Rank rank, std::vector<std::string>& lines);

  std::ofstream file_;
  std::map<Rank, std::map<Stream, std::vector<std::string>>> unmarked_;
};

}  // namespace polder
