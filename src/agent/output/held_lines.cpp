#include "agent/output/held_lines.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <regex>

#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder {

namespace fs = std::filesystem;

std::vector<HeldLines> held_lines(const fs::path& folder) {
  static const std::regex kPlace("([0-9a-f]{16})-([0-9a-f]{16})-([0-9]{1,18})");
  std::vector<HeldLines> all;
  for (const fs::path& path : folder.empty() ? std::vector<fs::path>() : list_directory(folder)) {
    const std::string name = path.filename();
    if (!name.starts_with(kHeldPrefix)) continue;
    const std::string place = name.substr(kHeldPrefix.size());
    if (std::smatch parts; std::regex_match(place, parts, kPlace)) {
      all.push_back({{JobId{std::stoull(parts[1], nullptr, 16)}, std::stoull(parts[2], nullptr, 16),
                      std::stoull(parts[3])},
                     path});
    }
  }
  std::ranges::sort(all);
  return all;
}

std::error_code hold_lines(const fs::path& folder, LinePlace place, std::string_view lines) try {
  for (const HeldLines& held : held_lines(folder)) {
    const LinePlace end = held.place + fs::file_size(held.path);
    if (place < held.place || place > end) continue;
    return append_durably(held.path, lines.substr(std::min(end.byte - place.byte, lines.size())));
  }
  write_durably(folder / fmt::format("{}{:016x}-{:016x}-{}", kHeldPrefix, index(place.job),
                                     place.run, place.byte),
                lines);
  return {};
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace polder
