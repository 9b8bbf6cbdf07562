#include "files/changes/drafts.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "files/changes/holders.hpp"
#include "files/changes/must_go_back.hpp"
#include "files/changes/saved_files.hpp"
#include "os/files/entry_log.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// Where the two first differ in that range, or else its end. A missing file is empty.
std::uint64_t end_of_common_bytes(const std::string& one, const std::string& other,
                                  std::uint64_t from, std::uint64_t to) {
  while (from < to) {
    const std::string ones = read_piece(one, from, to);
    const auto same = std::ranges::mismatch(ones, read_piece(other, from, to)).in1 - ones.begin();
    from += same;
    if (same < std::ssize(ones) || same == 0) break;
  }
  return from;
}

}  // namespace

void append_bytes(const std::string& source, std::uint64_t from, std::uint64_t to,
                  const std::string& file) {
  const std::string what = "cannot write " + file;
  Descriptor out(
      checked(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), what));
  for (std::string piece; !(piece = read_piece(source, from, to)).empty(); from += piece.size())
    write_all_at(out.get(), piece, 0, what);  // Linux appends at any offset
  checked(::close(out.release()), what);
}

std::string displace(const std::string& name, std::uint64_t from, std::uint64_t to) {
  const fs::path path = name;
  const fs::path kept = path.parent_path() / (".polder-displaced-" + path.filename().native());
  append_bytes(name, from, to, kept);
  ::chmod(kept.c_str(), (stamp_of(name).value_or(FileStamp()).mode | S_IWUSR) & ALLPERMS);
  return kept;
}

std::uint64_t size_on_disk(const std::string& file) {
  return fresh_stamp_of(file).value_or(FileStamp()).size;
}

void make_like(const std::string& name, const std::string& source, std::uint64_t size, mode_t mode,
               std::optional<std::uint64_t> kept_from) {
  const fs::path path = name;
  const std::optional<FileStamp> now = fresh_stamp_of(name);
  const std::uint64_t same = source == name ? size : end_of_common_bytes(name, source, 0, size);
  if (now) mode = now->mode;
  if (now && same < now->size && kept_from) displace(name, std::min(*kept_from, same), now->size);
  if (!stamp_of(source)) return void(fs::remove(name));
  if (now && same == size && same == now->size) return;
  fs::create_directories(path.parent_path());
  ::chmod(name.c_str(), (mode | S_IWUSR) & ALLPERMS);
  if (now) fs::resize_file(name, same);
  append_bytes(source, same, size, name);
  ::chmod(name.c_str(), mode & ALLPERMS);
}

void Drafts::begin(const std::string& name, Draft draft) {
  drafts_[name] = draft;
  shadows_.note(name, {.changed = now_, .is_log = true});
}

void Drafts::install(const std::string& name, const Draft& draft) {
  const std::string path = shadows_.path_of(name);
  const FileStamp stamp = stamp_of(path).value_or(FileStamp());
  make_like(name, path, stamp.size, stamp.mode,
            draft.edits ? std::nullopt : std::optional(draft.begin));
}

void Drafts::publish(const std::string& name) {
  const Draft draft = drafts_.at(name);
  const std::string path = shadows_.path_of(name);
  const std::uint64_t size = size_on_disk(path);
  const std::uint64_t known = std::min(size, draft.end);
  const bool agrees = end_of_common_bytes(name, path, 0, known) == known;
  if (agrees && size <= draft.end && stamp_of(name)) return;
  if (hooks_.is_own(name, true)) {
    install(name, draft);
  } else if (agrees && draft.appends) {
    append_bytes(path, draft.end, size, name);
  } else if (draft.edits && hooks_.has_ended_stretch(name)) {
    return;  // the file has these edits, and the policy sees to the rest
  } else {
    throw MustGoBack(fmt::format("another rank changed {} while a replay was writing it", name));
  }
  hooks_.note(name, draft.appends);
  begin(name, {.begin = size, .end = size, .appends = draft.appends});
}

void Drafts::give_up(const std::string& name) {
  if (!has(name)) return;
  publish(name);
  const Draft draft = drafts_.at(name);
  const std::string path = shadows_.path_of(name);
  const std::uint64_t size = size_on_disk(path);
  if ((size < draft.end || (!stamp_of(path) && stamp_of(name))) && hooks_.is_own(name, true)) {
    install(name, draft);
    hooks_.note(name, draft.appends);
  }
  drafts_.erase(name);
  shadows_.retire(name);
  if (draft.appends) passed_on_[name] = size;
}

void Drafts::drop(const std::string& name) {
  if (drafts_.erase(name) == 0) return;
  shadows_.clear(name);
  shadows_.retire(name);
}

void Drafts::go_on(const std::string& from, const std::string& to) {
  const bool appends = passed_on_.erase(from) > 0;
  if (from != to) shadows_.clear(to);
  fs::rename(shadows_.path_of(from), shadows_.path_of(to));
  const std::uint64_t size = size_on_disk(shadows_.path_of(to));
  begin(to, {.begin = size, .end = size, .appends = appends});
}

void Drafts::end_stretch(const std::set<std::string>& held, bool is_last) {
  for (const auto& [name, draft] : std::map(drafts_)) {
    const std::string path = shadows_.path_of(name);
    const std::uint64_t size = size_on_disk(path);
    const bool is_early = now_.stretch < draft.last;
    const bool is_behind =
        draft.edits
            ? is_early
            : size < draft.end && (held.contains(name) || is_early) &&
                  end_of_common_bytes(name, path, size - std::min(size, kPageBytes), size) == size;
    if (is_last || !is_behind || !hooks_.is_own(name, false)) give_up(name);
  }
}

void Drafts::pass_on_appends(const std::string& name) {
  shadows_.retire(name);
  passed_on_[name] = size_on_disk(shadows_.path_of(name));
}

void Drafts::begin_stretch() {
  for (const auto& [name, end] : std::exchange(passed_on_, {})) {
    const std::string path = shadows_.path_of(name);
    const bool is_held = has_writer(path);
    const std::uint64_t size = size_on_disk(path);
    if (size > end && stamp_of(name)) {
      append_bytes(path, end, size, name);
      hooks_.tell(name);
    }
    if (is_held && shadows_.current(name) == nullptr) passed_on_[name] = size;
  }
}

}  // namespace polder::changes
