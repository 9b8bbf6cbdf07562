#include "cli/remote/transport/assignment.hpp"

#include "agent/disk/folder.hpp"
#include "cli/status/machine_status.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

Bookmark read_bookmark(const fs::path& directory) {
  std::error_code missing;
  if (fs::is_empty(directory / kBookmarkFile, missing) || missing) return {};
  return decode<Bookmark>(read_file(directory / kBookmarkFile));
}

}  // namespace

void leave_assignment(const fs::path& directory, const Assignment& assignment) {
  mark_machine_folder(directory);
  remove_report(directory);
  fs::remove(directory / kBookmarkFile);
  write_durably(directory / kAssignmentFile, encode(assignment).header);
}

bool leave_succession(const fs::path& directory, Assignment assignment) {
  const Bookmark bookmark = read_bookmark(directory);
  if (bookmark.disk.empty()) return false;
  assignment.order.disk = bookmark.disk;
  if (!bookmark.is_apart) assignment.order.collect.clear();
  assignment.order.offsets = bookmark.offsets;
  try {
    write_durably(directory / kAssignmentFile, encode(assignment).header);
  } catch (const std::system_error& error) {
    terminal().say(error.what());
    return false;
  }
  return true;
}

Assignment take_assignment(const fs::path& directory) {
  auto assignment = decode<Assignment>(read_file(directory / kAssignmentFile));
  fs::remove(directory / kAssignmentFile);
  return assignment;
}

}  // namespace polder::remote
