#include "cli/remote/results/file_receiver.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "cli/remote/results/marks.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::array kPreviewEndings{".ovr", ".ovr.aux.xml", ".aux.xml", ".msk", ".msk.ovr"};

void require_inside(const fs::path& name) {
  if (name.empty() || name.is_absolute() || std::ranges::count(name, fs::path("..")) > 0)
    throw Malformed("a collected file lies outside its folder");
}

// A GIS shows its overviews, masks and statistics of a file in place of the file. It made them on
// this host, where the program that replaces the file cannot remove them.
void remove_stale_previews(const fs::path& folder, const std::string& name,
                           const LauncherManifest& manifest) {
  for (const char* ending : kPreviewEndings) {
    const fs::path preview = folder / (name + ending);
    if (fs::is_regular_file(preview) && !manifest.may_have(name + ending)) fs::remove(preview);
  }
}

// If the host's link of that name leads elsewhere, what lies behind this one is not the part's to
// replace. The link gives way to a folder.
void remove_stale_link(const fs::path& folder, const fs::path& name, const FilePart& part) {
  const auto there = part.links.find(name);
  const fs::path link = folder / name;
  if (there == part.links.end() || !fs::is_symlink(link) ||
      destination_of(folder, name) == there->second) {
    return;
  }
  ::unlink(link.c_str());  // another host's receiver may have been first
  if (fs::is_symlink(link)) throw std::runtime_error("cannot replace the link " + link.string());
}

// If it is the copy of a file that the job has removed.
bool drop_removed_copy(const LauncherManifest& manifest, const std::string& name) {
  bool is_dropped = false;
  manifest.change(name, [&](NameSlot& slot) {
    is_dropped = slot.file && !slot.is_open && !slot.history.winner() &&
                 slot.history.copied == slot.file && fs::remove(slot.path);
    if (is_dropped) slot.file.reset();
  });
  return is_dropped;
}

// The job has made a folder of a file's name, or a file of a folder's. All else stays in the way.
void clear_way(const fs::path& folder, const FilePart& part) {
  const LauncherManifest manifest(folder, part.job);
  for (fs::path way = fs::path(part.name).parent_path(); !way.empty(); way = way.parent_path()) {
    if (stamp_of_link(folder / way).value_or(FileStamp()).is_file())
      drop_removed_copy(manifest, way);
  }
  if (!stamp_of_link(folder / part.name).value_or(FileStamp()).is_folder()) return;
  for (const ListedFile& file : list_files(folder / part.name, {}).files) {
    const fs::path name = fs::path(part.name) / file.name;
    if (!file.links.empty() || !drop_removed_copy(manifest, name)) continue;
    fs::path way = name.parent_path();
    while (::rmdir((folder / way).c_str()) == 0 && way != part.name) way = way.parent_path();
  }
}

// A rival that was written in place keeps the name: the program may have it open, and its seal may
// still be on the way. The draft, which is the winner so far, is then kept beside it.
bool yield_to_rival(NameSlot& slot, const fs::path& draft) {
  std::vector<Version>& leaders = slot.history.leaders;
  const auto rival = std::ranges::find(leaders, Version::kInPlace, &Version::folder);
  if (rival == leaders.end() || rival->digest != slot.file ||
      slot.history.judge(slot.file) != Finding::kRival) {
    return false;
  }
  std::string& kept_as = std::ranges::find(leaders, *slot.history.winner())->kept_as;
  if (kept_as.empty()) kept_as = keep_aside(draft, slot.path, "raced").filename();
  std::rotate(leaders.begin(), rival, rival + 1);
  return true;
}

// Returns the digest of the file if that is dropped.
std::optional<Digest> make_room(NameSlot& slot) {
  const Finding finding = slot.history.judge(slot.file);
  if (finding == Finding::kRival) {
    const auto rival = std::ranges::find(slot.history.leaders, *slot.file, &Version::digest);
    if (rival->kept_as.empty())
      rival->kept_as = keep_aside(slot.path, slot.path, "raced").filename();
  } else if (finding == Finding::kEditedStale) {
    terminal().say(fmt::format("the job has written {} again. What was there is kept as {}",
                               slot.path.string(),
                               keep_aside(slot.path, slot.path, "replaced").string()));
    return std::nullopt;
  }
  return slot.file;
}

}  // namespace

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

void FileReceiver::renew_marker() try {
  if (!fs::exists(folder_ / marker_)) mark(folder_);
} catch (const std::system_error&) {
  return;  // each file is looked at too
}

// A version that is wanted is entered only with its bytes, which may never come.
bool FileReceiver::wants(const LauncherManifest& manifest, const Offer::Item& item) {
  // A copy must not replace the file itself, which the program may have open. The same inode number
  // may be chance, so the sender looks whether it sees a mark there.
  const fs::path target = folder_ / item.name;
  if (const auto stamp = stamp_of(target); stamp && stamp->inode == item.inode)
    mark(target.parent_path());
  bool is_wanted = false;
  manifest.change(item.name, [&](NameSlot& slot) {
    if (slot.history.leaders.empty() && item.version.state == results::Entry::State::kRemoved)
      return;
    manifest.adopt_unheard(slot, item.version);
    const History next = manifest.with(slot.history, item.version);
    is_wanted = next.wants(item.version, slot.file) || next.lacks_rival(item.version, slot.file);
    if (is_wanted) return;
    manifest.add(slot, item.version);
    is_wanted = slot.history.unkept_change(item.version.folder) != nullptr;
  });
  return is_wanted;
}

