#include "agent/output/held_lines.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <regex>

#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

std::error_code append_durably(const fs::path& path, std::string_view lines) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file) return {errno, std::generic_category()};
  if (const std::error_code error = write_all_or_none(file.get(), lines)) return error;
  return {::fdatasync(file.get()) == 0 ? 0 : errno, std::generic_category()};
}

}  // namespace

std::vector<HeldLines> held_lines(const fs::path& folder) {
  static const std::regex kName(R"(\.polder-held-(\w+)-(\d{1,18}))");
  std::vector<HeldLines> all;
  for (const fs::path& path : list_directory(folder)) {
    const std::string name = path.filename();
    if (std::smatch parts; std::regex_match(name, parts, kName))
      all.push_back({parts[1], std::stoull(parts[2]), path});
  }
  std::ranges::sort(all);
  return all;
}

std::error_code hold_lines(const fs::path& folder, const std::string& run, std::uint64_t place,
                           std::string_view lines) try {
  for (const HeldLines& held : held_lines(folder)) {
    if (held.run != run || held.place > place) continue;
    const std::uint64_t end = held.place + fs::file_size(held.path);
    if (end < place) continue;
    return append_durably(held.path, lines.substr(std::min(end - place, lines.size())));
  }
  write_durably(folder / fmt::format(".polder-held-{}-{}", run, place), lines);
  return {};
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace polder
