#include "worker/loops/journal.hpp"

#include <utility>

namespace polder::worker {
namespace {

// Less is cheaper to copy than to read twice, or to describe.
constexpr std::size_t kMostCopiedBytes = std::size_t{1} << 20;
constexpr std::size_t kLeastDeferredBytes = 512;

struct EntryHeader {
  std::uint64_t source;
  std::uint64_t size;
};

struct Entry {
  std::uint64_t source = 0;
  Bytes value;
  std::size_t end = 0;
};

Entry entry_at(const std::string& entries, std::size_t at) {
  const Bytes rest = bytes_in(entries).subspan(at);
  const auto header = load_unaligned<EntryHeader>(rest.data());
  return {header.source, rest.subspan(sizeof header, header.size),
          at + sizeof header + header.size};
}

void append_header(std::string& entries, std::uint64_t source, std::size_t size) {
  entries += chars_in(core::bytes_of(EntryHeader{source, size}));
}

ValueKind kind_of(std::uint64_t source) { return static_cast<ValueKind>(source >> 16 & 0xf); }

bool comes_in_runs(std::uint64_t source) {
  return kind_of(source) == ValueKind::kState || kind_of(source) == ValueKind::kSight;
}

}  // namespace

void Journal::record(std::uint64_t source, Bytes value, Reread reread) {
  if (is_paused_) return;
  if (has_viewed_ && comes_in_runs(source)) {
    Run& run = runs_[source];
    if (run.value != chars_in(value)) {
      end_run(source, run);
      run.value = chars_in(value);
    }
    ++run.count;
    return;
  }
  if (reread && value.size() >= kLeastDeferredBytes &&
      (!deferred_.empty() || end().size() + value.size() >= kMostCopiedBytes)) {
    defer(source, value.size(), std::move(reread));
  } else {
    append_header(end(), source, value.size());
    end() += chars_in(value);
  }
}

void Journal::defer(std::uint64_t source, std::size_t size, Reread reread) {
  if (!is_paused_)
    deferred_.push_back({std::exchange(after_deferred_, {}), source, size, std::move(reread)});
}

void Journal::end_run(std::uint64_t source, Run& run) {
  if (run.count == 0) return;
  append_header(end(), source, sizeof run.count + run.value.size());
  end().append(chars_in(core::bytes_of(run.count))).append(run.value);
  run.count = 0;
}

void Journal::settle() {
  for (auto& [source, run] : runs_) end_run(source, run);
  if (deferred_.empty()) return;
  for (const auto& [before, source, size, reread] : std::exchange(deferred_, {})) {
    entries_ += before;
    append_header(entries_, source, size);
    entries_.resize(entries_.size() + size);
    reread(std::as_writable_bytes(std::span(entries_)).last(size));
  }
  entries_ += std::exchange(after_deferred_, {});
}

void Journal::settle_reads_of(core::ArrayId array) {
  const auto is_of_array = [&](const Deferred& read) {
    return (read.source & 0xffff) == index(array);
  };
  if (std::ranges::any_of(deferred_, is_of_array)) settle();
}

void Journal::note_wait() {
  settle();
  if (has_viewed_) record(source_of_value(ValueKind::kWait, 0), {});
}

std::size_t Journal::bytes_read() const {
  std::size_t bytes = 0;
  for (std::size_t at = 0; at < entries_.size(); at = entry_at(entries_, at).end) {
    const Entry entry = entry_at(entries_, at);
    const ValueKind kind = kind_of(entry.source);
    if (kind == ValueKind::kArray || kind == ValueKind::kField) bytes += entry.value.size();
  }
  return bytes;
}

void Journal::clear() {
  entries_.clear();
  deferred_.clear();
  after_deferred_.clear();
  has_viewed_ = false;
  for (auto& [source, run] : runs_) run.count = 0;
}

bool Journal::has_value_of(ValueKind kind) const {
  for (std::size_t at = 0; at < entries_.size(); at = entry_at(entries_, at).end) {
    if (kind_of(entry_at(entries_, at).source) == kind) return true;
  }
  return false;
}

std::optional<Bytes> Journal::search(std::size_t& at, std::uint64_t source) const {
  while (at < entries_.size()) {
    const Entry entry = entry_at(entries_, at);
    if (entry.source != source && kind_of(entry.source) == ValueKind::kWait) break;
    at = entry.end;
    if (entry.source == source) return entry.value;
  }
  return std::nullopt;
}

std::optional<Bytes> Journal::replay(Place& place, std::uint64_t source) const {
  if (!place.has_viewed) {
    if (is_at_end(place) || entry_at(entries_, place.at).source != source) return std::nullopt;
    return search(place.at, source);
  }
  Place::Source& own = place.sources[source];
  own.at = std::max(own.at, place.at);
  if (!comes_in_runs(source)) return search(own.at, source);
  if (own.repeats == 0) {
    const std::optional<Bytes> run = search(own.at, source);
    if (!run) return kind_of(source) == ValueKind::kState ? own.last : std::nullopt;
    own.repeats = load_unaligned<std::uint64_t>(run->data());
    own.last = run->subspan(sizeof own.repeats);
  }
  --own.repeats;
  return own.last;
}

void Journal::replay_wait(Place& place) const {
  if (!place.has_viewed) return;
  search(place.at, source_of_value(ValueKind::kWait, 0));
  for (auto& [source, own] : place.sources) own.repeats = 0;
}

}  // namespace polder::worker
