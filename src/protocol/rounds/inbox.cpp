#include "protocol/rounds/inbox.hpp"

namespace polder {
namespace {

std::uint64_t memory_of(const Batch& batch) { return size_of(batch) + overhead_of(batch); }

}  // namespace

std::uint64_t size_of(const Batch& batch) {
  std::uint64_t size = 0;
  for (const Parcel& parcel : batch.parcels) size += size_of(parcel.body);
  return size;
}

void Inbox::add(Seat from, Round round, Batch batch, bool is_due) {
  if (has(from, round)) return;
  const std::uint64_t bytes = memory_of(batch);
  if (!is_due && bytes_ + bytes > room_bytes_) {
    dropped_.emplace(round, from);
    return;
  }
  dropped_.erase({round, from});
  bytes_ += bytes;
  batches_[round].emplace(from, std::move(batch));
}

bool Inbox::has(Seat from, Round round) const {
  const auto batches = batches_.find(round);
  return batches != batches_.end() && batches->second.contains(from);
}

std::map<Seat, Batch> Inbox::take(Round round) {
  const auto taken = batches_.extract(round);
  if (!taken) return {};
  for (const auto& [from, batch] : taken.mapped()) bytes_ -= memory_of(batch);
  return std::move(taken.mapped());
}

void Inbox::forget_after(Round round) {
  while (!batches_.empty() && batches_.rbegin()->first > round) take(batches_.rbegin()->first);
}

void Inbox::trim(Round through) {
  while (!batches_.empty() && batches_.begin()->first <= through) take(batches_.begin()->first);
  take_dropped(through);
}

std::set<std::pair<Round, Seat>> Inbox::take_dropped(Round through) {
  std::set<std::pair<Round, Seat>> taken;
  while (!dropped_.empty() && dropped_.begin()->first <= through) {
    taken.insert(dropped_.extract(dropped_.begin()));
  }
  return taken;
}

}  // namespace polder
