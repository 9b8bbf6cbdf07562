#include "files/inputs/ledger/publisher.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "files/inputs/files/side_files.hpp"
#include "model/codec.hpp"

namespace polder::inputs {
namespace {

using namespace std::chrono_literals;

const std::string kRecords = std::string(kWatchedPrefix) + "inputs/";
const std::string kProgress = std::string(kWatchedPrefix) + "copied/";
const std::string kWritten = "written/";

// After a resume all machines have the same long ledger to tell. Each waits at random, so that most
// hear of it before they would tell. Short waits are rare: the share that has told grows
// exponentially, from about one machine, and doubles in this time.
constexpr Duration kDoublingTime = 5ms;
constexpr std::size_t kSmallBatch = 512;  // records and parts. That time is for each so many
constexpr Duration kRetry = 1s;
constexpr int kDelaysInARest = 20;
constexpr int kDelaysBeforeATakeover = 200;

// etcd takes 1.5 MiB and 128 keys in one request.
constexpr std::size_t kChunkBytes = 256 << 10;
constexpr std::size_t kMostKeys = 64;
constexpr std::size_t kMostRecords = 2048;
constexpr std::size_t kMostParts = 16384;

std::string prefix_of_copy(std::uint64_t digest) { return fmt::format("copy/{:016x}/", digest); }

std::size_t size_of(const Ledger& records) {
  std::size_t size = records.size();
  for (const auto& [name, record] : records) size += record.parts.size();
  return size;
}

// The same for the same news from any machine.
std::uint64_t digest_of_news(Ledger records) {
  for (auto& [name, record] : records) {
    record.first.time_ns = 0;
    record.first.host = 0;
  }
  return digest_of_text(encode(records).header);
}

// So it needs no other record, and many machines are likely to have the same.
bool is_of_one_file(const Record& record) {
  return record.parts.empty() &&
         (record.kind == Record::Kind::kData || record.kind == Record::Kind::kCode);
}

Ledger first_batch_of(const Ledger& records) {
  Ledger batch;
  std::size_t room = kMostParts;
  for (auto next = records.begin(); next != records.end() && batch.size() < kMostRecords; ++next) {
    Parts& parts = batch.insert(*next).first->second.parts;
    parts.keep_first(room);
    room -= parts.size();
  }
  return batch;
}

}  // namespace

bool holds_records(const StoreEntry& entry) { return entry.key.starts_with(kRecords); }

std::string_view records_in(const StoreEntry& entry) {
  return std::string_view(entry.value).substr(0, entry.value.size() - sizeof(std::uint64_t));
}

bool tells_of_progress(const StoreEntry& entry) { return entry.key.starts_with(kProgress); }

Publisher::Publisher(asio::io_context& loop, Store store, Contents& contents, std::size_t machines)
    : store_(std::move(store)),
      contents_(contents),
      timer_(loop),
      longest_delay_(kDoublingTime * std::bit_width(machines / 2)),
      earliness_(std::log(machines + 1)),
      signature_(encode(std::uint64_t{random_()}).header) {}

void Publisher::add(const Ledger& news) {
  if (news.empty()) return;
  const bool was_idle = std::exchange(collects_until_, {}) || is_settled();
  is_hurried_ = false;
  merge(unheard_, news);
  if (was_idle) send_after(wait_for_others());
}

void Publisher::collect(const Ledger& news) {
  if (is_settled()) {
    collects_until_ = Time::clock::now() + kRetry;
    send_after({});
  }
  is_hurried_ = false;
  merge(unheard_, news);
}

void Publisher::hurry() {
  if (is_settled()) return;
  const bool was_resting =
      !std::exchange(is_hurried_, true) && notices_.empty() && Time::clock::now() < rests_until_;
  if (std::exchange(collects_until_, {}) || was_resting) send_after({});
}

Duration Publisher::wait_for_others() {
  const std::size_t size = std::min(size_of(unheard_), kMostParts);
  return share_of(longest_delay_ * (size / kSmallBatch));
}

Duration Publisher::share_of(Duration longest) {
  return std::chrono::duration_cast<Duration>(std::max(1 - earliness_(random_), 0.0) * longest);
}

void Publisher::hear(const StoreEntry& entry, const Ledger& records) {
  notices_heard_.insert(std::stoull(entry.key.substr(kRecords.size()), nullptr, 16));
  Ledger concerned;
  for (const auto& [name, record] : records) {
    hear_of_copy(name, record, entry.value.ends_with(signature_));
    concerned.insert(unheard_.extract(name));
  }
  for (auto& [name, record] : concerned) {
    if (copies_.contains(record.digest) && !copy_with_room(record)) record.copied = false;
  }
  subtract(concerned, records);
  has_moved_ = true;
  unheard_.merge(concerned);
  const bool was_the_last = notices_.erase(entry.key) > 0 && notices_.empty();
  if (is_settled()) notices_.clear();
  if (was_the_last) send_after(wait_for_others());
}

void Publisher::hear_of_copy(const std::string& name, const Record& record, bool is_from_here) {
  if (record.size == 0 || record.kind == Record::Kind::kListing) return;
  const auto [found, is_first] = copies_.try_emplace(record.digest);
  Copy& copy = found->second;
  if (is_first) {
    asked_bytes_ += record.size - 1;
    copy = {asked_bytes_ <= Contents::kMostCopiedBytes && copies_.size() <= Contents::kMostCopies,
            is_from_here};
    if (copy.has_room) put_off_takeover();
    if (copy.has_room && copy.is_own) send_after({});
  }
  copy.names.insert(name);
  // This machine may know the same content by another name.
  if (record.copied && !std::exchange(copy.is_stored, true) && notices_.empty()) send_after({});
}

void Publisher::hear_of_progress(const StoreEntry& entry) {
  progress_.insert(entry.key);
  has_moved_ = true;
  put_off_takeover();
}

void Publisher::put_off_takeover() {
  takes_over_ = Time::clock::now() + kRetry + share_of(kDelaysBeforeATakeover * longest_delay_);
}

const Publisher::Copy* Publisher::copy_with_room(const Record& record) const {
  const auto found = copies_.find(record.digest);
  return record.copied && found != copies_.end() && found->second.has_room ? &found->second
                                                                           : nullptr;
}

void Publisher::send_after(Duration delay) {
  timer_.expires_at(std::max(Time::clock::now() + delay, collects_until_.value_or(Time())));
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && !is_settled()) send();
  });
}

