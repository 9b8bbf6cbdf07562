#include "files/changes/notebook.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>

#include "model/codec.hpp"
#include "os/files/entry_log.hpp"
#include "os/files/files.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// An agent's file is written anew once it has so many records, and twice as many as notes.
constexpr std::size_t kFewRecords = 4096;
constexpr int kRunTimeForEachRefreshTime = 10;

using Mount = std::array<std::uint64_t, 3>;

std::optional<Mount> mount_if_writable(const fs::path& folder) {
  struct statx status {};
  if (::access(folder.c_str(), W_OK | X_OK) < 0 ||
      ::statx(AT_FDCWD, folder.c_str(), 0, STATX_MNT_ID, &status) < 0)
    return std::nullopt;
  return Mount{status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor};
}

// A network file system shows the bytes to other hosts once the file is closed.
void write_at(const fs::path& path, std::string_view bytes, std::size_t offset) {
  const std::string what = "cannot write " + path.string();
  const int flags = O_WRONLY | O_CLOEXEC | (offset == 0 ? O_CREAT : 0);
  Descriptor file(checked(::open(path.c_str(), flags, 0600), what));
  write_all_at(file.get(), bytes, offset, what);
  checked(::close(file.release()), what);
}

void convert_names(std::string& name, Note& note, const auto& convert) {
  if (!name.empty()) name = convert(name);
  for (std::set<std::string>* others : {&note.renamed_with, &note.renamed_to}) {
    for (const std::string& other : std::exchange(*others, {})) others->insert(convert(other));
  }
}

// Where names now lead. No noted name had a link on its way, so one that is there now and is not
// the job's own stands for what the user has moved.
class Moves {
 public:
  explicit Moves(const Notebook& notebook) : notebook_(notebook) {}

  fs::path within_present_folder(const fs::path& name) {
    return name.has_relative_path() ? present(name.parent_path()) / name.filename() : name;
  }

  fs::path present(const fs::path& name) {
    if (const auto known = known_.find(name); known != known_.end()) return known->second;
    const fs::path path = within_present_folder(name);
    const std::optional<FileStamp> link = stamp_of_link(path);
    std::error_code dangles;
    const bool is_moved =
        link && S_ISLNK(link->mode) && !may_have_made(name, *link) && !may_have_made(path, *link);
    const fs::path target = is_moved ? fs::canonical(path, dangles) : path;
    return known_[name] = dangles ? path : target;
  }

 private:
  bool may_have_made(const std::string& name, const FileStamp& link) const {
    return std::ranges::any_of(notebook_.notes_on(name), [&](const auto& one) {
      const Note& note = one.second;
      return note.has_written && !note.has_appended &&
             note.size_left.value_or(link.size) == link.size;
    });
  }

  const Notebook& notebook_;
  std::map<fs::path, fs::path> known_;
};

}  // namespace

fs::path home_of_notebook(const fs::path& name) {
  std::error_code removed;
  fs::path home = fs::current_path(removed);
  std::optional<Mount> mount;
  for (fs::path folder = name; folder.has_relative_path();) {
    folder = folder.parent_path();
    const std::optional<Mount> found = mount_if_writable(folder);
    if (!found) continue;
    if (mount ? found != mount : found == mount_if_writable(home)) break;
    mount = found;
    home = folder;
  }
  return home;
}

Notebook::Notebook(fs::path folder, fs::path base)
    : folder_(std::move(folder)), base_(base.empty() ? folder_.parent_path() : std::move(base)) {}

std::string Notebook::record_of(Entry entry) const {
  convert_names(entry.name, entry.note,
                [&](const fs::path& name) { return name.lexically_relative(base_); });
  if (base_ != folder_.parent_path()) entry.base = base_;
  return log_entry(encode(entry).header);
}

// Returns the bytes of the whole records. If a record had another base, its file may have moved
// with that or not, so both names get the note.
std::size_t Notebook::take_records(std::string_view bytes) {
  std::string_view rest = bytes;
  while (const auto body = take_log_entry(rest)) {
    const auto stored = decode<Entry>(*body);
    for (const fs::path& base :
         std::set{base_, stored.base.empty() ? base_ : fs::path(stored.base)}) {
      Entry entry = stored;
      convert_names(entry.name, entry.note, [&](const fs::path& name) {
        return (base / name / "").lexically_normal().parent_path();
      });
      enter(entry.name, entry.author, entry.note);
      if (base != base_ && !entry.note.renamed_with.empty() &&
          (base / stored.name).lexically_normal() != (base_ / stored.name).lexically_normal())
        renamed_under_other_base_.insert(entry.name);
    }
  }
  return bytes.size() - rest.size();
}

