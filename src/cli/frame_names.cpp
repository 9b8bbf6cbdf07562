#include "cli/frame_names.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>
#include <utility>

#include "model/errors.hpp"
#include "os/process/process.hpp"

namespace polder {
namespace {

constexpr unsigned kMostSeconds = 10;  // a crashed worker's pod waits for this
constexpr std::size_t kLongestName = 160;

using Frame = std::pair<std::string, std::string>;  // a file, and an address in it
using Names = std::map<Frame, std::vector<std::string>>;

// A frame has several names if calls were inlined, and none without addr2line.
void look_up(const std::string& file, const std::set<std::string>& addresses, Names& names) try {
  std::vector<std::string> command{"addr2line", "-aCfi", "-e", file};
  command.insert(command.end(), addresses.begin(), addresses.end());
  const std::vector<std::string> lines = output_of(command);
  Frame frame{file, ""};
  for (std::size_t at = 0; at + 1 < lines.size(); ++at) {
    if (lines[at].starts_with("0x")) {
      frame.second = fmt::format("{:#x}", std::stoull(lines[at], nullptr, 16));
      continue;
    }
    std::string function = lines[at];
    if (function.size() > kLongestName) function.replace(kLongestName, function.npos, "...");
    const std::string& place = lines[++at];
    const bool has_line = !place.ends_with(":?") && !place.ends_with(":0");
    if (has_line) {
      names[frame].push_back(fmt::format("{} at {}", function, place.substr(0, place.find(" ("))));
    } else if (function != "??") {
      names[frame].push_back(fmt::format("{} in {}", function, file));
    }
  }
} catch (const UsageError&) {
  return;
}

}  // namespace

int print_named_frames(const std::vector<std::string>& frames) {
  ::alarm(kMostSeconds);
  std::map<long, std::vector<Frame>> threads;
  std::map<std::string, std::set<std::string>> addresses;  // by file
  for (const std::string& text : frames) {
    std::istringstream words(text);
    long thread = 0;
    Frame frame;
    if (!std::getline(words >> thread >> frame.second >> std::ws, frame.first) ||
        !frame.second.starts_with("0x"))
      continue;
    addresses[frame.first].insert(frame.second);
    threads[thread].push_back(std::move(frame));
  }
  Names names;
  for (const auto& [file, in_file] : addresses) look_up(file, in_file, names);

  std::map<std::vector<Frame>, std::size_t> unprinted;  // with the number of threads there
  for (const auto& [thread, stack] : threads) ++unprinted[stack];
  for (const auto& [thread, stack] : threads) {
    const std::size_t count = std::exchange(unprinted[stack], 0);
    if (count == 0) continue;
    fmt::print("stack of thread {}{}:\n", thread,
               count > 1 ? fmt::format(" and {} more", count - 1) : "");
    for (std::size_t number = 0; const Frame& frame : stack) {
      if (!names.contains(frame)) names[frame] = {frame.second + " in " + frame.first};
      for (const std::string& name : names[frame]) fmt::print("  #{} {}\n", number++, name);
    }
  }
  return 0;
}

}  // namespace polder
