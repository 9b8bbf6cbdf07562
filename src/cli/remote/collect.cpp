#include "cli/remote/collect.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "cli/folder_listing.hpp"
#include "cli/remote/block_reader.hpp"
#include "cli/terminal.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPreviewSlack = std::chrono::seconds(30);
constexpr const char* kDraftPrefix = ".draft-";
constexpr std::size_t kLongestKeptName = 200;

// A GIS shows its overviews, masks and statistics of a file in place of the file. It made them on
// this host, where the program that replaces the file cannot remove them.
void remove_stale_previews(const fs::path& file, const FilePart& part) {
  for (const char* ending : kPreviewEndings) {
    if (part.previews.contains(ending)) continue;
    const fs::path preview = file.string() + ending;
    std::error_code missing;
    const auto made = fs::last_write_time(preview, missing);
    // The program may have written one on another host, a moment before the file.
    if (!missing && made < part.written - kPreviewSlack) fs::remove(preview);
  }
}

bool is_stale_preview(const std::string& path, FileTime written) {
  return std::ranges::any_of(kPreviewEndings, [&](std::string_view ending) {
    if (!path.ends_with(ending)) return false;
    const std::optional<FileStamp> file = stamp_of(path.substr(0, path.size() - ending.size()));
    return file && written < file->modified - kPreviewSlack;
  });
}

// If the host's link of that name leads elsewhere, what lies behind this one is not the part's to
// replace. The link gives way to a folder.
void remove_stale_link(const fs::path& folder, const fs::path& name, const FilePart& part) {
  const auto there = part.links.find(name);
  const fs::path link = folder / name;
  struct stat status {};
  if (there == part.links.end() || ::lstat(link.c_str(), &status) != 0 ||
      !S_ISLNK(status.st_mode) || destination_of(folder, name) == there->second) {
    return;
  }
  const FileTime made(std::chrono::seconds(status.st_mtim.tv_sec) +
                      std::chrono::nanoseconds(status.st_mtim.tv_nsec));
  if (std::chrono::file_clock::from_sys(made) > part.written) {
    throw std::runtime_error(link.string() +
                             " is a newer link that leads elsewhere on the host: move it away");
  }
  ::unlink(link.c_str());  // another host's receiver may have been first
  if (fs::is_symlink(link)) throw std::runtime_error("cannot replace the link " + link.string());
}

// Under a second name, so that its own is never empty. Several hosts may ask for the same file.
fs::path keep_aside(const fs::path& file) {
  const std::string name = file.filename().string().substr(0, kLongestKeptName);
  for (unsigned number = 1;; ++number) {
    fs::path aside = file.parent_path() / fmt::format(".polder-replaced-{}-{}", number, name);
    std::error_code error;
    fs::create_hard_link(file, aside, error);
    if (error && error != std::errc::file_exists) fs::copy_file(file, aside, error);
    if (!error) return aside;
    if (error != std::errc::file_exists)
      throw std::system_error(error, "cannot keep " + file.string() + " before it is replaced");
    if (fs::equivalent(file, aside, error)) return aside;
  }
}

}  // namespace

std::string destination_of(const fs::path& folder, const fs::path& name) {
  std::error_code nowhere;
  const fs::path place = fs::canonical(folder / name, nowhere);
  if (nowhere) return "";
  return lies_within(place, folder) ? fs::proximate(place, folder, nowhere) : place;
}

bool has_copy_of(const SentFile& sent, const fs::path& folder) {
  const fs::path path = folder / sent.path;
  const std::optional<FileStamp> copy = stamp_of(path);
  if (!copy) return is_stale_preview(path, sent.written);
  const FileStamp& original = sent.original;
  const bool has_its_size = copy->size == original.size;
  if (has_its_size && copy->inode == original.inode && copy->modified == original.modified)
    return true;
  if (!S_ISREG(copy->mode)) return false;
  if (copy->modified > sent.written) return true;
  // A backup or a file system may have rounded its time.
  return has_its_size &&
         (copy->modified == sent.written || digest_of_start(path, copy->size) == sent.digest);
}

FileReceiver::FileReceiver(const Order& order, fs::path notes)
    : folder_(order.collect),
      marker_(order.marker),
      mark_(receiver_mark(order)),
      notes_(std::move(notes)) {
  remove_litter();  // of one that was killed
}

FileReceiver::~FileReceiver() { remove_litter(); }

void FileReceiver::note_litter(const fs::path& path) {
  if (litter_.insert(path).second) append_lines(notes_, path.string() + '\0');
}

void FileReceiver::remove_litter() {
  std::ifstream notes(notes_);
  for (std::string path; std::getline(notes, path, '\0') && !notes.eof();) litter_.insert(path);
  std::error_code ignored;
  for (const fs::path& path : std::exchange(litter_, {})) fs::remove(path, ignored);
  fs::remove(notes_, ignored);
}

void FileReceiver::mark(const fs::path& folder) {
  note_litter(folder / mark_);
  const Descriptor file(
      checked(::open((folder / mark_).c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644),
              "cannot write in " + folder.string()));
}

void FileReceiver::renew_marker() {
  try {
    if (!fs::exists(folder_ / marker_)) mark(folder_);
  } catch (const std::system_error&) {
    return;  // each file is looked at too
  }
}

// A copy must not replace the file itself, which the program may have open. The same inode number
// may be chance, so the sender must look whether it sees a mark there.
bool FileReceiver::may_be_the_original(const FilePart& part, const fs::path& target) {
  const std::optional<FileStamp> stamp = stamp_of(target);
  if (!stamp || stamp->inode != part.inode) return false;
  if (part.is_apart && fs::exists(target.parent_path() / mark_)) return false;
  mark(target.parent_path());
  return true;
}

