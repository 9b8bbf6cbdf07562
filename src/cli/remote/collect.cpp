#include "cli/remote/collect.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPreviewSlack = std::chrono::seconds(30);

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

// A link may lead out of a folder that the hosts do not share into one that they do. A copy must
// not replace the file itself there, which the program may have open.
bool is_the_original(const fs::path& folder, const FilePart& part) {
  const fs::path target = folder / part.path;
  struct stat status {};
  return ::stat(target.c_str(), &status) == 0 && status.st_ino == part.inode &&
         !lies_within(target.parent_path(), folder);
}

}  // namespace

bool lies_within(const fs::path& inner, const fs::path& outer) {
  std::error_code unreadable;
  const fs::path way = fs::proximate(inner, outer, unreadable);
  return !way.empty() && *way.begin() != "..";
}

FileReceiver::FileReceiver(const fs::path& folder, const std::string& name)
    : folder_(folder), draft_name_(".draft-" + name) {}

FileReceiver::~FileReceiver() { drop_draft(); }

void FileReceiver::drop_draft() {
  file_ = {};
  size_ = 0;
  std::error_code ignored;
  fs::remove(draft_, ignored);
}

PartReceipt FileReceiver::receive(const FilePart& part) {
  const fs::path name = fs::path(part.path).lexically_normal();
  if (name.empty() || name.is_absolute() || *name.begin() == ".." ||
      std::distance(name.begin(), name.end()) != std::ssize(part.modes)) {
    throw Malformed("a collected file lies outside its folder");
  }
  try {
    if (part.offset == 0) begin_draft(part, name);
    append(part, folder_ / name);
    if (part.is_last) install(part, folder_ / name);
    return {};
  } catch (const std::runtime_error& error) {
    drop_draft();
    return {error.what()};
  }
}

void FileReceiver::begin_draft(const FilePart& part, const fs::path& name) {
  const std::string failure = "cannot write " + (folder_ / name).string();
  drop_draft();
  create_directories_durably(folder_);
  fs::path folder = folder_;
  auto mode = part.modes.begin();
  for (const fs::path& inner : name.parent_path()) {
    const Descriptor outer(checked(::open(folder.c_str(), O_DIRECTORY | O_CLOEXEC), failure));
    folder /= inner;
    if (::mkdir(folder.c_str(), (*mode++ & ACCESSPERMS) | S_IRWXU) == 0) {
      checked(::fsync(outer.get()), failure);
    }
  }
  draft_ = folder / draft_name_;
  fs::remove(draft_);  // of a stand-in that was killed
  const int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  file_ = Descriptor(checked(::open(draft_.c_str(), flags, *mode & ACCESSPERMS), failure));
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
  std::error_code missing;
  if (fs::last_write_time(target, missing) <= part.written && !is_the_original(folder_, part)) {
    remove_stale_previews(target, part);
    rename_durably(draft_, target);
  }
  drop_draft();
}

void remove_interim_folders(const fs::path& folder) {
  std::error_code ignored;  // the results are whole either way
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (fs::exists(entry / ".until-finished", ignored)) fs::remove_all(entry, ignored);
  }
}

}  // namespace polder::remote