void Publisher::send() {
  collects_until_.reset();
  send_after(kRetry);
  const bool defers = Time::clock::now() < takes_over_;
  if (send_copies(defers)) return;
  if (const Time now = Time::clock::now(); notices_.empty()) {
    if (now < rests_until_ && !is_hurried_) return send_after(rests_until_ - now);
    draw_up_notices(defers);
    if (!notices_.empty()) rests_until_ = now + kDelaysInARest * longest_delay_;
  }
  if (notices_.empty()) return;
  if (!written_) return store_.announce(notices_);
  store_.transact(*written_, [this, sent = written_](bool) {
    if (written_ == sent) written_.reset();
    send_after({});
  });
}

void Publisher::draw_up_notices(bool defers) {
  Ledger batch = first_batch_of(unheard_);
  // Whoever has heard of a small folder takes any file without a record for a new one.
  const bool is_whole =
      std::ranges::any_of(batch, [](const auto& one) { return one.second.is_folder(); });
  std::map<std::string, Ledger> by_file;  // a mosaic has a record of side files for each tile
  Ledger rest;
  Ledger written;
  for (auto& [name, record] : batch) {
    const Copy* copy = copy_with_room(record);
    const bool is_anothers = defers && copy != nullptr && !copy->is_own && !copy->is_stored;
    if (is_anothers && copy->names.contains(name)) continue;
    record.copied = copy != nullptr && !is_anothers;
    if (record.written) written[name].written = true;
    if (is_of_one_file(record) && !is_whole) {
      by_file[name.substr(name.starts_with(kSideFileOf) ? kSideFileOf.size() : 0)][name] =
          std::move(record);
    } else {
      rest[name] = std::move(record);
    }
  }
  for (const auto& [file, records] : by_file) add_notice(records);
  if (!rest.empty()) add_notice(rest);
  written_.reset();
  if (written.empty()) return;
  const std::string key = fmt::format("{}{:016x}", kWritten, digest_of_news(written));
  written_ = {.expect = {{key, 0}}, .put = {{key, encode(written).header}}};
}

void Publisher::add_notice(const Ledger& records) {
  const std::uint64_t digest = digest_of_news(records);
  notices_[fmt::format("{}{:016x}-{}", kRecords, digest, notices_heard_.count(digest))] =
      encode(records).header + signature_;
}

// False if the store has them all.
bool Publisher::send_copies(bool defers) {
  Transaction transaction;
  std::set<std::uint64_t> digests;
  std::size_t bytes = 0;
  const auto has_room = [&] { return bytes < kChunkBytes && transaction.put.size() < kMostKeys; };
  for (const auto& [name, record] : unheard_) {
    const Copy* copy = copy_with_room(record);
    if (copy == nullptr || copy->is_stored || !has_room() || (defers && !copy->is_own)) continue;
    const std::size_t size = stamp_of(contents_.path_of_copy(record.digest)).value().size;
    for (std::size_t at = 0; at <= size && has_room(); at += kChunkBytes) {
      const std::string key = fmt::format("{}{:010}", prefix_of_copy(record.digest), at);
      if (stored_.contains(key)) continue;
      transaction.put[key] = contents_.read_copy(record.digest).substr(at, kChunkBytes);
      bytes += transaction.put[key].size();
      digests.insert(record.digest);
    }
  }
  if (transaction.put.empty()) return false;
  std::vector<std::string> chunks;
  for (const auto& [key, value] : transaction.put) chunks.push_back(key);
  const std::string mark =
      fmt::format("{}{:016x}", kProgress, digest_of_text(encode(chunks).header));
  if (progress_.contains(mark)) {
    stored_.insert(chunks.begin(), chunks.end());
    return send_copies(defers);
  }
  transaction.expect[mark] = 0;
  transaction.put[mark] = "";
  store_.transact(transaction, [this, chunks, digests](bool applied) {
    stored_.insert(chunks.begin(), chunks.end());
    has_moved_ = true;
    // Of the machines that have taken over, only one goes on.
    if (!applied) put_off_takeover();
    for (const std::uint64_t digest : digests) copies_.at(digest).is_own |= applied;
    send_after({});
  });
  return true;
}

void Publisher::fetch(std::uint64_t digest, std::function<void()> kept) {
  store_.list(prefix_of_copy(digest), [=, this](const std::vector<StoreEntry>& chunks) {
    std::string content;
    for (const StoreEntry& chunk : chunks) content += chunk.value;
    if (digest_of_text(content) != digest) return;
    contents_.keep(content);
    kept();
  });
}

void Publisher::list_written(std::function<void(const Ledger&)> listed) {
  store_.list(kWritten, [listed = std::move(listed)](const std::vector<StoreEntry>& entries) {
    Ledger written;
    for (const StoreEntry& entry : entries) merge(written, decode<Ledger>(entry.value));
    listed(written);
  });
}

}  // namespace polder::inputs
