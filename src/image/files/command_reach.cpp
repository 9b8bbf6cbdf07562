#include "image/files/command_reach.hpp"

#include <algorithm>
#include <filesystem>
#include <regex>
#include <set>

#include "image/files/real_file.hpp"

namespace polder::image {
namespace {

// A folder among their words stands for nothing in it.
const std::set<std::string> kReadNoFile{"date",   "echo",  "false", "hostname", "mkdir",
                                        "printf", "sleep", "sync",  "true"};
const std::set<std::string> kEndWithTarget{"cp", "ln", "mv"};
const std::set<std::string> kUseNamedFiles{"bzip2", "cat",  "chmod", "gzip", "head", "rm",
                                           "tail",  "test", "touch", "wc",   "xz"};
constexpr std::size_t kMostBytes = 4096;

// Of the parts of a line that `parting` leaves.
std::vector<std::string> split(const std::string& text, const char* parting) {
  const std::regex pattern(parting);
  std::vector<std::string> parts(std::sregex_token_iterator(text.begin(), text.end(), pattern, -1),
                                 {});
  std::erase(parts, "");
  return parts;
}

// False if the command is not understood.
bool add_names(const std::filesystem::path& folder, const std::string& command,
               std::vector<std::string>& named) {
  const std::vector<std::string> words = split(command, "[ \t<>]+");
  if (words.empty()) return true;
  const bool reads_none = kReadNoFile.contains(words[0]);
  const bool has_target = kEndWithTarget.contains(words[0]);
  if (!reads_none && !has_target && !kUseNamedFiles.contains(words[0])) return false;
  for (const std::string& word : std::span(words).subspan(1)) {
    // An option may hold a name, follow links, or move the target.
    if (!reads_none && word.starts_with('-') &&
        word.find_first_not_of("-0123456789cdfknprsv") != std::string::npos)
      return false;
    const std::string path = real_path(folder / word);
    const bool is_target = reads_none || (has_target && &word == &words.back());
    if (!is_target || !S_ISDIR(status_unseen(path).mode)) named.push_back(path);
  }
  return true;
}

}  // namespace

CommandReach::CommandReach(const std::string& folder, const std::string& line) {
  if (line.size() > kMostBytes || line.find_first_of("*?[$`~{(\\") != std::string::npos) return;
  // Quotes may stand around one word, or around the text of `echo`.
  std::string plain = std::regex_replace(line, std::regex("[0-9]?>&[0-9]"), "");
  plain = std::regex_replace(plain, std::regex(R"(\b(echo|printf) +('[^']*'|"[^"]*"))"), "$1 ");
  plain = std::regex_replace(plain, std::regex(R"((['"])([^'" \t\n;&|<>]*)\1)"), "$2");
  if (plain.find_first_of("'\"") != std::string::npos) return;
  std::vector<std::string> named;
  for (const std::string& command : split(plain, "[;&|\n]")) {
    if (!add_names(folder, command, named)) return;
  }
  named_ = std::move(named);
}

// `gzip -d a` opens a.gz.
bool CommandReach::may_include(const std::string& real_path) const {
  return !named_ || std::ranges::any_of(*named_, [&](const std::string& name) {
    return is_within(real_path, name) || real_path.starts_with(name + '.');
  });
}

}  // namespace polder::image