PartReceipt FileReceiver::receive(const Offer& offer) {
  for (const Offer::Item& item : offer.items) require_inside(item.name);
  const LauncherManifest manifest(folder_, offer.job);
  PartReceipt receipt;
  try {
    if (offer.items.empty()) receipt.time = manifest.time();
    manifest.enter_inbox(offer.arrivals);
  } catch (const std::runtime_error& error) {
    return {error.what()};
  }
  for (const Offer::Item& item : offer.items) {
    try {
      if (wants(manifest, item)) receipt.wanted.insert(item.name);
    } catch (const std::runtime_error& error) {
      receipt.failure = error.what();
    }
  }
  return receipt;
}

PartReceipt FileReceiver::receive(const Stays& stays) const try {
  const LauncherManifest manifest(folder_, stays.job);
  for (const results::Stay& stay : stays.stays) manifest.add(stay);
  return {};
} catch (const std::runtime_error& error) {
  return {error.what()};
}

PartReceipt FileReceiver::receive(const FilePart& part) {
  const fs::path name = part.name;
  require_inside(name);
  if (std::distance(name.begin(), name.end()) + 1 != std::ssize(part.modes))
    throw Malformed("a collected file lacks a mode");
  if (part.offset == 0) refusal_.clear();
  if (!refusal_.empty()) return {refusal_};
  try {
    if (part.offset == 0) begin_draft(part);
    append(part);
    if (part.completes) install(part);
  } catch (const std::runtime_error& error) {
    refusal_ = error.what();
  }
  if (part.completes || !refusal_.empty()) drop_draft();
  return {refusal_};
}

void FileReceiver::drop_draft() {
  file_ = {};
  size_ = 0;
  std::error_code ignored;
  fs::remove(draft_, ignored);
}

// Whom the folders on the host keep from the file, and those here do not, the copy's mode must.
void FileReceiver::begin_draft(const FilePart& part) {
  drop_draft();
  const std::string failure = "cannot write " + (folder_ / part.name).string();
  create_directories_durably(folder_);
  clear_way(folder_, part);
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
  for (const fs::path& inner : fs::path(part.name).parent_path()) {
    remove_stale_link(folder_, way /= inner, part);
    const Descriptor outer(checked(::open(folder.c_str(), O_DIRECTORY | O_CLOEXEC), failure));
    folder /= inner;
    if (::mkdir(folder.c_str(), (*mode & ACCESSPERMS) | S_IRWXU) == 0) {
      checked(::fsync(outer.get()), failure);
    }
    pass_folder();
  }
  draft_ = folder / draft_name(mark_);
  note_litter(draft_);
  fs::remove(draft_);
  const std::uint32_t rights = *mode & ACCESSPERMS & (admitted_there | ~admitted_here);
  const int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  file_ = Descriptor(checked(::open(draft_.c_str(), flags, rights), failure));
}

void FileReceiver::append(const FilePart& part) {
  const std::string failure = "cannot write " + (folder_ / part.name).string();
  if (part.offset != size_) throw std::runtime_error(failure + ": a part of it is missing");
  if (const auto error = write_fully(file_.get(), part.bytes)) {
    throw std::system_error(error, failure);
  }
  size_ += part.bytes.size();
}

// The file comes before its entry. After a crash between the two, its next offer finds it current.
void FileReceiver::install(const FilePart& part) {
  Version version = part.completes.value_or(Version());
  version.touch = part.touch;
  fs::last_write_time(draft_, std::chrono::file_clock::from_sys(part.modified));
  checked(::fsync(file_.get()), "cannot write " + (folder_ / part.name).string());
  const FileStamp stamp = stamp_of(std::exchange(file_, {})).value_or(FileStamp());
  const LauncherManifest manifest(folder_, part.job);
  manifest.enter_inbox();
  if (const auto last = replacements_.extract(part.name)) manifest.settle(last.mapped());
  manifest.change(part.name, [&](NameSlot& slot) {
    if (version.state == results::Entry::State::kChanged) {
      if (Version* const changed = slot.history.unkept_change(version.folder))
        changed->kept_as = keep_aside(draft_, slot.path, "changed").filename();
      return;
    }
    manifest.adopt_unheard(slot, version);
    const bool is_wanted = manifest.with(slot.history, version).wants(version, slot.file);
    manifest.add(slot, version);
    if (slot.history.lacks_rival(version, slot.file)) {
      std::ranges::find(slot.history.leaders, version.digest, &Version::digest)->kept_as =
          keep_aside(draft_, slot.path, "raced").filename();
    }
    if (!is_wanted || yield_to_rival(slot, draft_)) return;
    const std::optional<Digest> dropped = make_room(slot);
    if (slot.file != version.digest) {
      remove_stale_previews(folder_, part.name, manifest);
      slot.history.installed = results::seal_of(stamp, version.digest);
    }
    Replacement replacement{part.job.job, part.name, slot, {draft_, version.digest, stamp}, true};
    replacement.perform(folder_);
    if (slot.file) replacements_[part.name] = std::move(replacement);
    slot.history.note_copy(version, dropped);
    slot.file = version.digest;
    slot.stamp = stamp;
  });
}

}  // namespace polder::remote
