#include "worker/loops/journal.hpp"

#include <utility>

namespace polder::worker {
namespace {

// Less is cheaper to copy than to read twice, or to describe.
constexpr std::size_t kMostCopiedBytes = std::size_t{1} << 20;
constexpr std::size_t kLeastDeferredBytes = 512;

// After a view. Beyond that room, each state and each small read still has a few values kept.
constexpr std::size_t kRoomBytes = std::size_t{256} << 10;
constexpr std::size_t kSmallReadBytes = 64;
constexpr int kMostBeyondRoom = 8;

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

}  // namespace

void Journal::record(std::uint64_t source, Bytes value, Reread reread) {
  if (has_viewed_ && !keeps_after_view(source, value.size())) return note_gap();
  std::string& end = deferred_.empty() ? entries_ : after_deferred_;
  if (reread && !has_viewed_ && value.size() >= kLeastDeferredBytes &&
      (!deferred_.empty() || end.size() + value.size() >= kMostCopiedBytes)) {
    deferred_.push_back(
        {std::exchange(after_deferred_, {}), source, value.size(), std::move(reread)});
  } else {
    append_header(end, source, value.size());
    end += chars_in(value);
  }
}

bool Journal::keeps_after_view(std::uint64_t source, std::size_t size) {
  const ValueKind kind = kind_of(source);
  if (kind != ValueKind::kArray && kind != ValueKind::kState) return true;
  if (sizeof(EntryHeader) + size <= room_) {
    room_ -= sizeof(EntryHeader) + size;
    return true;
  }
  if (kind == ValueKind::kArray && size > kSmallReadBytes) return false;
  int& count = beyond_room_[source];
  return count < kMostBeyondRoom && ++count > 0;
}

// A view may already have changed what a deferred read would find.
void Journal::settle() {
  if (deferred_.empty()) return;
  for (const auto& [before, source, size, reread] : std::exchange(deferred_, {})) {
    entries_ += before;
    append_header(entries_, source, has_viewed_ ? 0 : size);
    has_gap_ |= has_viewed_;
    if (has_viewed_) continue;
    entries_.resize(entries_.size() + size);
    reread(std::as_writable_bytes(std::span(entries_)).last(size));
  }
  entries_ += std::exchange(after_deferred_, {});
}

void Journal::note_view() {
  if (!std::exchange(has_viewed_, true)) room_ = kRoomBytes;
}

void Journal::note_wait() {
  settle();
  if (!has_viewed_) return;
  record(source_of_value(ValueKind::kWait, 0), {});
  room_ = kRoomBytes;
  beyond_room_.clear();
}

void Journal::clear() {
  entries_.clear();
  deferred_.clear();
  after_deferred_.clear();
  has_viewed_ = has_gap_ = false;
  beyond_room_.clear();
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
  if (const std::optional<Bytes> value = search(own.at, source)) return own.last = value;
  return kind_of(source) == ValueKind::kState ? own.last : std::nullopt;
}

void Journal::replay_wait(Place& place) const {
  if (place.has_viewed) search(place.at, source_of_value(ValueKind::kWait, 0));
}

}  // namespace polder::worker
