#include "cli/remote/collect.hpp"

#include <algorithm>

#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPartBytes = std::size_t{256} << 10;

// File systems round their times, and the order took a while to arrive.
constexpr Duration kTimeSlack = std::chrono::seconds(30);

// What Polder's own writers call a file or folder that is not finished.
bool is_draft(const fs::path& path) {
  const std::string name = path.filename();
  return name.starts_with(".draft-") || name.starts_with(".polder-");
}

// A GIS shows its overviews, masks and statistics of a file in place of the file. It made them on
// this host, where the program that replaces the file cannot remove them.
void remove_stale_previews(const fs::path& file, fs::file_time_type written) {
  for (const char* ending : {".ovr", ".ovr.aux.xml", ".aux.xml", ".msk", ".msk.ovr"}) {
    const fs::path preview = file.string() + ending;
    std::error_code missing;
    const auto made = fs::last_write_time(preview, missing);
    // The program may have written one itself, a moment before the file.
    if (!missing && made < written - kTimeSlack) fs::remove(preview);
  }
}

}  // namespace

FileSender::FileSender(const Order& order)
    : folder_(order.collect),
      ledger_(fs::path(order.scratch) / "collected" / host_name() / "sent"),
      since_(fs::file_time_type::clock::now() - order.run_age - kTimeSlack),
      // What was sent on a connection that broke may not have arrived.
      trusts_ledger_(order.disk.empty()) {}

std::optional<FileSender::Version> FileSender::version_of(const fs::path& path) {
  std::error_code gone;
  const auto written = fs::last_write_time(path, gone);
  const std::uint64_t size = fs::file_size(path, gone);
  return gone ? std::nullopt : std::optional(Version(written, size));
}

bool FileSender::begin_round() {
  if (turn_) return false;
  turn_ = DirectoryLock::try_take(ledger_.parent_path());
  if (!turn_) return false;
  sent_.clear();
  if (std::exchange(trusts_ledger_, true) && fs::exists(ledger_)) {
    sent_ = decode<decltype(sent_)>(read_file(ledger_));
  }
  find_changes();
  return true;
}

// Oldest first, so that a mark of completeness follows the files that it speaks of.
void FileSender::find_changes() {
  std::error_code gone;  // the next round sees whatever has moved during this one
  for (fs::recursive_directory_iterator entry(folder_, gone), end; entry != end;
       entry.increment(gone)) {
    if (is_draft(entry->path())) {
      entry.disable_recursion_pending();
      continue;
    }
    const std::optional<Version> version = version_of(entry->path());
    const std::string name = entry->path().lexically_relative(folder_);
    if (version && version->first >= since_ && sent_[name] != *version) {
      due_.emplace_back(name, *version);
    }
  }
  std::ranges::sort(due_, {}, [](const auto& change) { return change.second; });
}

std::optional<FilePart> FileSender::next() {
  if (due_.empty()) {
    if (std::exchange(has_sent_, false)) write_durably(ledger_, encode(sent_).header);
    turn_.reset();
    return std::nullopt;
  }
  const auto [name, version] = due_.front();
  if (offset_ == 0) file_ = std::ifstream(folder_ / name, std::ios::binary);
  FilePart part{name, offset_, std::string(kPartBytes, '\0'), false, version.first};
  part.bytes.resize(file_.read(part.bytes.data(), kPartBytes).gcount());
  offset_ += part.bytes.size();
  if (file_ && offset_ < version.second) return part;

  // A file that has changed meanwhile is left for the next round.
  part.is_last = offset_ == version.second && version_of(folder_ / name) == version;
  if (part.is_last) sent_[name] = version;
  has_sent_ = true;
  offset_ = 0;
  due_.pop_front();
  return part;
}

FileReceiver::FileReceiver(const fs::path& folder, const std::string& name)
    : folder_(folder), draft_(folder / (".draft-" + name)) {}

FileReceiver::~FileReceiver() {
  std::error_code ignored;
  fs::remove(draft_, ignored);
}

void FileReceiver::receive(const FilePart& part) {
  const fs::path name = fs::path(part.path).lexically_normal();
  if (name.empty() || name.is_absolute() || *name.begin() == "..") {
    throw Malformed("a collected file lies outside its folder");
  }
  const fs::path target = folder_ / name;
  std::ofstream draft(draft_, part.offset == 0 ? std::ios::trunc : std::ios::app);
  if (!(draft << part.bytes << std::flush)) checked(-1, "cannot write " + target.string());
  if (!part.is_last) return;

  std::error_code missing;
  if (fs::last_write_time(target, missing) > part.written) return;
  fs::last_write_time(draft_, part.written);
  fs::create_directories(target.parent_path());
  remove_stale_previews(target, part.written);
  fs::rename(draft_, target);
}

void remove_interim_folders(const fs::path& folder) {
  std::error_code ignored;  // the results are whole either way
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (fs::exists(entry / ".until-finished", ignored)) fs::remove_all(entry, ignored);
  }
}

}  // namespace polder::remote
