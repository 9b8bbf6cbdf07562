#include "cli/remote/results/file_sender.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "cli/remote/results/marks.hpp"
#include "files/results/block_reader.hpp"
#include "files/results/books.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
using namespace results;
namespace fs = std::filesystem;

constexpr std::size_t kLeastWeight = 4096;

// Lines and reports queue behind the parts, so the window shrinks if those take longer than this.
constexpr Duration kLongestQueue = 700ms;
constexpr std::size_t kLeastWindowBytes = 2 * kBlockBytes;
constexpr std::size_t kMaxWindowBytes = 4 * kMaxPartBytes;

constexpr Duration kFirstTurnLookGap = 2ms;
constexpr Duration kLongestTurnLookGap = 200ms;
constexpr Duration kTurnPatience = 3s;  // for a receipt, since the connection may have died
constexpr unsigned kTries = 3;          // of a file that changes as it is read
constexpr std::size_t kMostInOffer = 100;

// How far the manifest has receipts, by its serial.
struct Sent {
  std::string launch;
  std::uint64_t serial = 0;
  std::uint64_t in_last_round = 0;
  POLDER_FIELDS(launch, serial, in_last_round)
};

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

}  // namespace

Site site_of(const Order& order) { return {order.collect, order.scratch, order.marker, order.run}; }

FileSender::FileSender(const Order& order, JobRun job, Link link)
    : order_(order), job_(job), link_(std::move(link)), manifest_(site_of(order), job.job) {}

// No update follows a last round, so it has one made if a file has gone or changed since its entry.
std::string FileSender::run_round(bool is_last) {
  for (unsigned tries = 1;; ++tries) {
    std::string failure = try_round(is_last);
    if (!is_last || gone_.empty() || tries == kTries) return failure;
    manifest_.await_entry(post_batch(manifest_.inbox(), {}), job_.run);
  }
}

std::string FileSender::try_round(bool is_last) {
  gone_.clear();
  const fs::path sent_file = manifest_.directory() / "sent";
  const std::uint64_t due = manifest_.serial();
  Sent sent;
  for (Duration gap = kFirstTurnLookGap; !turn_; gap = std::min(gap * 5 / 4, kLongestTurnLookGap)) {
    turn_ = DirectoryLock::try_take(manifest_.directory() / "turn");
    sent = load<Sent>(sent_file).value_or(Sent());
    if (sent.launch != order_.run) sent = {order_.run};
    if ((is_last ? sent.in_last_round : sent.serial) >= due) return turn_.reset(), "";
    if (!turn_) link_.receive(gap);
  }
  const Manifest manifest = manifest_.read();
  // Until this launch has updated it, its entries may speak of files that others have replaced.
  if (manifest.launch != order_.run) return turn_.reset(), "its manifest is of another launch";
  failure_.clear();
  send_since(is_last ? 0 : sent.serial, manifest, is_last);
  sent.serial = manifest.serial;
  if (is_last) sent.in_last_round = manifest.serial;
  if (failure_.empty()) post(sent_file, sent);
  turn_.reset();
  return failure_;
}

void FileSender::send_since(std::uint64_t serial, const Manifest& manifest, bool is_last) {
  for (const auto& [name, why] : manifest.unreadable) fail(why);
  std::vector<const std::pair<const std::string, Entry>*> due;
  for (const auto& named : manifest.entries) {
    if (named.second.serial > serial) due.push_back(&named);
  }
  // So that a mark of completeness tends to follow the files that it speaks of.
  std::ranges::sort(due, {}, [](const auto* named) { return named->second.stamp.changed; });
  const std::optional<Arrivals> arrivals =
      due.empty() ? Arrivals() : by_launchers_clock(manifest.arrivals);
  if (!arrivals) return;
  Offer next{job_, {}, *arrivals};
  const FileTime came = manifest_.launch_time();
  for (const auto* named : due) {
    const auto& [name, entry] = *named;
    Version version{manifest.folder, entry.serial, entry.place, entry.digest,
                    entry.rights,    entry.state,  order_.host};
    const auto touch = manifest.touches.find(name);
    if (touch != manifest.touches.end() && entry.stamp.modified > came)
      version.touch = touch->second;
    next.items.push_back({name, version, entry.stamp.inode});
    if (next.items.size() == kMostInOffer || named == due.back())
      offer(std::exchange(next, {job_}), is_last);
  }
  if (is_last && !gone_.empty()) fail(gone_ + " is gone or still being written");
  Stays stays{job_};
  for (const auto& [machine, stay] : manifest.stays) {
    if (stay.first > serial) stays.stays.push_back(stay.second);
  }
  if (!failure_.empty() || stays.stays.empty()) return;
  link_.send(std::move(stays));
  next_receipt();
}

