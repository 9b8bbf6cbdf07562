#include "worker/saves/old_loop_source.hpp"

#include <filesystem>
#include <fstream>
#include <regex>

namespace polder::worker {

namespace fs = std::filesystem;

bool shows_no_jump(const std::string& source) {
  const auto begins_with = [&](const char* pattern) {
    return std::regex_search(source, std::regex(pattern), std::regex_constants::match_continuous);
  };
  if (begins_with(R"(\s*\w+(\.|->)advance\()")) return true;  // the loops of a stencil
  if (!begins_with(R"(\s*(for|POLDER_FOR)\s*\()")) return false;
  // Comments and literals are taken whole, so that their brackets do not count.
  const std::regex token(R"(//.*|/\*[^]*?\*/|"(\\.|[^"\\])*"|'(\\.|[^'\\])'|\w+|\S)");
  const std::regex doubt(R"(return|co_return|goto|\w*longjmp|#|\\|R|(?!POLDER_)[A-Z][A-Z\d_]+)");
  int depth = 0;
  bool may_end = false;
  for (std::sregex_iterator at(source.begin(), source.end(), token), end; at != end; ++at) {
    const std::string word = at->str();
    if (word.starts_with("//") || word.starts_with("/*")) continue;
    if (may_end && word != "else" && word != "catch" && word != "while") return true;
    if (std::regex_match(word, doubt)) return false;
    depth += word == "(" || word == "{" ? 1 : word == ")" || word == "}" ? -1 : 0;
    may_end = depth == 0 && (word == ";" || word == "}");
  }
  return false;
}

// A relative name begins where the compiler ran, which is here or above the executable, if
// anywhere.
bool source_shows_no_jump(core::Site site) {
  std::error_code missing;
  const fs::path executable = fs::read_symlink("/proc/self/exe", missing);
  fs::path file = site.file;
  for (fs::path folder = executable; !fs::exists(file, missing) && folder.has_relative_path();)
    file = (folder = folder.parent_path()) / site.file;
  if (fs::last_write_time(file, missing) > fs::last_write_time(executable, missing)) return false;
  std::ifstream lines(file);
  std::string source;
  std::uint32_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    if (++number >= site.line) source += line + '\n';
  }
  return shows_no_jump(source);
}

}  // namespace polder::worker
