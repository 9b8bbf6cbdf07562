#include "agent/inputs/ledger/publisher.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/codec.hpp"

namespace polder::inputs {
namespace {

using namespace std::chrono_literals;

const std::string kRecords = std::string(kWatchedPrefix) + "inputs/";
const std::string kProgress = std::string(kWatchedPrefix) + "copied/";
const std::string kWritten = "written/";

// All machines read the same files at the start. Each waits at random, so that most hear of a file
// before they would tell. Short waits are rare: the share that has told grows exponentially, from
// about one machine, and doubles in this time.
constexpr Duration kDoublingTime = 5ms;
constexpr std::size_t kSmallBatch = 512;  // records and parts. That time grows with a larger one
constexpr Duration kRetry = 1s;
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

bool tells_of_progress(const StoreEntry& entry) { return entry.key.starts_with(kProgress); }

Publisher::Publisher(asio::io_context& loop, Store store, Contents& contents, std::size_t machines)
    : store_(std::move(store)),
      contents_(contents),
      timer_(loop),
      longest_delay_(kDoublingTime * std::bit_width(machines / 2)),
      earliness_(std::log(machines + 1)) {}

void Publisher::add(const Ledger& news) {
  if (news.empty()) return;
  const bool was_idle = std::exchange(collects_until_, {}) || is_settled();
  merge(unheard_, news);
  if (was_idle) send_after(wait_for_others());
}

void Publisher::collect(const Ledger& news) {
  if (is_settled()) {
    collects_until_ = Time::clock::now() + kRetry;
    send_after({});
  }
  merge(unheard_, news);
}

void Publisher::hurry() {
  if (std::exchange(collects_until_, {})) send_after({});
}

// After a resume, all machines have the same long ledger to tell.
Duration Publisher::wait_for_others() {
  const std::size_t size = std::min(size_of(unheard_), kMostParts);
  return share_of(longest_delay_ * (1 + size / kSmallBatch));
}

Duration Publisher::share_of(Duration longest) {
  return std::chrono::duration_cast<Duration>(std::max(1 - earliness_(random_), 0.0) * longest);
}

void Publisher::hear(const Ledger& records) {
  batches_heard_.insert(digest_of_news(records));
  const std::size_t asked_before = has_room_.size();
  for (const auto& [name, record] : records) {
    if (record.size == 0 || record.kind == Record::Kind::kListing) continue;
    if (has_room_.contains(record.digest)) continue;
    asked_bytes_ += record.size - 1;
    const bool fits =
        asked_bytes_ <= Contents::kMostCopiedBytes && has_room_.size() < Contents::kMostCopies;
    has_room_[record.digest] = fits;
  }
  for (auto& [name, record] : unheard_) {
    if (has_room_.contains(record.digest) && !has_room_for(record)) record.copied = false;
  }
  const std::size_t before = size_of(unheard_);
  subtract(unheard_, records);
  if (const std::size_t left = size_of(unheard_); left < before) {
    has_moved_ = true;
    if (left >= kSmallBatch && !was_first_) send_after(wait_for_others());
  }
  if (has_room_.size() == asked_before) return;
  put_off_takeover();
  const auto is_own = [&](const auto& one) { return own_copies_.contains(one.second.digest); };
  if (std::ranges::any_of(records, is_own)) send_after({});
}

void Publisher::hear_of_progress(const StoreEntry& entry) {
  progress_.insert(entry.key);
  has_moved_ = true;
  put_off_takeover();
}

void Publisher::put_off_takeover() {
  takes_over_ = Time::clock::now() + kRetry + share_of(kDelaysBeforeATakeover * longest_delay_);
}

bool Publisher::is_anothers(const Record& record) const {
  return has_room_for(record) && !own_copies_.contains(record.digest);
}

bool Publisher::has_room_for(const Record& record) const {
  const auto found = has_room_.find(record.digest);
  return record.copied && found != has_room_.end() && found->second;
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
  Ledger batch = first_batch_of(unheard_);
  std::erase_if(batch, [&](const auto& one) { return defers && is_anothers(one.second); });
  if (batch.empty()) return;
  Ledger written;
  std::vector<std::uint64_t> asked;
  for (auto& [name, record] : batch) {
    if (record.copied && !has_room_.contains(record.digest)) asked.push_back(record.digest);
    record.copied = has_room_for(record);
    if (record.written) written[name].written = true;
  }
  // A repeat has the same key, and so has the same news from another machine. Each put goes to all
  // machines, so a slow store would otherwise get more to do than it does.
  const std::string value = encode(batch).header;
  const std::uint64_t digest = digest_of_news(batch);
  const std::string key = fmt::format("{:016x}-{}", digest, batches_heard_.count(digest));
  Transaction transaction{.expect = {{kRecords + key, 0}}, .put = {{kRecords + key, value}}};
  if (!written.empty()) transaction.put[kWritten + key] = encode(written).header;
  store_.transact(transaction, [this, asked](bool applied) {
    was_first_ = applied;
    if (applied) own_copies_.insert(asked.begin(), asked.end());
    const bool has_heard = applied && !asked.empty() && has_room_.contains(asked.front());
    const Duration rest = applied ? longest_delay_ : wait_for_others();
    send_after(has_heard ? Duration() : std::max<Duration>(rest, 20ms));
  });
}

// False if the store has them all.
bool Publisher::send_copies(bool defers) {
  Transaction transaction;
  std::set<std::uint64_t> digests;
  std::size_t bytes = 0;
  const auto has_room = [&] { return bytes < kChunkBytes && transaction.put.size() < kMostKeys; };
  for (const auto& [name, record] : unheard_) {
    if (!has_room_for(record) || !has_room() || (defers && is_anothers(record))) continue;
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
    if (applied) own_copies_.insert(digests.begin(), digests.end());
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
