#include "agent/output/kept_lines.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <ranges>
#include <utility>

#include "agent/output/old_lines.hpp"
#include "agent/output/receipt.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// The offsets in `output` that count as printed and have no receipt.
std::pair<std::uint64_t, std::uint64_t> kept_span(const fs::path& disk) {
  const fs::path output = disk / kOutputFile;
  if (!ReceiptFile::exists_in(disk) || !fs::exists(output)) return {};
  const ReceiptFile receipts(disk);
  const std::uint64_t printed = receipts.read().printed_bytes;
  return {printed + released_bytes(output, printed),
          std::min<std::uint64_t>(fs::file_size(output), receipts.kept_bytes())};
}

void hold(const fs::path& folder, LinePlace place, std::string_view lines) {
  if (const std::error_code error = hold_lines(folder, place, lines))
    throw std::system_error(error, "cannot write in " + folder.string());
}

}  // namespace

std::vector<LineOrigin> read_origins(const fs::path& disk) {
  if (!fs::exists(disk / kOriginsFile)) return {};
  try {
    return decode<std::vector<LineOrigin>>(read_file(disk / kOriginsFile));
  } catch (const Malformed&) {
    throw std::system_error(EBADMSG, std::generic_category(),
                            (disk / kOriginsFile).string() +
                                " is damaged. Read the unprinted lines in `output` beside it, and "
                                "delete both");
  }
}

void write_origins(const fs::path& disk, const std::vector<LineOrigin>& origins) {
  write_durably(disk / kOriginsFile, encode(origins).header);
}

std::uint64_t released_bytes(const fs::path& path, std::uint64_t offset) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t data = ::lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
  return data < 0 ? 0 : data - offset;
}

bool has_kept_lines(const fs::path& disk) {
  const auto [first, end] = kept_span(disk);
  return first < end || !held_lines(disk).empty();
}

std::uint64_t delivered_bytes(const fs::path& disk, LinePlace from) {
  if (!ReceiptFile::exists_in(disk) || !fs::exists(disk / kOutputFile)) return 0;
  std::uint64_t end = ReceiptFile(disk).read().printed_bytes;
  for (const auto origins = read_origins(disk);
       const LineOrigin& origin : std::views::reverse(origins)) {
    if (origin.offset >= end) continue;
    const LinePlace beyond = origin.place + (std::exchange(end, origin.offset) - origin.offset);
    if (!origin.is_kept && origin.place <= from && from < beyond) return beyond.byte - from.byte;
  }
  return 0;
}

std::vector<std::pair<LinePlace, std::string>> read_kept_lines(const fs::path& disk) {
  std::vector<std::pair<LinePlace, std::string>> kept;
  const fs::path output = disk / kOutputFile;
  auto [first, end] = kept_span(disk);
  for (const auto origins = first < end ? read_origins(disk) : std::vector<LineOrigin>();
       const LineOrigin& origin : std::views::reverse(origins)) {
    const std::uint64_t start = std::max(origin.offset, first);
    if (start >= end) continue;
    std::string text(end - start, '\0');
    std::ifstream stream(output);
    if (!stream.seekg(static_cast<std::streamoff>(start)).read(text.data(), std::ssize(text)))
      throw std::system_error(EIO, std::generic_category(), "cannot read " + output.string());
    kept.emplace_back(origin.place + (start - origin.offset), std::move(text));
    end = start;
  }
  return kept;
}

void hold_kept_lines(const fs::path& disk, const fs::path& folder) {
  for (const HeldLines& held : folder == disk ? std::vector<HeldLines>() : held_lines(disk)) {
    hold(folder, held.place, read_file(held.path));
    fs::remove(held.path);
  }
  const fs::path output = disk / kOutputFile;
  if (!ReceiptFile::exists_in(disk) || !fs::exists(output)) return;
  number_lines_of_earlier_release(disk);
  for (const auto& [place, text] : read_kept_lines(disk)) hold(folder, place, text);
  fs::remove(output);
}

}  // namespace polder
