#include "image/files/undoing.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "image/files/obstacle.hpp"
#include "os/files/files.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

namespace fs = std::filesystem;
using enum Note::Kind;

constexpr std::size_t kMostNamed = 10;
// Of a larger file, only the bytes that change are set aside.
constexpr std::uint64_t kMostBytesSetAsideWhole = std::uint64_t{64} << 20;

struct Step {
  Note note;
  const Notebook* book = nullptr;
  std::string file;  // that has the note
};

std::string name_aside(const Notebook& book, const fs::path& path, std::uint64_t offset = 0) {
  create_private_folder(book.aside());
  return fmt::format("{}/{:.200}.{}{:06x}", book.aside(), path.filename().string(),
                     offset > 0 ? fmt::format("from-{}.", offset) : "", draw_identity() >> 32);
}

void move_durably(const std::string& from, const std::string& to) {
  create_directories_durably(folder_of(to));
  rename_durably(from, to);
  sync_path(folder_of(from));
}

// The change that a step undoes may have failed or never come, and a fault may have cut the step
// itself short. So each looks at what is there.
class Undoer {
 public:
  void take(const Note& note, const Notebook& book) {
    const FileStatus now = status_of(note.path, false);
    switch (note.kind) {
      case kAbsent:
        return take_away(note.path, book);
      case kSize:
      case kBytes:
        return put_back_content(note, book);
      case kName:
        return put_back_name(note, book);
      case kFolder:
        create_directories_durably(note.path);
        [[fallthrough]];
      case kMode:
        ::chmod(note.path.c_str(), note.number & ALLPERMS);
        return;
      case kMoved:
        if (!now.exists() && status_of(note.text, false).exists())
          move_durably(note.text, note.path);
        return;
      default:
        return;
    }
  }

 private:
  static void take_away(const std::string& path, const Notebook& book) {
    const FileStatus now = status_of(path, false);
    if (!now.exists()) return;
    if (!S_ISDIR(now.mode) || !fs::is_empty(path))
      return move_durably(path, name_aside(book, path));
    fs::remove(path);
    sync_path(folder_of(path));
  }

  static void put_back_name(const Note& note, const Notebook& book) {
    const FileStatus kept = status_of(book.file(note.kept), false);
    if (note.kept.empty() || !kept.exists() || kept.inode == status_of(note.path, false).inode)
      return;
    take_away(note.path, book);
    move_durably(book.file(note.kept), note.path);
  }

  void put_back_content(const Note& note, const Notebook& book) {
    const FileStatus now = status_of(note.path);
    if (!now.exists() || (note.kind == kSize && now.size <= note.size)) return;
    if (now.size <= kMostBytesSetAsideWhole) {
      if (whole_.emplace(note.path, now.inode).second) set_aside(book, note.path, 0, now.size);
    } else if (note.kind == kSize) {
      set_aside(book, note.path, note.size, now.size - note.size);
    } else {
      set_aside(book, note.path, note.offset, note.size);
    }
    const std::string failure = "cannot put back " + note.path;
    const Descriptor file = open_to_write(note.path);
    checked(file.get(), failure);
    checked(note.kind == kSize ? ::ftruncate(file.get(), note.size)
                               : copy_range(open_unseen(book.file(note.kept)), note.number, file,
                                            note.offset, note.size),
            failure);
    checked(::fdatasync(file.get()), failure);
  }

  std::set<std::pair<std::string, std::uint64_t>> whole_;  // files that are set aside so
};

std::string consent_in(const Notebook& book) { return book.file("accept"); }

