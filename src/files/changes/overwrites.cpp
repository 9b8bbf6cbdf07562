#include "files/changes/overwrites.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "os/files/entry_log.hpp"
#include "os/files/file_stamp.hpp"
#include "os/files/files.hpp"

namespace polder::changes {

namespace fs = std::filesystem;

constexpr int kRunTimeForEachReadingTime = 10;
constexpr std::chrono::milliseconds kLongestReadingGap{5};

Overwrites::Overwrites(fs::path folder, const Shape& shape, Rank rank, ViewNumber view)
    : folder_(std::move(folder)),
      shape_(shape),
      rank_(rank),
      own_list_(folder_ / fmt::format("{}-{}", index(rank), index(view))) {}

// A record has the range, and the boundaries of the levels that hold several pods.
void Overwrites::add(ByteRange range, const Moment& now) {
  std::vector record{range.begin, range.end};
  record.insert(record.end(), now.boundaries.begin(), now.boundaries.end() - 1);
  if (record == last_record_) return;
  if (own_bytes_ == 0) fs::create_directories(folder_);
  const std::string what = "cannot write " + own_list_.string();
  const Descriptor list(
      checked(::open(own_list_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), what));
  const std::string_view bytes(reinterpret_cast<const char*>(record.data()),
                               record.size() * sizeof record[0]);
  write_all_at(list.get(), bytes, own_bytes_, what);
  own_bytes_ += bytes.size();
  last_record_ = std::move(record);
}

void Overwrites::read_news(const fs::path& list, const Moment& now) {
  const auto rank = static_cast<Rank>(std::strtoul(list.filename().c_str(), nullptr, 10));
  if (shape_.pod_of(rank) == shape_.pod_of(rank_)) return;
  const std::string what = "cannot read " + list.string();
  const Descriptor file(checked(::open(list.c_str(), O_RDONLY | O_CLOEXEC), what));
  std::vector<std::uint64_t> record(shape_.depth() + 1);
  const std::size_t size = record.size() * sizeof record[0];
  const auto write_at = [&](std::size_t number) {
    checked(::pread(file.get(), record.data(), size, static_cast<off_t>(number * size)), what);
    return Write{{record[0], record[1]}, rank, {0, {record.begin() + 2, record.end()}}};
  };
  const std::size_t known = records_read_[list];
  const std::size_t count = std::max<std::size_t>(known, stamp_of(file).value().size / size);
  for (std::size_t number = count; number-- > known;) {
    Write write = write_at(number);
    if (!precedes(shape_, rank_, now, rank, write.moment)) break;
    cover(write.range);
    later_.push_back(std::move(write));
  }
  records_read_[list] = count;
}

void Overwrites::cover(ByteRange range) {
  for (auto after = covered_.upper_bound(range.end); after != covered_.begin();) {
    const auto touched = std::prev(after);
    if (touched->second < range.begin) break;
    range = {std::min(range.begin, touched->first), std::max(range.end, touched->second)};
    covered_.erase(touched);
  }
  covered_[range.begin] = range.end;
}

std::optional<ByteRange> Overwrites::first_later(ByteRange range, const Moment& now) {
  const std::vector shared(now.boundaries.begin(), now.boundaries.end() - 1);
  const bool has_moved = std::exchange(later_than_, shared) != shared;
  if (has_moved) {
    std::erase_if(later_, [&](const Write& write) {
      return !precedes(shape_, rank_, now, write.rank, write.moment);
    });
    covered_.clear();
    for (const Write& write : later_) cover(write.range);
  }
  if (const Time began = Time::clock::now(); has_moved || began >= next_reading_) {
    for (const fs::path& list : list_directory(folder_)) read_news(list, now);
    const Duration taken = Time::clock::now() - began;
    next_reading_ =
        began + std::min<Duration>(kRunTimeForEachReadingTime * taken, taken + kLongestReadingGap);
  }
  auto first = covered_.upper_bound(range.begin);
  if (first != covered_.begin() && std::prev(first)->second > range.begin) --first;
  if (first == covered_.end() || first->first >= range.end) return std::nullopt;
  return ByteRange{std::max(range.begin, first->first), std::min(range.end, first->second)};
}

}  // namespace polder::changes
