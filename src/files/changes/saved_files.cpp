#include "files/changes/saved_files.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "os/files/entry_log.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

Digest digest_before(const std::string& file, std::uint64_t end) {
  return digest_of(bytes_in(read_piece(file, end - std::min(end, kPageBytes), end)));
}

}  // namespace

std::string read_piece(const std::string& file, std::uint64_t from, std::uint64_t to) {
  std::string bytes(std::min<std::uint64_t>(to - from, kMaxPieceBytes), '\0');
  std::ifstream stream(file, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(from)).read(bytes.data(), std::ssize(bytes));
  checked(stream.bad() ? -1 : 0, "cannot read " + file);
  bytes.resize(stream.gcount());
  return bytes;
}

void SavedFile::capture(const std::string& path, std::uint64_t most_bytes) {
  // A log's full pieces need not be read again.
  const bool has_only_grown = !is_edited && last_block && is_whole() &&
                              stamp_of(path).value_or(FileStamp()).size >= size() &&
                              digest_before(path, size()) == last_block;
  const std::size_t kept = has_only_grown ? size() / kMaxPieceBytes : 0;
  stamp = stamp_of(path);
  last_block = digest_before(path, size());
  bytes.resize(size() <= most_bytes ? (size() + kMaxPieceBytes - 1) / kMaxPieceBytes : 0);
  for (std::size_t at = kept; at < bytes.size(); ++at) {
    const std::string piece = read_piece(path, at * kMaxPieceBytes, size());
    if (piece.empty()) return bytes.clear();  // it may not be read
    if (bytes[at] && chars_in(bytes[at]->bytes()) == piece) continue;
    bytes[at] = to_blob(bytes_in(piece)).front();
    bytes[at]->digest();  // or the agent's loop would
  }
  if (!is_whole()) bytes.clear();
}

bool SavedFile::is_same_file(const std::string& path) const {
  const std::optional<FileStamp> now = stamp_of(path);
  return now && stamp && now->is_same_file(*stamp);
}

bool SavedFile::is_beginning_of(const std::string& path) const {
  if (!stamp) return true;
  const std::optional<FileStamp> now = fresh_stamp_of(path);
  if (!now || !now->is_file() || now->size < size()) return false;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    if (chars_in(bytes[at]->bytes()) != read_piece(path, at * kMaxPieceBytes, size())) return false;
  }
  return !last_block || digest_before(path, size()) == last_block;
}

void SavedFile::write_to(const std::string& path) const {
  const std::string what = "cannot write " + path;
  fs::create_directories(fs::path(path).parent_path());
  const Descriptor file(
      checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), what));
  for (std::size_t at = 0; at < bytes.size(); ++at)
    write_all_at(file.get(), chars_in(bytes[at]->bytes()), at * kMaxPieceBytes, what);
}

// The first segment has the list, and each of the others a file's bytes.
Chain space_of(const SavedFiles& files) {
  std::error_code removed;
  Encoder list;
  list(fs::current_path(removed).native(), files);
  Chain space{{.pages = to_blob(bytes_in(list.frame.header))}};
  for (const auto& [name, file] : files) space.push_back({.pages = file.bytes});
  return space;
}

SavedFiles files_in(const Chain& space) {
  if (space.empty()) return {};
  const auto [folder, listed] =
      decode<std::pair<std::string, SavedFiles>>(chars_in(to_bytes(space.front().pages)));
  std::error_code unreachable;
  const fs::path here = fs::current_path(unreachable);
  SavedFiles files;
  std::size_t segment = 0;
  for (auto [name, file] : listed) {
    file.bytes = space.at(++segment).pages;
    for (const fs::path& base : std::set<fs::path>{here, folder}) {
      // The user may have moved the file, and left a link.
      const auto present = [&, &then = folder](const fs::path& old) -> std::string {
        const fs::path path = (base / old.lexically_relative(then)).lexically_normal();
        const fs::path target = fs::weakly_canonical(path, unreachable);
        return unreachable ? path : target;
      };
      const auto [at, is_new] = files.try_emplace(present(name), file);
      if (!is_new && file.changed <= at->second.changed) continue;
      at->second = file;
      if (!file.renamed_to.empty()) at->second.renamed_to = present(file.renamed_to);
    }
  }
  return files;
}

void SavedFilesQueue::put(Stretch from, Chain space) {
  const std::scoped_lock lock(mutex_);
  spaces_[from] = std::move(space);
}

Chain SavedFilesQueue::at(Stretch stretch) {
  const std::scoped_lock lock(mutex_);
  const auto later = spaces_.upper_bound(stretch);
  if (later == spaces_.begin()) return {};
  return spaces_.erase(spaces_.begin(), std::prev(later))->second;
}

}  // namespace polder::changes