// To look at each of a long job's frames would take too long, and a way back opens none of them.
void Notebook::follow_moves_before(std::uint64_t run) {
  if (std::exchange(followed_before_, run) == run) return;
  Moves moves(*this);
  std::vector<Entry> moved;
  for (const auto& [name, notes] : all()) {
    for (const auto& [author, note] : notes) {
      if (name.empty() || author.run == run) continue;
      const bool is_frame = note.first_in_loop == note.last.stretch && !note.has_appended &&
                            note.first.stretch == note.last.stretch;
      const auto follow = [&](const fs::path& old) {
        return is_frame ? moves.within_present_folder(old) : moves.present(old);
      };
      if (follow(name) == name) continue;
      Entry& entry = moved.emplace_back(Entry{name, author, note});
      convert_names(entry.name, entry.note, follow);
      if (may_be_of_original(name)) renamed_under_other_base_.insert(entry.name);
    }
  }
  for (const Entry& entry : moved) enter(entry.name, entry.author, entry.note);
}

void Notebook::add(const std::string& name, const Author& author, const Note& note) {
  const Entry entry{name, author, note};
  enter(entry.name, entry.author, entry.note);
  own_notes_.emplace(name, author);
  ++own_records_;
  if (is_own_file_whole_) unwritten_ += record_of(entry);
}

void Notebook::note_end(const Author& author, Stretch stretch) {
  add("", author, {.last = {stretch}});
}

void Notebook::flush() {
  const bool is_worn = own_records_ > std::max(kFewRecords, 2 * own_notes_.size());
  if (!std::exchange(is_own_file_whole_, false) || is_worn) {
    begin_own_file();
  } else {
    write_at(own_file_, unwritten_, own_bytes_);
    own_bytes_ += unwritten_.size();
  }
  unwritten_.clear();
  is_own_file_whole_ = true;
  unsynced_.add(own_file_);
}

void Notebook::sync(DiskWatch* watch) { unsynced_.sync(watch); }

void Notebook::begin_own_file() {
  std::random_device random;
  const fs::path file = folder_ / fmt::format("{:08x}{:08x}", random(), random());
  ::mkdir(folder_.c_str(), 0700);
  unsynced_.add(folder_);
  std::string records;
  for (const auto& [name, author] : own_notes_)
    records += record_of({name, author, notes_on(name).at(author)});
  try {
    write_at(file, records, 0);
    unsynced_.add(file);
    if (!own_file_.empty()) sync();  // as saves rest on the notes in that
  } catch (const std::system_error&) {
    ::unlink(file.c_str());
    throw;
  }
  ::unlink(std::exchange(own_file_, file).c_str());
  own_bytes_ = records.size();
  own_records_ = own_notes_.size();
}

// False if the file is gone, since another has taken its place.
bool Notebook::read_news(const fs::path& file) {
  std::ifstream stream(file, std::ios::binary);
  if (!stream && (errno == ENOENT || errno == ESTALE)) return false;
  checked(stream ? 0 : -1, "cannot read " + file.string());
  std::size_t& offset = bytes_read_[file];
  std::ostringstream news;
  news << stream.seekg(static_cast<std::streamoff>(offset)).rdbuf();
  offset += take_records(news.view());
  if (!news.view().empty()) unsynced_.add(file);  // its agent may have crashed
  return true;
}

void Notebook::refresh() {
  const Time began = Time::clock::now();
  const auto is_read = [&](const fs::path& file) {
    return file == own_file_ || file.filename() == input_socket::kShadowsFolder || read_news(file);
  };
  while (!std::ranges::all_of(list_directory(folder_), is_read)) {
  }
  refreshed_ = began;
  refresh_time_ = Time::clock::now() - began;
}

bool Notebook::is_stale() const {
  return !is_read_since(Time::clock::now() - kRunTimeForEachRefreshTime * refresh_time_);
}

Versions Notebook::versions_of(const std::string& name, std::uint64_t run, Pod pod,
                               ViewNumber view) const {
  return Versions(folder_on(name, fmt::format("{:x}-{}-{}", run, index(pod), index(view))));
}

fs::path Notebook::folder_of_overwrites(const std::string& name, std::uint64_t run) const {
  return folder_on(name, fmt::format("{:x}", run));
}

fs::path Notebook::folder_on(const std::string& name, const std::string& prefix) const {
  const std::size_t key = std::hash<std::string>()(fs::path(name).lexically_relative(base_));
  return folder_ / input_socket::kShadowsFolder / fmt::format("{}-{:x}", prefix, key);
}

}  // namespace polder::changes
