#include "files/inputs/files/names.hpp"

#include <algorithm>
#include <optional>

#include "os/files/paths.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostResolvedLinks = 256;

fs::path real_path(const fs::path& path) {
  std::error_code ignored;
  return fs::weakly_canonical(path, ignored);
}

// Unlike lexically_normal, this keeps "..", whose meaning depends on links.
fs::path joined(fs::path start, fs::path::iterator part, fs::path::iterator end) {
  for (; part != end; ++part) {
    if (!part->empty() && *part != ".") start = start == "." ? *part : start / *part;
  }
  return start;
}

// None if `path` is neither `folder` nor in it.
std::optional<fs::path> rebased(const fs::path& path, const fs::path& folder,
                                const fs::path& onto) {
  const auto [rest, unmatched] = std::ranges::mismatch(path, folder);
  if (unmatched != folder.end()) return std::nullopt;
  return joined(onto, rest, path.end());
}

}  // namespace

std::string target_of(const fs::path& path) {
  if (path.is_absolute()) return real_path(path);
  const fs::path working_directory = fs::current_path();
  const fs::path real = real_path(working_directory / path);
  return rebased(real, working_directory, ".").value_or(real);
}

std::string Names::of(const fs::path& path) const {
  const fs::path full = working_directory_ / path;
  const fs::path plain = joined({}, full.begin(), full.end());
  const fs::path name = rebased(plain, working_directory_, ".").value_or(plain);
  if (adopted_.empty()) return name;

  fs::path way;
  for (const fs::path& part : name) {
    way /= part;
    if (names_.contains(way.native())) return name;
  }
  const fs::path real = real_path(plain);
  way.clear();
  for (auto part = real.begin(); part != real.end();) {
    const auto outermost = adopted_.find((way /= *part++).native());
    if (outermost != adopted_.end()) return joined(outermost->second, part, real.end());
  }
  return name;
}

void Names::add(const std::string& real, const std::string& name) {
  if (!real.empty() && adopted_.try_emplace(real, name).second) names_.insert(name);
}

std::string Names::adopt(const fs::path& path) {
  std::string name = of(path);
  add(real_path(working_directory_ / path), name);
  return name;
}

std::string Names::adopt_word(const fs::path& word) {
  if (word.is_relative()) return adopt(word);
  add(real_path(word), joined({}, word.begin(), word.end()));
  return of(word);
}

void Names::adopt_links_of(const fs::path& path) {
  fs::path so_far;
  for (const fs::path& part : path) {
    so_far /= part;
    std::error_code unreachable;
    if (adopted_.size() < kMostResolvedLinks && fs::is_symlink(so_far, unreachable) &&
        !lies_in(working_directory_, real_path(so_far))) {
      adopt(so_far);
    }
  }
}

void Names::follow_links() {
  for (const std::string& name : names_) add(real_path(working_directory_ / name), name);
}

}  // namespace polder::inputs