void require_possible(const std::vector<Step>& steps) {
  std::set<std::string> lacking;
  const Notebook* book = nullptr;
  for (const auto& [note, of_book, file] : steps) {
    if (note.kind != kCommand && !note.is_forgotten) continue;
    book = of_book;
    if (status_of(consent_in(*book)).exists()) return;
    lacking.insert(note.kind == kCommand ? fmt::format("what the command `{}` did", note.text)
                                         : "the changes to " + note.path);
  }
  if (book == nullptr) return;
  std::string named;
  std::size_t count = 0;
  for (const std::string& one : lacking) {
    if (++count <= kMostNamed) named += (count > 1 ? "; " : "") + one;
  }
  if (count > kMostNamed) named += fmt::format("; and {} more", count - kMostNamed);
  throw Obstacle(fmt::format(
      "this resume does again all that came after its save, but cannot take back {}. Undo that by "
      "hand if it must not happen twice, create the file {}, and resume",
      named, consent_in(*book)));
}

// One rank may have noted a write just as another renamed the file.
Note under_present_name(Note note, const std::vector<Step>& steps) {
  const auto is_it = [&](const std::string& path) { return note.is_of_file(identity_of(path)); };
  if (!note.is_of_content() || note.text.empty() || is_it(note.path)) return note;
  for (const auto& [other, book, file] : steps) {
    if (other.path != note.path || (other.kind != kMoved && other.kind != kName)) continue;
    const std::string name = other.kind == kMoved ? other.text : book->file(other.kept);
    if (is_it(name)) return note.path = name, note;
  }
  return note;
}

void strike_out_from(const std::string& path, std::uint64_t place) {
  const Descriptor file = open_unseen(path, O_WRONLY);
  if (place >= status_of(path).size) return;
  checked(::ftruncate(file.get(), place), "cannot write " + path);
  checked(::fdatasync(file.get()), "cannot write " + path);
}

}  // namespace

void set_aside(const Notebook& book, const std::string& path, std::uint64_t offset,
               std::uint64_t size) {
  if (offset >= status_of(path).size) return;
  const std::string name = name_aside(book, path, offset);
  checked(copy_range(open_unseen(path), offset, create_unseen(name), 0, size),
          "cannot write " + name);
  sync_path(name);
  sync_path(book.aside());
}

void move_aside(const Notebook& book, const std::string& path) {
  move_durably(path, name_aside(book, path));
}

void take_back(NotebookSet books, const std::function<bool(const Note&)>& is_abandoned) {
  const NotebookLocks locks(books);
  const auto is_in_place = [](const auto& book) { return book.second->is_in_place(); };
  if (!std::ranges::all_of(books, is_in_place)) return;
  std::erase_if(books, [](const auto& book) { return book.second->is_settled(); });
  std::vector<Step> steps;
  std::map<std::string, std::uint64_t> first_places;  // by file
  for (const auto& [identity, book] : books) {
    if (locks.are_held()) book->replace_all_authors();
    for (const std::string& file : book->files_of_ranks()) {
      for (Note& note : book->read(open_unseen(file))) {
        if (!is_abandoned(note)) continue;
        first_places.emplace(file, note.place_in_file);
        if (note.is_step_back()) steps.push_back({std::move(note), book.get(), file});
      }
    }
  }
  if (!first_places.empty()) locks.require();
  require_possible(steps);
  std::ranges::sort(steps, std::greater(), [](const Step& step) {
    return std::pair(step.note.turn, step.note.place_in_file);
  });
  Undoer undoer;
  for (const auto& [note, book, file] : steps) {
    if (!note.is_forgotten) undoer.take(under_present_name(note, steps), *book);
    strike_out_from(file, note.place_in_file);
    if (!S_ISDIR(status_of(note.path, false).mode) && note.kind != kAbsent) continue;
    if (note.kind == kName || !std::ranges::all_of(books, is_in_place)) return;
  }
  for (const auto& [file, place] : first_places) strike_out_from(file, place);
  for (const auto& [note, book, file] : steps) {
    if (!note.kept.empty()) fs::remove_all(book->file(note.kept));
  }
  for (const auto& [identity, book] : books) {
    fs::remove(consent_in(*book));
    book->mark_as_settled();
    if (!status_of(book->aside()).exists()) continue;
    fmt::print(stderr, "the program's files went back to the save. What they lost is in {}\n",
               book->aside());
  }
}

}  // namespace polder::image
