#include "cli/remote/file_sender.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "cli/remote/block_reader.hpp"
#include "cli/remote/collect.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::size_t kLeastWeight = 4096;

// Lines and reports queue behind the parts, so the window shrinks if those take longer than this.
constexpr Duration kLongestQueue = 700ms;
constexpr std::size_t kLeastWindowBytes = 2 * kBlockBytes;
constexpr std::size_t kMaxWindowBytes = 4 * kMaxPartBytes;

constexpr Duration kTurnLookGap = 2ms;
constexpr Duration kTurnPatience = 3s;  // for a receipt, since the connection may have died
constexpr unsigned kTriesInLastRound = 3;
constexpr std::size_t kMostInInventory = 1000;

// Call it before the file is read.
bool will_show_changes(const fs::path& path, const FileStamp& stamp) {
  return is_at_rest(stamp.changed) && make_stores_stamp(path);
}

std::vector<std::uint32_t> modes_on_the_way(fs::path path, const fs::path& name) {
  const auto mode = [&] { return stamp_of(path).value_or(FileStamp{.mode = S_IRWXU}).mode; };
  std::vector<std::uint32_t> modes{mode()};
  for (const fs::path& inner : name) {
    path /= inner;
    modes.push_back(mode());
  }
  return modes;
}

std::map<std::string, std::string> links_on_the_way(const fs::path& folder, const fs::path& name) {
  std::map<std::string, std::string> links;
  std::error_code gone;
  for (fs::path way = name.parent_path(); !way.empty(); way = way.parent_path()) {
    if (fs::is_symlink(folder / way, gone)) links[way] = destination_of(folder, way);
  }
  return links;
}

std::set<std::string> previews_beside(const fs::path& path) {
  std::set<std::string> endings;
  for (const char* ending : kPreviewEndings) {
    if (stamp_of(path.string() + ending)) endings.insert(ending);
  }
  return endings;
}

SentFile sent_file_of(const std::string& name, const FileVersion& version) {
  return {name, version.stamp, version.written, version.copy.value().digest};
}

}  // namespace

void FileSender::take_turn() {
  try {
    while (!(turn_ = DirectoryLock::try_take(ledger_.directory() / "turn"))) {
      link_.receive(kTurnLookGap);
    }
  } catch (const UsageError&) {
    return;  // the disk refuses
  }
}

std::string FileSender::run_round(std::optional<JobId> job, bool is_last) {
  take_turn();
  FileLedger::Survey survey = ledger_.survey(job, is_last, !check_);
  failure_ = survey.failure;
  const auto end_round = [&] {
    for (const auto& [name, version] : copied_) note_confirmed(name, version);
    tell_confirmed();
    ledger_.note_copies(std::exchange(copied_, {}));
    turn_.reset();
  };
  try {
    if (survey.is_of_the_job && (is_last || !check_)) check_copies(*job, survey);
    for (auto& [name, version] : survey.files) {
      if (is_last || version.is_due() || version.is_touched)
        due_.push_back({std::move(name), version});
    }
    send_all(is_last, survey.is_final);
  } catch (...) {
    end_round();
    throw;
  }
  end_round();
  return failure_;
}

// The launcher's folder may have been lost since a receipt, or replaced by an earlier copy.
void FileSender::check_copies(JobId job, FileLedger::Survey& survey) {
  std::set<std::string> lacking;
  Inventory inventory;
  const auto ask = [&] {
    link_.ask(std::exchange(inventory, {}));
    PartReceipt receipt = next_receipt();
    fail(receipt.failure);
    lacking.merge(receipt.lacking);
  };
  for (const auto& [name, version] : survey.files) {
    if (version.copy) inventory.files.push_back(sent_file_of(name, version));
    if (inventory.files.size() == kMostInInventory) ask();
  }
  if (!inventory.files.empty()) ask();
  if (failure_.empty()) check_ = {job};
  FileVersions lost;
  for (auto& [name, version] : survey.files) {
    if (lacking.contains(name)) {
      version.copy.reset();
      lost.emplace_back(name, version);
    }
    note_confirmed(name, version);
  }
  ledger_.note_copies(lost);
}

void FileSender::note_confirmed(const std::string& name, const FileVersion& version) {
  if (!check_ || !version.copy || is_interim_file(order_.collect, name)) return;
  const SentFile& sent = confirmed_.emplace_back(sent_file_of(name, version));
  if (!check_->newest || check_->newest->written <= sent.written) check_->newest = sent;
  if (confirmed_.size() == kMostInInventory) tell_confirmed();
}

void FileSender::tell_confirmed() {
  if (!confirmed_.empty())
    link_.tell({check_.value().job, ledger_.name(), std::exchange(confirmed_, {})});
}

// A file that changes as it is read is left for a later round, if there is one. This round is then
// no delivery.
void FileSender::send_all(bool is_last, bool is_final) {
  while (!due_.empty() || !unanswered_.empty()) {
    if (due_.empty()) {
      await_receipt();
      continue;
    }
    Due due = std::move(due_.front());
    due_.pop_front();
    if (!needs_sending(due) || send(due)) continue;
    if (is_last && ++due.tries < kTriesInLastRound) {
      due_.push_back(std::move(due));
    } else if (is_final || !is_last) {
      fail((fs::path(order_.collect) / due.name).string() + " is still being written");
    }
  }
}

