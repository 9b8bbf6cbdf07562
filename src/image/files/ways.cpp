#include "image/files/ways.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "image/files/obstacle.hpp"

namespace polder::image {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kEnding = ".way";

// The first part of a relative name that leads to the folder.
std::string way_in(const fs::path& name, const std::string& folder) {
  if (name.is_absolute()) return "";
  fs::path way = ".";
  for (const fs::path& part : name) {
    if (real_path(way) == folder) return way;
    way /= part;
  }
  return real_path(way) == folder ? way : "";
}

}  // namespace

void Ways::note(const Notebook& book, const std::string& name) {
  if (!noted_.emplace(book.folder(), fs::path(name).parent_path() / "").second) return;
  book.enlist(kEnding, real_path(".") + '\0' + way_in(name, book.folder()) + '\0');
}

std::vector<Ways::Way> Ways::ways_to(const std::string& folder) const {
  std::vector<Way> ways;
  for (const std::string& text : Notebook::listed_in(folder, author_, kEnding)) {
    if (std::ranges::count(text, '\0') == 2)
      ways.push_back({text.c_str(), text.c_str() + text.find('\0') + 1});
  }
  return ways;
}

bool Ways::is_copy(const std::string& other, const std::string& folder) const {
  const auto identity = Notebook::identity_in(other, author_);
  return other != folder && identity && identity == Notebook::identity_in(folder, author_);
}

// Release 0.4.0 noted no ways.
bool Ways::is_left_behind(const std::string& folder) {
  const auto [known, is_new] = is_left_behind_.try_emplace(folder, false);
  if (!is_new) return known->second;
  const std::string start = real_path(".");
  if (folder == start) return false;
  const std::vector<Way> ways = ways_to(folder);
  const auto leads_there = [&](const Way& way) {
    return way.path.empty() || way.start == start || real_path(way.path) == folder;
  };
  return known->second =
             ways.empty() ? is_copy(start, folder) : std::ranges::none_of(ways, leads_there);
}

std::optional<std::string> Ways::copy_of(const std::string& folder) const {
  for (const Way& way : ways_to(folder)) {
    if (!way.path.empty() && is_copy(real_path(way.path), folder)) return real_path(way.path);
  }
  return std::nullopt;
}

void Ways::require_no_originals(const std::string& folder, bool is_coming) const {
  const std::string start = real_path(".");
  const auto refuse_if_copy = [&](const std::string& original, const std::string& copy) {
    if (!is_copy(original, copy)) return;
    throw Obstacle(fmt::format(
        "{1} is a copy of {0}, but the program comes to some of its files by absolute paths or "
        "through links. So this run would change the original's. Resume the job where it first "
        "ran. "
        "Or move {0} away, and put a link to the copy in its place",
        original, copy));
  };
  if (is_coming) refuse_if_copy(folder, start);
  for (const Way& way : ways_to(folder)) {
    if (!is_coming && !way.path.empty() &&
        real_path(way.start + '/' + way.path) != real_path(way.path))
      continue;
    refuse_if_copy(real_path(way.start), start);
    refuse_if_copy(folder, copy_of(folder).value_or(folder));
  }
}

}  // namespace polder::image
