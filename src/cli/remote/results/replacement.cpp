#include "cli/remote/results/replacement.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <random>

#include "cli/terminal.hpp"
#include "files/results/block_reader.hpp"
#include "files/results/books.hpp"
#include "os/files/writers.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLongestKeptName = 200;
constexpr unsigned kMostHeld = 8;  // by one replacement

fs::path notes_in(const fs::path& folder) { return results::books_in(folder) / "displaced"; }

fs::path name_beside(const fs::path& result, std::string_view why, std::uint64_t number) {
  const std::string name = result.filename().string().substr(0, kLongestKeptName);
  return result.parent_path() / fmt::format(".polder-{}-{}-{}", why, number, name);
}

fs::path held_in(const fs::path& folder, std::uint64_t number) {
  return folder / fmt::format(".polder-displaced-{}", number);
}

bool try_rename(const fs::path& from, const fs::path& to, unsigned flags) {
  return ::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) == 0;
}

// NFS knows no flags of a rename, and some other file systems no links either.
bool rename_if_free(const fs::path& from, const fs::path& to) {
  if (try_rename(from, to, RENAME_NOREPLACE)) return true;
  if (errno == EINVAL && ::link(from.c_str(), to.c_str()) == 0) return fs::remove(from), true;
  if (errno == EEXIST || (stamp_of_link(from) && stamp_of_link(to))) return false;
  return fs::rename(from, to), true;
}

// Moves `from` to `to`. Returns where all that had that name now lies, the latest last.
std::vector<fs::path> displace(const fs::path& from, const fs::path& to, const auto& next_place) {
  std::vector<fs::path> displaced;
  while (!rename_if_free(from, to)) {
    if (fs::is_directory(fs::symlink_status(to)))
      throw std::system_error(EISDIR, std::generic_category(), "cannot write " + to.string());
    if (try_rename(from, to, RENAME_EXCHANGE)) return displaced.push_back(from), displaced;
    const fs::path aside = next_place();
    if (try_rename(to, aside, 0)) {
      displaced.push_back(aside);
    } else if (errno != ENOENT) {
      checked(-1, "cannot write " + to.string());
    }
  }
  return displaced;
}

// The rename has set its time of change, so only its bytes can tell. A link that has been moved may
// lead elsewhere, so it is not followed.
bool is_as_found(const fs::path& held, const FoundFile& found) {
  const FileStamp own = stamp_of_link(held).value_or(FileStamp());
  if (!own.is_file()) return own.is_same_file(found.unfollowed);
  const FoundFile now = look_at(held);
  return now.file == found.file && now.stamp.may_have_same_bytes(found.stamp) &&
         now.is_open <= found.is_open;
}

// The whole folder may have been copied since, or restored.
bool is_or_copies(const fs::path& held, const FoundFile& found) {
  if (is_as_found(held, found)) return true;
  const FileStamp own = stamp_of_link(held).value_or(FileStamp());
  if (!own.is_file()) return S_ISLNK(own.mode) && S_ISLNK(found.unfollowed.mode);
  const FoundFile now = look_at(held);
  return !own.is_same_file(found.stamp) && now.file == found.file && !now.is_open;
}

void sync_folder_of(const fs::path& path) {
  const Descriptor folder(::open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  checked(::fsync(folder.get()), "cannot write " + path.string());
}

}  // namespace

// Writers first: once there is none, the bytes are final.
FoundFile look_at(const fs::path& path, const FileStamp& known_stamp, const Digest& known_digest) {
  FoundFile found{.path = path, .unfollowed = stamp_of_link(path).value_or(FileStamp())};
  if (!stamp_of(path).value_or(FileStamp()).is_file()) return found;
  found.is_open = is_open_for_writing(path);
  found.stamp = stamp_of(path).value_or(FileStamp());
  found.file = found.stamp.is_untouched_since(known_stamp)
                   ? known_digest
                   : results::digest_of_start(path, found.stamp.size).value_or(Digest());
  return found;
}

void Replacement::perform(const fs::path& folder) {
  if (rename_if_free(copy.path, found.path)) return sync_folder_of(found.path);
  fs::path hold = notes_in(folder);
  create_directories_durably(hold);
  ::chmod(hold.c_str(), S_IRWXU);  // a file may come from a folder that is closed to others
  std::random_device random;
  number = std::uniform_int_distribution<std::uint64_t>(0, 1ULL << 56)(random) * kMostHeld;
  results::store(hold / std::to_string(number), *this);
  if (!try_rename(copy.path, held_in(hold, number), 0)) {
    hold = found.path.parent_path();  // on another file system than the books
    fs::rename(copy.path, held_in(hold, number));
  }
  const std::string busy = found.path.string() + " is still being written";
  unsigned held = 1;
  const auto next_place = [&] {
    if (held == kMostHeld) throw std::runtime_error(busy);
    return held_in(hold, number + held++);
  };

  const std::vector<fs::path> displaced = displace(held_in(hold, number), found.path, next_place);
  if (displaced.empty() || is_as_found(displaced.back(), found)) return sync_folder_of(found.path);
  for (const fs::path& back : displace(displaced.back(), found.path, next_place)) {
    if (is_as_found(back, copy)) fs::rename(back, copy.path);
  }
  sync_folder_of(found.path);
  if (!fs::exists(copy.path)) throw std::runtime_error(busy);
  throw Overtaken();
}

std::vector<fs::path> Replacement::settle(const fs::path& folder) const {
  const fs::path result = folder / name;
  std::vector<fs::path> raced;
  bool is_pending = false;
  for (std::uint64_t each = number; each < number + kMostHeld; ++each) {
    // A writer that was known has already been judged to be none of the job's.
    const fs::path aside = name_beside(result, found.is_open ? "replaced" : "raced", each);
    for (const fs::path& hold : {notes_in(folder), result.parent_path()}) {
      const fs::path held = held_in(hold, each);
      const std::optional<FileStamp> stamp = stamp_of_link(held);
      if (!stamp) continue;
      const bool has_other_name = stamp->links > 1 && stamp->is_same_file(found.stamp);
      if (found.is_open && is_open_for_writing(held) && is_as_found(held, found)) {
        is_pending = true;
      } else if (has_other_name || is_or_copies(held, found) ||
                 (can_fetch_copy && is_or_copies(held, copy))) {
        fs::remove(held);
      } else {
        create_directories_durably(result.parent_path());
        rename_durably(held, aside);
        terminal().say(fmt::format("{} was written to as a copy replaced it. That is kept as {}",
                                   result.string(), aside.string()));
      }
    }
    if (!found.is_open && stamp_of_link(aside)) raced.push_back(aside);
  }
  if (raced.empty() && !is_pending) fs::remove(notes_in(folder) / std::to_string(number));
  return raced;
}

std::vector<Replacement> unsettled_replacements(const fs::path& folder) {
  std::vector<Replacement> replacements;
  for (const fs::path& note : results::posted_in(notes_in(folder))) {
    if (auto noted = results::load<Replacement>(note)) replacements.push_back(std::move(*noted));
  }
  return replacements;
}

fs::path keep_aside(const fs::path& file, const fs::path& result, std::string_view why) {
  for (unsigned number = 1;; ++number) {
    fs::path aside = name_beside(result, why, number);
    std::error_code error;
    fs::create_hard_link(file, aside, error);
    if (error && error != std::errc::file_exists) fs::copy_file(file, aside, error);
    if (!error) return aside;
    if (error != std::errc::file_exists)
      throw std::system_error(error, "cannot keep " + file.string() + " before it is replaced");
  }
}

}  // namespace polder::remote