void FileReceiver::drop_draft() {
  file_ = {};
  size_ = 0;
  std::error_code ignored;
  fs::remove(draft_, ignored);
}

PartReceipt FileReceiver::receive(const FilePart& part) {
  const fs::path name = fs::path(part.path).lexically_normal();
  if (name.empty() || name.is_absolute() || *name.begin() == ".." ||
      std::distance(name.begin(), name.end()) + 1 != std::ssize(part.modes)) {
    throw Malformed("a collected file lies outside its folder");
  }
  if (part.offset == 0) refusal_.reset();
  if (refusal_) return *refusal_;
  try {
    if (part.offset == 0) {
      drop_draft();
      if (may_be_the_original(part, folder_ / name))
        return *(refusal_ = PartReceipt{.may_be_the_original = true});
      begin_draft(part, name);
    }
    append(part, folder_ / name);
    if (part.is_last) install(part, folder_ / name);
    return {};
  } catch (const std::runtime_error& error) {
    drop_draft();
    return *(refusal_ = PartReceipt{error.what()});
  }
}

// An older file in a copy's place may be a stale backup, or the user's own. Nothing tells which.
PartReceipt FileReceiver::receive(const Inventory& inventory) const {
  PartReceipt receipt;
  std::vector<fs::path> kept;
  for (const SentFile& sent : inventory.files) {
    if (has_copy_of(sent, folder_)) continue;
    try {
      const std::optional<FileStamp> other = stamp_of(folder_ / sent.path);
      if (other && S_ISREG(other->mode)) kept.push_back(keep_aside(folder_ / sent.path));
      receipt.lacking.insert(sent.path);
    } catch (const std::system_error& error) {
      receipt.failure = error.what();
    }
  }
  if (!kept.empty()) {
    terminal().say(fmt::format(
        "results are fetched again where older files have taken their place. Those are kept as "
        "{}{}",
        kept.front().string(),
        kept.size() > 1 ? fmt::format(" and {} more", kept.size() - 1) : ""));
  }
  return receipt;
}

// Whom the folders on the host keep from the file, and those here do not, the copy's mode must.
void FileReceiver::begin_draft(const FilePart& part, const fs::path& name) {
  const std::string failure = "cannot write " + (folder_ / name).string();
  create_directories_durably(folder_);
  fs::path folder = folder_;
  auto mode = part.modes.begin();
  std::uint32_t admitted_there = ACCESSPERMS;
  std::uint32_t admitted_here = ACCESSPERMS;
  const auto pass_folder = [&] {
    admitted_there &= admitted_by(*mode++);
    admitted_here &= admitted_by(static_cast<std::uint32_t>(fs::status(folder).permissions()));
  };
  pass_folder();
  fs::path way;
  for (const fs::path& inner : name.parent_path()) {
    remove_stale_link(folder_, way /= inner, part);
    const Descriptor outer(checked(::open(folder.c_str(), O_DIRECTORY | O_CLOEXEC), failure));
    folder /= inner;
    if (::mkdir(folder.c_str(), (*mode & ACCESSPERMS) | S_IRWXU) == 0) {
      checked(::fsync(outer.get()), failure);
    }
    pass_folder();
  }
  draft_ = folder / (kDraftPrefix + mark_);
  note_litter(draft_);
  fs::remove(draft_);
  const std::uint32_t rights = *mode & ACCESSPERMS & (admitted_there | ~admitted_here);
  const int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  file_ = Descriptor(checked(::open(draft_.c_str(), flags, rights), failure));
}

void FileReceiver::append(const FilePart& part, const fs::path& target) {
  const std::string failure = "cannot write " + target.string();
  if (part.offset != size_) throw std::runtime_error(failure + ": a part of it is missing");
  if (const auto error = write_fully(file_.get(), part.bytes)) {
    throw std::system_error(error, failure);
  }
  size_ += part.bytes.size();
}

void FileReceiver::install(const FilePart& part, const fs::path& target) {
  fs::last_write_time(draft_, part.written);
  checked(::fsync(file_.get()), "cannot write " + target.string());
  // Or another host's newer file might come between the look and the rename.
  const Descriptor folder(::open(target.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  while (::flock(folder.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  std::error_code missing;
  const auto other = fs::last_write_time(target, missing);
  if (other == part.written && fs::file_size(target, missing) != size_) {
    // The winner of a tie must be the later, or the loser's host would find its copy damaged.
    fs::last_write_time(draft_, part.written + std::chrono::nanoseconds(1));
    checked(::fsync(file_.get()), "cannot write " + target.string());
  }
  if (other <= part.written || fs::is_directory(target)) {
    remove_stale_previews(target, part);
    fs::rename(draft_, target);
    ::flock(folder.get(), LOCK_UN);
    checked(::fsync(folder.get()), "cannot write " + target.string());
  }
  drop_draft();
}

void remove_leftovers(const fs::path& folder, const std::string& prefix) {
  std::error_code ignored;
  for (const fs::path& marker : fs::directory_iterator(folder, ignored)) {
    const std::string name = marker.filename();
    if (!name.starts_with(prefix)) continue;
    for (const ListedFile& file : list_files(folder, {}).files) {
      if (fs::path(file.name).filename().native().starts_with(kDraftPrefix + name))
        fs::remove(folder / file.name, ignored);
    }
    fs::remove(marker, ignored);
  }
}

bool is_interim_file(const fs::path& folder, const fs::path& name) {
  return !name.empty() && stamp_of(folder / *name.begin() / ".until-finished").has_value();
}

void remove_interim_folders(const fs::path& folder) {
  std::error_code ignored;  // the results are whole either way
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (is_interim_file(folder, entry.filename())) fs::remove_all(entry, ignored);
  }
}

}  // namespace polder::remote
