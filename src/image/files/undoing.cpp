#include "image/files/undoing.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <tuple>

#include "os/files/files.hpp"

namespace polder::image {
namespace {

using enum UndoNote::Kind;

// Ranks that change a file in one superstep may each see what the others have done. The first of
// them saw the least size before it extended the file, or the most before it emptied it.
auto order_of(const UndoNote& note) {
  return std::tuple(note.moment, note.kind, note.kind == kSize ? note.size : ~note.size);
}

void refine(UndoNote& first, const UndoNote& later) {
  if (first.kind != kSize || later.kind == kSize) return;
  first.kind = later.kind == kContent && later.size >= first.size ? kContent : kUnknown;
  first.content = later.content.substr(0, first.size);
}

void sync_folder(const std::string& folder) { checked(::fsync(open_unseen(folder).get()), folder); }

void set_aside(const std::string& path, off_t offset, const std::string& aside) {
  create_directories_durably(aside);
  std::string name = fmt::format("{}/{:.200}.XXXXXX", aside, path.substr(path.rfind('/') + 1));
  const Descriptor from = open_unseen(path);
  const Descriptor to(checked(::mkstemp(name.data()), name));
  while (checked(::sendfile(to.get(), from.get(), &offset, 1 << 30), "cannot copy " + path) > 0) {
  }
  checked(::fdatasync(to.get()), name);
  sync_folder(aside);
}

bool take_away(const std::string& path, const std::string& aside) {
  const FileStatus now = status_of(path, false);
  if (!now.exists()) return false;
  if (S_ISDIR(now.mode) && !std::filesystem::is_empty(path)) return false;
  if (S_ISREG(now.mode)) set_aside(path, 0, aside);
  checked(std::remove(path.c_str()), "cannot remove " + path);
  sync_folder(folder_of(path));
  return true;
}

bool differs(const UndoNote& state, const FileStatus& now) {
  if (state.kind == kSize) return now.size > state.size;
  return state.kind == kContent && (!now.exists() || now.size != state.size ||
                                    read_at(open_unseen(state.path), 0, now.size) != state.content);
}

}  // namespace

std::vector<UndoNote> first_states(std::vector<UndoNote> notes) {
  std::ranges::stable_sort(notes, [](const UndoNote& a, const UndoNote& b) {
    return a.path != b.path ? a.path > b.path : order_of(a) < order_of(b);
  });
  std::vector<UndoNote> states;
  for (UndoNote& note : notes) {
    if (!states.empty() && states.back().path == note.path) {
      refine(states.back(), note);
    } else {
      states.push_back(std::move(note));
    }
  }
  return states;
}

bool put_back(const UndoNote& state, const std::string& aside) {
  const std::string& path = state.path;
  if (state.kind == kAbsent) return take_away(path, aside);
  const FileStatus now = status_of(path);
  if (!differs(state, now)) return false;
  if (now.exists()) set_aside(path, state.kind == kSize ? state.size : 0, aside);
  create_directories_durably(folder_of(path));
  const std::string failure = "cannot put back " + path;
  const Descriptor file(checked(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, state.mode & ACCESSPERMS), failure));
  checked(write_at(file, 0, state.content), failure);
  checked(::ftruncate(file.get(), state.size), failure);
  checked(::fdatasync(file.get()), failure);
  sync_folder(folder_of(path));
  return true;
}

}  // namespace polder::image
