// How much has been appended to a file. Text counts in lines, since a line that is written again
// may have another length, as with a time in it. The preloaded library uses this too.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace polder::input_socket {

struct Tally {
  std::uint64_t bytes = 0;
  std::uint64_t lines = 0;
  std::uint64_t tail_bytes = 0;  // after the last line
  std::uint64_t is_binary = 0;

  static Tally of(std::string_view data) {
    return {data.size(), static_cast<std::uint64_t>(std::count(data.begin(), data.end(), '\n')),
            data.size() - (data.rfind('\n') + 1), data.find('\0') != data.npos ? 1U : 0U};
  }

  void add(const Tally& more) {
    bytes += more.bytes;
    lines += more.lines;
    tail_bytes = (more.lines > 0 ? 0 : tail_bytes) + more.tail_bytes;
    is_binary |= more.is_binary;
  }

  bool is_short_of(const Tally& goal) const {
    if (goal.is_binary != 0) return bytes < goal.bytes;
    return lines < goal.lines || (lines == goal.lines && tail_bytes < goal.tail_bytes);
  }

  // How many of these bytes come before the goal.
  std::size_t way_to(const Tally& goal, std::string_view data) const {
    if (!is_short_of(goal)) return 0;
    if (goal.is_binary != 0) return std::min<std::size_t>(data.size(), goal.bytes - bytes);
    std::size_t at = 0;
    for (std::uint64_t line = lines; line < goal.lines; ++line) {
      at = data.find('\n', at) + 1;
      if (at == 0) return data.size();
    }
    const std::size_t tail = goal.tail_bytes - (lines == goal.lines ? tail_bytes : 0);
    return std::min({data.size(), data.find('\n', at), at + tail});
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(bytes, lines, tail_bytes, is_binary);
  }
};

}  // namespace polder::input_socket
