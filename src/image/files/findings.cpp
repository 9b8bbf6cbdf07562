#include "image/files/findings.hpp"

#include <filesystem>

#include "image/files/written_files.hpp"

namespace polder::image {

std::vector<Finding> find_at(const std::set<std::string>& real_paths, Absence absence,
                             Notebooks& books) {
  std::vector<Finding> found;
  NotebookSet noted;
  std::uint64_t kept_bytes = 0;
  for (const std::string& path : real_paths) {
    const auto entry = stat_unseen(path, false);
    const mode_t mode = entry ? entry->st_mode : 0;
    const bool counts =
        entry ? S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) : absence == Absence::kCounts;
    if (path.find(kUndoPrefix) != std::string::npos) continue;
    const Place place = books.find(path);
    if (!place.book) continue;
    noted.emplace(place.book->identity(), place.book);
    if (!entry && !counts) place.book->add({Note::Kind::kTaken, path});
    if (!counts) continue;
    Finding finding{from_start(path), {0, status_unseen(path), books.stamp_for(place)}};
    finding.outcome.after.mode = mode;
    if (!entry) finding.outcome.after.changed_ns = time_of_day_ns();
    std::error_code gone;
    if (S_ISLNK(mode)) finding.bytes = std::filesystem::read_symlink(path, gone);
    if (S_ISREG(mode)) {
      const Descriptor file = open_despite_mode(path, O_RDONLY);
      const std::uint64_t size = finding.outcome.after.size;
      finding.beginning = digest_of_beginning(file, size);
      place.book->add({Note::Kind::kLeft, path, 0, size, finding.beginning[0]});
      if (file && entry->st_nlink == 1 && size <= kMostBytesAtFirstClosing &&
          kept_bytes + size <= kMostClosedBytes) {
        finding.bytes = read_at(file, 0, size);
        kept_bytes += size;
      }
    }
    found.push_back(std::move(finding));
    place.book->add({.kind = Note::Kind::kHas, .path = path, .since = books.author().now()});
  }
  for (const auto& [identity, book] : noted) book->sync();
  return found;
}

}  // namespace polder::image
