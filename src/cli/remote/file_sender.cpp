#include "cli/remote/file_sender.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "cli/remote/collect.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::size_t kPartBytes = std::size_t{256} << 10;

// With so little on its way, a relay whose connection has died does not block as it sends, and can
// give up its turn.
constexpr std::size_t kMaxUnansweredBytes = 4 * kPartBytes;
constexpr std::size_t kLeastWeight = 4096;
constexpr Duration kTurnPatience = 3s;

// What Polder's own writers call a file or folder that is not finished.
bool is_draft(const fs::path& path) {
  const std::string name = path.filename();
  return name.starts_with(".draft-") || name.starts_with(".polder-");
}

Digest extend(const Digest& digest, std::string_view bytes) {
  const std::array both{digest, digest_of(std::as_bytes(std::span(bytes)))};
  return digest_of(std::as_bytes(std::span(both)));
}

}  // namespace

FileSender::FileSender(const Order& order)
    : folder_(order.collect),
      scratch_(order.scratch),
      ledger_file_(scratch_ / "collected" / host_name() /
                   fmt::format("{:016x}", extend(extend({}, order.owner), order.collect)[0]) /
                   "receipts") {}

std::optional<FileSender::Stamp> FileSender::stamp_of(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  const auto changed = status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns;
  return Stamp{changed.count(), static_cast<std::uint64_t>(status.st_size), status.st_ino};
}

// Lists the last folder of `way`. A link is followed unless it leads in a circle or to the saves.
void FileSender::list(std::vector<fs::path> way, Listing& listing) const {
  const fs::path folder = way.back();
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (is_draft(path)) continue;
    const auto leads_to = [&](const fs::path& other) { return lies_within(other, path); };
    std::error_code gone;
    if (const std::optional<Stamp> stamp = stamp_of(path)) {
      listing.files.push_back({path.lexically_relative(folder_), {*stamp}});
    } else if (entry->is_directory(gone) &&
               !(entry->is_symlink(gone) &&
                 (leads_to(scratch_) || std::ranges::any_of(way, leads_to)))) {
      way.push_back(path);
      list(way, listing);
      way.pop_back();
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    listing.unreadable[folder.lexically_relative(folder_)] =
        fmt::format("cannot read {}: {}", folder.string(), error.message());
  }
}

void FileSender::open_ledger() {
  fs::create_directories(folder_);
  while (!fs::exists(ledger_file_)) {
    const std::optional<DirectoryLock> turn = DirectoryLock::try_take(ledger_file_.parent_path());
    if (!turn || fs::exists(ledger_file_)) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    Listing listing;
    list({folder_}, listing);
    for (const File& file : listing.files) ledger_[file.name] = file.version;
    for (const auto& [name, why] : listing.unreadable) ledger_[name] = {};
    write_durably(ledger_file_, encode(ledger_).header);
  }
}

bool FileSender::begin_round(Round round) {
  if (is_in_round_) return false;
  try {
    turn_ = DirectoryLock::try_take(ledger_file_.parent_path());
    if (!turn_) return false;
    if (!has_news_) ledger_ = decode<decltype(ledger_)>(read_file(ledger_file_));
  } catch (const std::runtime_error&) {
    has_news_ = true;  // without the ledger's file, files are at worst sent twice
  }
  is_in_round_ = true;
  failure_.clear();
  Listing listing;
  list({folder_}, listing);
  for (const auto& [name, why] : listing.unreadable) {
    if (!ledger_.contains(name)) fail(why);
  }
  for (const File& file : listing.files) {
    const auto known = ledger_.find(file.name);
    if (known == ledger_.end() || known->second.stamp != file.version.stamp) {
      due_.push_back(file);
    } else if (round == Round::kLast && known->second.digest) {
      due_.push_back({file.name, known->second});
    }
  }
  // Oldest first, so that a mark of completeness follows the files that it speaks of.
  std::ranges::sort(due_, {}, [](const File& file) { return file.version.stamp.changed_ns; });
  return true;
}

bool FileSender::awaits_receipts() const {
  return unanswered_weight_ > (due_.empty() ? 0 : kMaxUnansweredBytes);
}

FilePart FileSender::read_part(const File& file) {
  const Stamp& stamp = file.version.stamp;
  const fs::path path = folder_ / file.name;
  if (offset_ == 0) {
    file_ = std::ifstream(path, std::ios::binary);
    digest_ = {};
  }
  const std::chrono::sys_time<std::chrono::nanoseconds> changed(stamp.changed_ns * 1ns);
  FilePart part{.path = file.name,
                .offset = offset_,
                .bytes = std::string(std::min(kPartBytes, stamp.size - offset_), '\0'),
                .written = std::chrono::file_clock::from_sys(changed),
                .inode = stamp.inode};
  part.bytes.resize(file_.read(part.bytes.data(), std::ssize(part.bytes)).gcount());
  offset_ += part.bytes.size();
  digest_ = extend(digest_, part.bytes);
  fs::path inner = folder_;
  for (const fs::path& name : fs::path(file.name)) {
    inner /= name;
    struct stat status {};
    part.modes.push_back(::stat(inner.c_str(), &status) == 0 ? status.st_mode : S_IRWXU);
  }
  // A file that has changed meanwhile is left for the next round.
  const bool is_unchanged = stamp_of(path) == stamp;
  if (!file_ && is_unchanged) fail("cannot read " + path.string());
  part.is_last = file_ && offset_ == stamp.size && is_unchanged;
  for (const char* ending : kPreviewEndings) {
    if (part.is_last && stamp_of(path.string() + ending)) part.previews.insert(ending);
  }
  return part;
}

std::optional<FilePart> FileSender::next() {
  if (awaits_receipts()) {
    if (Time::clock::now() > answer_due_) turn_.reset();
    return std::nullopt;
  }
  if (due_.empty()) {
    end_round();
    return std::nullopt;
  }
  const File file = due_.front();
  FilePart part = read_part(file);
  if (!file_ || offset_ == file.version.stamp.size) {
    offset_ = 0;
    due_.pop_front();
  }
  if (file.version.digest) {
    if (part.is_last && digest_ != file.version.digest)
      due_.push_front({file.name, {file.version.stamp}});
    return std::nullopt;
  }
  Unanswered& sent =
      unanswered_.emplace_back(Unanswered{std::max(part.bytes.size(), kLeastWeight)});
  if (part.is_last) sent.completes = File{file.name, {file.version.stamp, digest_}};
  unanswered_weight_ += sent.weight;
  answer_due_ = Time::clock::now() + kTurnPatience;
  return part;
}

void FileSender::take(const PartReceipt& receipt) {
  if (unanswered_.empty()) throw Malformed("a receipt for nothing");
  const Unanswered& sent = unanswered_.front();
  if (!receipt.failure.empty()) {
    fail(receipt.failure);
  } else if (sent.completes) {
    ledger_[sent.completes->name] = sent.completes->version;
    has_news_ = true;
  }
  unanswered_weight_ -= sent.weight;
  unanswered_.pop_front();
  answer_due_ = Time::clock::now() + kTurnPatience;
}

void FileSender::end_round() {
  try {
    if (!turn_) turn_ = DirectoryLock::try_take(ledger_file_.parent_path());
    if (turn_ && has_news_) {
      write_durably(ledger_file_, encode(ledger_).header);
      has_news_ = false;
    }
  } catch (const std::runtime_error&) {
    has_news_ = true;  // for the next round to write
  }
  turn_.reset();
  is_in_round_ = false;
}

void FileSender::fail(const std::string& reason) {
  if (failure_.empty()) failure_ = reason;
}

}  // namespace polder::remote
