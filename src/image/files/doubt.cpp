#include "image/files/doubt.hpp"

#include <fmt/core.h>

#include <map>

#include "polder/error.hpp"

namespace polder::image {
namespace {

bool begins_with(std::string_view bytes, const Note& append) {
  return append.size <= bytes.size() && short_digest(bytes.substr(0, append.size)) == append.number;
}

std::size_t longest_append_at(std::string_view bytes, const std::vector<Note>& appends) {
  std::size_t longest = 0;
  for (const Note& append : appends) {
    if (append.size > longest && begins_with(bytes, append)) longest = append.size;
  }
  return longest;
}

}  // namespace

std::optional<std::uint64_t> find_landing(const Change& append, std::uint64_t start,
                                          const std::function<std::vector<Note>()>& appends) {
  const std::uint64_t size = std::max(fresh_status_of(append.target()).size, start);
  const std::string bytes =
      read_at(open_despite_mode(append.target(), O_RDONLY), start, size - start);
  const std::string_view tail = bytes;
  if (tail.empty()) return std::nullopt;

  std::map<std::size_t, std::size_t> landed{{tail.size(), tail.size()}};  // in the tail: start, end
  const std::vector<Note> notes =
      appends();  // after the file, so that they tell of all that it has
  for (const Note& note : notes) {
    if (note.kind != Note::Kind::kLanded || note.offset + note.size <= start) continue;
    const std::size_t place = std::min(std::max(note.offset, start) - start, tail.size());
    if (note.offset < start || note.size > tail.size() - place ||
        begins_with(tail.substr(place), note))
      landed[place] = note.offset + note.size - start;
  }

  std::size_t place = 0;
  for (const auto& [first, end] : landed) {
    while (place < first) {
      const std::string_view gap = tail.substr(place, first - place);
      const std::size_t whole = longest_append_at(gap, notes);
      const bool is_part = append.text.starts_with(gap.substr(0, gap.find_last_not_of('\0') + 1));
      if (gap.substr(0, whole) == append.text) return start + place;
      if (whole == 0 && is_part && first == tail.size()) return start + place;
      if (whole == 0 && (is_part || gap.find(append.text) != gap.npos)) {
        throw UsageError(fmt::format(
            "a fault came while the program appended to {}, and nothing tells whose the bytes from "
            "{} on are. Resume with --accept-changed-inputs, which puts the file back to the save",
            append.path, start + place));
      }
      place += whole > 0 ? whole : gap.size();
    }
    place = std::max(place, end);
  }
  return std::nullopt;
}

}  // namespace polder::image
