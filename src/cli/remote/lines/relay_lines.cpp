#include "cli/remote/lines/relay_lines.hpp"

#include <fstream>

#include "agent/disk/save_folder.hpp"
#include "agent/output/history_file.hpp"
#include "cli/remote/lines/streams.hpp"
#include "cli/remote/transport/messages.hpp"
#include "protocol/lifecycle/first_mark.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxLinesBytes = std::size_t{256} << 10;
constexpr std::uint64_t kMaxUnhandledBytes = 8 * kMaxLinesBytes;

// The record counts so many as printed. They may have been kept on another host, and so the
// launcher learns that it lacks them. Only of an earlier run can it have missed the start.
std::optional<Lines> end_of_lines(const fs::path& disk, bool is_of_an_earlier_run) {
  const std::optional<DiskRecord> record = read_record(disk).record;
  if (!record || record->printed_bytes == 0) return std::nullopt;
  Lines end{.place = {record->job, record->run, record->printed_bytes}, .is_kept = true};
  // Lines without origins are numbered anew, so the record's places say nothing of them.
  if (!is_of_an_earlier_run || !fs::exists(disk / kOriginsFile)) return end;
  const auto kept = record->entries.find(kKeptLinesEntry);
  if (kept == record->entries.end() || kept->second.version != record->run) return end;
  const auto first = decode<std::uint64_t>(kept->second.value);
  end.first_kept = first;
  try {
    end.delivered = delivered_bytes(disk, {record->job, record->run, first});
  } catch (const std::system_error&) {
    return end;  // so all count as due
  }
  return end;
}

}  // namespace

std::vector<Descriptor> RelayLines::begin(const fs::path& disk) {
  disk_ = disk;
  earlier_end_ = end_of_lines(disk_, true);
  std::vector<Descriptor> streams = begin_streams(disk_);
  receipts_.emplace(disk_);
  return streams;
}

void RelayLines::find_again(const fs::path& disk, bool has_agent) {
  disk_ = disk;
  if (has_agent) receipts_.emplace(disk_);
}

void RelayLines::take(const Delivery& delivery) {
  delivery_ = delivery;
  if (receipts_)
    receipts_->write({delivery.printed_bytes, delivery.error, Time::clock::now(),
                      delivery.handled.at(index(Stream::kMessages))});
}

bool RelayLines::is_backed_up(Stream stream) const {
  return offsets_.at(index(stream)) > delivery_.handled.at(index(stream)) + kMaxUnhandledBytes;
}

// Whole lines, if it can, so that those of several machines never mix. False if there were none.
bool RelayLines::pass_on_lines(Stream stream, bool to_the_end) {
  std::uint64_t& offset = offsets_.at(index(stream));
  const fs::path path = disk_ / kStreamFiles.at(index(stream));
  std::error_code missing;
  std::uint64_t size = fs::file_size(path, missing);
  if (missing || (stream != Stream::kEvents && size <= offset)) return false;
  std::ifstream file(path);
  std::uint64_t skipped = 0;
  if (stream == Stream::kEvents) {
    skipped = seek_in_history(file, offset) - offset;
    size += offset - file.tellg();
  } else {
    skipped = size > offset ? released_bytes(path, offset) : 0;
    file.seekg(static_cast<std::streamoff>(offset + skipped));
    size -= std::min(size, skipped);
  }
  if (size <= offset) return false;
  LineOrigin from;
  if (stream == Stream::kOutput) {
    const std::uint64_t start = offset + skipped;
    for (const LineOrigin& origin : read_origins(disk_)) {
      if (origin.offset <= start)
        from = {start, origin.place + (start - origin.offset), origin.is_kept};
      if (origin.offset > start) size = std::min(size, origin.offset - skipped);
    }
  }
  std::string text(std::min<std::uint64_t>(size - offset, kMaxLinesBytes), '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (stream != Stream::kEvents && released_bytes(path, offset) != skipped) return true;
  const std::size_t whole = text.rfind('\n') + 1;
  if (whole > 0 || (!to_the_end && text.size() < kMaxLinesBytes)) text.resize(whole);
  if (text.empty()) return false;
  offset += skipped + text.size();
  wire_.send(News(Lines{stream, std::move(text), from.place, from.is_kept, skipped}));
  return true;
}

bool RelayLines::pass_on(FolderWatch& watch) {
  bool is_busy = false;
  for (const Stream stream : Range<Stream>{{}, kStreamFiles.size()}) {
    const char* const name = kStreamFiles.at(index(stream));
    if (is_backed_up(stream) || !watch.may_have_changed(name) || !pass_on_lines(stream, false))
      continue;
    watch.look_again(name);
    is_busy = true;
  }
  return is_busy;
}

void RelayLines::pass_on_end() {
  if (const auto end = earlier_end_ ? std::exchange(earlier_end_, {}) : end_of_lines(disk_, false))
    wire_.send(News(*end));
}

void RelayLines::pass_on_the_rest(const std::function<void()>& wait) {
  for (const Stream stream : Range<Stream>{{}, kStreamFiles.size()}) {
    while (!wire_.is_closed() && (is_backed_up(stream) || pass_on_lines(stream, true))) {
      if (is_backed_up(stream)) wait();
    }
  }
  // Or the next relay would pass the kept lines on again.
  while (!wire_.is_closed() && receipts_ && delivery_.error == 0 &&
         delivery_.printed_bytes <
             std::min(receipts_->kept_bytes(), offsets_.at(index(Stream::kOutput)))) {
    wait();
  }
  pass_on_end();
}

}  // namespace polder::remote
