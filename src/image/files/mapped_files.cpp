#include "image/files/mapped_files.hpp"

#include "model/snapshot.hpp"

namespace polder::image {
namespace {

constexpr std::size_t kBytesOfPart = 1 << 16;
// A file's time may stay the same over writes that are closer than this.
constexpr std::chrono::seconds kGrainOfTimes{2};

}  // namespace

void MappedFiles::add(Address begin, std::size_t size, FileNode& file, std::uint64_t offset,
                      bool is_shared) {
  ++file.users;
  ranges_[begin] = {begin + round_up(size, kPageBytes), file.number, offset, is_shared};
}

void MappedFiles::forget(Address begin, std::size_t size) {
  const Address end = begin + round_up(size, kPageBytes);
  for (auto after = ranges_.lower_bound(end);
       after != ranges_.begin() && std::prev(after)->second.end > begin && size > 0;
       after = ranges_.lower_bound(end)) {
    const auto [start, range] = *std::prev(after);
    ranges_.erase(start);
    FileNode& file = file_of(range);
    if (start < begin) add(start, begin - start, file, range.offset, range.is_shared);
    if (end < range.end)
      add(end, range.end - end, file, range.offset + end - start, range.is_shared);
    disk_.nodes().release(file);
  }
}

void MappedFiles::fill(Address start, const Range& range, Address begin, Address end) {
  begin = std::max(begin, start);
  end = std::min(end, range.end);
  if (begin >= end) return;
  const AddressSpace::Opening writable(memory_, begin, end);
  const std::span room(at(begin), end - begin);
  const long size = disk_.read(file_of(range), range.offset + begin - start, room);
  std::ranges::fill(room.subspan(std::max(size, 0L)), 0);
}

void MappedFiles::read_again(Address begin, std::size_t size) {
  for (const auto& [start, range] : ranges_)
    fill(start, range, begin, begin + round_up(size, kPageBytes));
}

long MappedFiles::resize(Address address, std::size_t size, std::size_t new_size) {
  const long moved = memory_.resize(address, size, new_size);
  const auto after = ranges_.upper_bound(address);
  if (moved < 0 || after == ranges_.begin() || std::prev(after)->second.end <= address)
    return moved;
  const auto [start, range] = *std::prev(after);
  FileNode& file = file_of(range);
  ++file.users;
  forget(address, size);
  add(moved, new_size, file, range.offset + address - start, range.is_shared);
  disk_.nodes().release(file);
  fill(moved, ranges_.at(moved), moved + round_up(size, kPageBytes), gate::kImageEnd);
  return moved;
}

void MappedFiles::note_change(const FileNode& file, std::uint64_t offset, std::uint64_t size) {
  for (const auto& [start, range] : ranges_) {
    if (!range.is_shared || range.file != file.number || offset + size <= range.offset) continue;
    fill(start, range, start + std::max(offset, range.offset) - range.offset,
         start + offset + size - range.offset);
  }
}

// By their offsets in the range.
std::vector<std::uint64_t> MappedFiles::find_outdated_parts(Address begin, Range& range) {
  std::vector<std::uint64_t> parts;
  FileNode& file = file_of(range);
  if (!disk_.nodes().bring(file) || !file.real || file.is_in_image) return parts;
  const FileStatus now = status_of(file.real);
  if (now == range.compared) return parts;
  const std::chrono::nanoseconds age(time_of_day_ns() - now.changed_ns);
  if (age > kGrainOfTimes) range.compared = now;
  if (disk_.is_replaced(file)) return parts;
  const AddressSpace::Opening readable(memory_, begin, range.end);
  const std::string_view mapped(at(begin), range.end - begin);
  for (std::uint64_t part = 0; part < mapped.size(); part += kBytesOfPart) {
    const std::string_view shown = mapped.substr(part, kBytesOfPart);
    std::string bytes = read_at(file.real, range.offset + part, shown.size());
    bytes.resize(shown.size());
    if (bytes != shown) parts.push_back(part);
  }
  return parts;
}

void MappedFiles::catch_up() {
  for (auto& one : ranges_) {
    auto& [start, range] = one;
    if (!range.is_shared) continue;
    const auto look = [&] { return find_outdated_parts(one.first, one.second); };
    for (const std::uint64_t part :
         log_.get({ObservedLog::Topic::kMapping, range.file, range.offset}, look))
      fill(start, range, start + part, start + part + kBytesOfPart);
  }
}

}  // namespace polder::image
