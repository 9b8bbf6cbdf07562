#include "worker/loops/kept_values.hpp"

#include <algorithm>

namespace polder::worker {
namespace {

struct ValueHeader {
  std::uint64_t unit_bytes;
  std::uint64_t size;
};

// The changes of a value are its header, each changed block after its offset, and then `kEnd`.
constexpr std::size_t kBlockBytes = 64;
constexpr std::uint64_t kEnd = -1;

template <class T>
T take(Bytes& rest) {
  const T value = load_unaligned<T>(rest.data());
  rest = rest.subspan(sizeof value);
  return value;
}

}  // namespace

void begin_kept_value(std::string& record, std::uint64_t unit_bytes, std::uint64_t size) {
  record += chars_in(core::bytes_of(ValueHeader{unit_bytes, size}));
}

KeptValue take_kept_value(Bytes& record) {
  if (record.empty()) return {};
  const auto [unit_bytes, size] = take<ValueHeader>(record);
  const KeptValue value{unit_bytes, record.first(size)};
  record = record.subspan(size);
  return value;
}

std::string changes_between(Bytes earlier_record, Bytes record) {
  std::string changes;
  while (!record.empty()) {
    const std::string_view before = chars_in(take_kept_value(earlier_record).bytes);
    const auto [unit_bytes, now] = take_kept_value(record);
    begin_kept_value(changes, unit_bytes, now.size());
    for (std::uint64_t at = 0; at < now.size(); at += kBlockBytes) {
      const std::string_view block = chars_in(now).substr(at, kBlockBytes);
      if (at >= before.size() || before.substr(at, kBlockBytes) != block)
        changes.append(chars_in(core::bytes_of(at))).append(block);
    }
    changes += chars_in(core::bytes_of(kEnd));
  }
  return changes;
}

std::string with_changes(Bytes earlier_record, Bytes changes) {
  std::string record;
  while (!changes.empty()) {
    std::string value(chars_in(take_kept_value(earlier_record).bytes));
    const auto [unit_bytes, size] = take<ValueHeader>(changes);
    value.resize(size);
    for (auto at = take<std::uint64_t>(changes); at != kEnd; at = take<std::uint64_t>(changes)) {
      const std::size_t count = std::min(kBlockBytes, size - at);
      changes = changes.subspan(chars_in(changes).copy(&value[at], count));
    }
    begin_kept_value(record, unit_bytes, size);
    record += value;
  }
  return record;
}

}  // namespace polder::worker
