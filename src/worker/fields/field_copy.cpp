#include "worker/fields/field_copy.hpp"

#include "worker/arrays/private_bytes.hpp"
#include "worker/fields/fields.hpp"

namespace polder::worker {
namespace {

constexpr std::uint64_t kBytesForEachPatchedOne = 32;

}  // namespace

void FieldCopy::note_change(ByteSpan span) {
  is_stale_ |= span.size > patchable_bytes_;
  if (is_stale_) return;
  patchable_bytes_ -= span.size;
  for (auto word = span.offset / kWordBytes; word * kWordBytes < span.offset + span.size; ++word)
    changed_words_.push_back(word);
}

const Version& FieldCopy::update(const core::RawView& cells, std::size_t element_size,
                                 Allocator& allocator) {
  const std::uint64_t bytes = cells.tile.size() * element_size;
  std::vector<std::uint64_t> numbers = std::exchange(changed_words_, {});
  if (std::exchange(is_stale_, false) || box_ != cells.tile) {
    std::vector<Bytes> rows;
    for_each_run(cells, element_size, {0, bytes}, [&](Bytes row) { rows.push_back(row); });
    box_ = cells.tile;
    patchable_bytes_ = bytes / kBytesForEachPatchedOne;
    return version_ = {chain_of(rows, allocator, version_.chain)};
  }
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::vector<Word> words;
  for (const std::uint64_t number : numbers) {
    std::byte* room = words.emplace_back(Word{kFirstCell / kWordBytes + number}).bytes.data();
    const std::uint64_t offset = number * kWordBytes;
    for_each_run(cells, element_size, {offset, std::min(kWordBytes, bytes - offset)},
                 [&](Bytes run) { room = std::ranges::copy(run, room).out; });
  }
  if (!words.empty()) add_patch(version_.patches, std::move(words), allocator);
  return version_;
}

}  // namespace polder::worker