bool FileSender::needs_sending(Due& due) {
  FileVersion& version = due.version;
  if (!version.copy) return true;
  const fs::path path = fs::path(order_.collect) / due.name;
  const bool is_watched = will_show_changes(path, version.stamp);
  if (digest_of_start(path, version.stamp.size) != version.copy->digest) {
    version.written += 1ns;
    if (version.is_touched) version.written = std::max(version.written, version.stamp.changed);
  } else if (!version.is_due()) {
    if (is_watched && std::exchange(version.is_touched, false))
      copied_.emplace_back(due.name, version);
    return false;
  }
  version.copy.reset();
  return true;
}

// The last part goes only if the bytes that were sent are what the file held at one time. False if
// it has changed too much for that.
bool FileSender::send(Due due) {
  const fs::path path = fs::path(order_.collect) / due.name;
  const std::optional<FileStamp> first = stamp_of(path);
  if (!first && errno != ENOENT && errno != ENOTDIR) fail("cannot read " + path.string());
  if (!first || !S_ISREG(first->mode)) return true;
  const bool is_as_listed = first->may_have_same_bytes(due.version.stamp);
  const bool may_grow = due.version.is_growing && first->is_same_file(due.version.stamp);
  if (!is_as_listed && !may_grow && due.tries == 0) return false;
  FilePart part{.path = due.name,
                .written = std::chrono::file_clock::from_sys(due.version.written),
                .inode = first->inode,
                .is_apart = due.is_apart,
                .modes = modes_on_the_way(order_.collect, due.name),
                .links = links_on_the_way(order_.collect, due.name)};
  due.version.is_touched = !will_show_changes(path, *first);
  for (BlockReader reader(path, first->size); !part.is_last; part.offset += part.bytes.size()) {
    part.bytes = reader.read(std::clamp(window_bytes_ / 4, kBlockBytes, kMaxPartBytes));
    const FileStamp now = stamp_of(path).value_or(FileStamp());
    const bool is_untouched = now.is_untouched_since(*first);
    const bool has_grown = may_grow && now.is_same_file(*first) && now.size >= first->size;
    const bool may_be_same = now.may_have_same_bytes(*first);  // as after a chmod
    if (!may_be_same && !has_grown) return false;
    if (reader.has_failed()) {
      if (is_untouched) fail("cannot read " + path.string());
      return is_untouched;
    }
    part.is_last = reader.is_done();
    if (part.is_last) {
      if (!is_untouched && digest_of_start(path, first->size) != reader.digest()) return false;
      part.previews = previews_beside(path);
      if (is_as_listed && may_be_same) due.version.copy = {reader.digest(), due.version.rights};
    }
    send_part(part, part.is_last ? std::optional(due) : std::nullopt);
  }
  return true;
}

void FileSender::send_part(FilePart part, std::optional<Due> completes) {
  const std::size_t weight = std::max(part.bytes.size(), kLeastWeight);
  unanswered_.push_back({weight, Time::clock::now(), std::move(completes)});
  unanswered_weight_ += weight;
  link_.send(std::move(part));
  while (unanswered_weight_ >= std::max(window_bytes_, kLeastWindowBytes)) await_receipt();
}

PartReceipt FileSender::next_receipt() {
  std::optional<PartReceipt> receipt;
  while (!(receipt = link_.receive(kTurnPatience))) turn_.reset();
  return *receipt;
}

void FileSender::await_receipt() {
  const PartReceipt receipt = next_receipt();
  Unanswered part = std::move(unanswered_.front());
  unanswered_.pop_front();
  unanswered_weight_ -= part.weight;
  window_bytes_ = Time::clock::now() - part.sent > kLongestQueue
                      ? window_bytes_ / 2
                      : std::min(window_bytes_ + part.weight, kMaxWindowBytes);

  if (!receipt.failure.empty()) return fail(receipt.failure);
  if (!part.completes) return;
  Due& due = *part.completes;
  if (receipt.may_be_the_original && !is_shared(due.name)) {
    if (std::exchange(due.is_apart, true))
      return fail("cannot tell " + due.name + " from its copy");
    due.version.copy.reset();
    due_.push_front(std::move(due));
  } else if (due.version.copy) {
    copied_.emplace_back(std::move(due.name), due.version);
  }
}

bool FileSender::is_shared(const std::string& name) const {
  const fs::path path = fs::path(order_.collect) / name;
  const auto has_mark = [&](const fs::path& file) {
    // On NFS, opening a folder makes the host forget what it has not found there before.
    const Descriptor folder(::open(file.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
    return ::faccessat(folder.get(), receiver_mark(order_).c_str(), F_OK, 0) == 0;
  };
  std::error_code gone;
  return has_mark(path) || has_mark(fs::canonical(path, gone));
}

void FileSender::fail(const std::string& reason) {
  if (failure_.empty()) failure_ = reason;
}

}  // namespace polder::remote