// That clock is read before the one here, so a slow link can only make an arrival seem earlier.
std::optional<Arrivals> FileSender::by_launchers_clock(Arrivals arrivals) {
  if (arrivals.empty()) return arrivals;
  if (!launchers_lead_) {
    link_.send(Offer{job_});
    const PartReceipt receipt = next_receipt();
    if (!receipt.failure.empty()) return std::nullopt;
    const Duration lead = clock_lead_at(manifest_.inbox()).most;
    launchers_lead_ = receipt.time - (FileTime::clock::now() + lead);
  }
  for (auto& [visitor, time] : arrivals) time += *launchers_lead_;
  return arrivals;
}

void FileSender::offer(const Offer& offer, bool is_last) {
  link_.send(offer);
  const PartReceipt receipt = next_receipt();
  for (const Offer::Item& item : offer.items) {
    const fs::path path = fs::path(order_.collect) / item.name;
    if (!receipt.wanted.contains(item.name) || is_shared(path)) continue;
    if (item.version.state == Entry::State::kChanged && !is_last) continue;  // a notice may come
    unsigned tries = 0;
    while (tries < kTries && !try_to_send(item, is_last)) ++tries;
    if (tries == kTries) fail(path.string() + " is still being written");
  }
  while (!unanswered_.empty()) await_receipt();
}

// The program may have written the file again since its entry, so this sends what is there. The
// last part goes only if the bytes are what the file held at one time. False if it has changed too
// much for that.
bool FileSender::try_to_send(const Offer::Item& item, bool is_last) {
  const fs::path path = fs::path(order_.collect) / item.name;
  const std::optional<FileStamp> first = stamp_of(path);
  if (!first && errno != ENOENT && errno != ENOTDIR) fail("cannot read " + path.string());
  if (!first || !first->is_file()) return gone_ = path, true;
  FilePart part{.job = job_,
                .name = item.name,
                .modified = first->modified,
                .modes = modes_on_the_way(order_.collect, item.name),
                .links = links_on_the_way(order_.collect, item.name),
                .touch = item.version.touch};
  for (BlockReader reader(path, first->size); !part.completes; part.offset += part.bytes.size()) {
    part.bytes = reader.read(std::clamp(window_bytes_ / 4, kBlockBytes, kMaxPartBytes));
    const FileStamp now = stamp_of(path).value_or(FileStamp());
    const bool is_untouched = now.is_untouched_since(*first);
    if (reader.has_failed()) {
      if (is_untouched) fail("cannot read " + path.string());
      return is_untouched;
    }
    if (reader.is_done()) {
      const bool is_whole = is_untouched || reader.digest() == item.version.digest ||
                            digest_of_start(path, first->size) == reader.digest();
      if (!is_whole) return false;
      const Version& version = item.version;
      if (is_last && version.state == Entry::State::kHeld && !version.place.is_open_ended &&
          reader.digest() != version.digest) {
        return gone_ = path, true;
      }
      part.completes.emplace(item.version).digest = reader.digest();
    } else if (!now.may_have_same_bytes(*first) && now.size <= first->size) {
      return false;
    }
    send_part(part);
  }
  return true;
}

void FileSender::send_part(FilePart part) {
  const std::size_t weight = std::max(part.bytes.size(), kLeastWeight);
  unanswered_.push_back({weight, Time::clock::now()});
  unanswered_weight_ += weight;
  link_.send(std::move(part));
  while (unanswered_weight_ >= std::max(window_bytes_, kLeastWindowBytes)) await_receipt();
}

PartReceipt FileSender::next_receipt() {
  std::optional<PartReceipt> receipt;
  while (!(receipt = link_.receive(kTurnPatience))) turn_.reset();
  fail(receipt->failure);
  return *receipt;
}

void FileSender::await_receipt() {
  next_receipt();
  const Unanswered part = unanswered_.front();
  unanswered_.pop_front();
  unanswered_weight_ -= part.weight;
  window_bytes_ = Time::clock::now() - part.sent > kLongestQueue
                      ? window_bytes_ / 2
                      : std::min(window_bytes_ + part.weight, kMaxWindowBytes);
}

bool FileSender::is_shared(const fs::path& path) const {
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
