#include "image/files/reading.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "image/files/obstacle.hpp"

namespace polder::image {
namespace {

// Bytes that the job itself may soon overwrite are kept as observed values, and of the others only
// a digest.
constexpr std::uint64_t kMostBytesOfSmallFile = std::uint64_t{64} << 10;
constexpr std::uint64_t kMostKeptBytesInSuperstep = std::uint64_t{64} << 20;

constexpr std::size_t kLeastRepeatedBytes = 512;
constexpr std::size_t kMostRepeatedBytes = std::size_t{256} << 20;
constexpr std::size_t kMostSeen = 1 << 15;

constexpr std::size_t kMostExcerpts = 1024;

[[noreturn]] void refuse_changed(const std::string& path) {
  throw Obstacle(fmt::format(
      "{} has changed since the program read it, or is not on this machine, and a worker that "
      "starts again needs the same bytes. Put the file back, and resume",
      path));
}

struct Reading {
  std::int64_t size = 0;
  std::string bytes;
  std::optional<std::uint64_t> digest;  // in place of those
  POLDER_FIELDS(size, bytes, digest)
};

// Lays what the notes have kept over the file's bytes, the last first, until they are the excerpt.
bool read_as_it_was(const Descriptor& file, std::span<const Note> notes, const Excerpt& excerpt,
                    std::span<char> room) {
  const auto is_right = [&] { return short_digest({room.data(), room.size()}) == excerpt.digest; };
  std::ranges::fill(room.subspan(std::max(read_into(file, excerpt.offset, room), 0L)), 0);
  for (const Note& note : notes) {
    const std::uint64_t start = std::max(note.offset, excerpt.offset);
    const std::uint64_t end = std::min(note.offset + note.size, excerpt.offset + excerpt.size);
    if (note.kind != Note::Kind::kBytes || start >= end) continue;
    if (is_right()) return true;
    read_into(open_unseen(note.kept), note.number + start - note.offset,
              room.subspan(start - excerpt.offset, end - start));
  }
  return is_right();
}

}  // namespace

// The agent checks each input as it is opened, and may give its copy. That serves only until the
// job writes the file.
const Descriptor& FileReader::source(FileNode& file, bool is_own) {
  FileNode::Sources& sources = file.sources;
  if (!sources.is_of_job) {
    sources.is_of_job = books_.is_newer_than_notes(file.path);
    if (!*sources.is_of_job && !is_own && log_.has_started()) tell_of_reading(file.path);
    sources.copy = open_to_read(file.path);
    if (file.real && (is_at(file, path_of(sources.copy)) || !is_at(file, file.path)))
      sources.copy = {};
  }
  if (sources.copy && file.real) {
    const std::int64_t now = status_of(file.real).changed_ns;
    const bool is_touched = std::exchange(sources.original_ns, now) != now;
    if (is_own || (is_touched && books_.has_changed(file.path, file.identity, 0)))
      sources.copy = {};
  }
  return sources.copy ? sources.copy : file.real;
}

FileStatus FileReader::status(FileNode& file, bool is_own) {
  const bool may_be_input = file.is_read && !is_own && file.size_at_opening > 0;
  const Descriptor& real = may_be_input ? source(file, false) : file.real;
  return real ? status_of(real) : status_of(file.path);
}

// What the job itself has changed is as a calm run would find it.
bool FileReader::is_as_read(FileNode& file, bool is_own) {
  const Descriptor& real = source(file, is_own);
  if (file.sources.are_checked || !real) return static_cast<bool>(real);
  const auto is_there = [&](const Excerpt& excerpt) {
    return short_digest(read_at(real, excerpt.offset, excerpt.size)) == excerpt.digest;
  };
  const auto begins_alike = [&](const Beginning& saved) {
    return status_of(real).size >= saved.file_size &&
           digest_of_beginning(real, saved.file_size) == saved.digest;
  };
  file.sources.are_checked =
      is_own ||
      ((!file.beginning || begins_alike(*file.beginning)) &&
       std::ranges::all_of(file.replayed, is_there)) ||
      books_.has_changed(file.path, file.identity, books_.job_save_at_start());
  if (file.sources.are_checked) file.replayed.clear();
  return file.sources.are_checked;
}

bool FileReader::read_again(FileNode& file, const Excerpt& excerpt, std::span<char> room) {
  FileNode::Sources& sources = file.sources;
  const auto serves = [&](Descriptor candidate) {
    sources.of_replay = std::move(candidate);
    return sources.of_replay && read_as_it_was(sources.of_replay, sources.notes, excerpt, room);
  };
  if (serves(std::move(sources.of_replay))) return true;
  if (!file.has_lost_name) written_.bring(file.path);
  if (serves(open_to_read(file.path))) return true;
  if (!books_.are_kept()) return false;
  const Place place = books_.find(real_path(file.path));
  sources.notes = steps_back_in(place.all);
  std::erase_if(sources.notes, [&](const Note& note) {
    return note.kept.empty() || (note.path != place.path && !note.is_of_file(file.identity));
  });
  std::ranges::reverse(sources.notes);
  return serves(open_unseen(nodes_.find_again(file) ? path_of(file.real) : file.path)) ||
         std::ranges::any_of(sources.notes, [&](const Note& note) {
           return note.kind == Note::Kind::kName && serves(open_unseen(note.kept));
         });
}

long FileReader::read(FileNode& file, bool is_own, std::uint64_t offset, std::span<char> room) {
  const auto read_first = [&] {
    if (!nodes_.bring(file) && !file.has_lost_name) {
      nodes_.require_not_gone(file);
      written_.refuse_lost(file.path);
    }
    if (!file.is_here || !is_as_read(file, is_own)) refuse_changed(file.path);
    const long size = read_into(source(file, is_own), offset, room);
    const std::string_view bytes(room.data(), std::max(size, 0L));
    const std::uint64_t digest = short_digest(bytes);
    const bool may_change = file.size_at_opening <= kMostBytesOfSmallFile || file.is_written ||
                            *file.sources.is_of_job || is_own;
    if (may_change && !places_.contains(digest) &&
        log_.spend(bytes.size(), kMostKeptBytesInSuperstep))
      return Reading{size, std::string(bytes)};
    return Reading{size, {}, digest};
  };
  const Reading first =
      log_.get({ObservedLog::Topic::kFileContent, file.number, offset, room.size()}, read_first);
  if (first.size <= 0) return first.size;
  room = room.first(std::min<std::size_t>(first.size, room.size()));
  const Excerpt excerpt{offset, room.size(),
                        first.digest ? *first.digest : short_digest(first.bytes)};
  note_kept(excerpt.digest, first.bytes);
  if (!log_.is_replaying()) return first.size;
  if (!first.digest) {
    first.bytes.copy(room.data(), room.size());
  } else if (const auto place = places_.find(excerpt.digest); place != places_.end()) {
    repeated_.bytes().copy(room.data(), room.size(), place->second);
  } else if (!read_again(file, excerpt, room)) {
    refuse_changed(file.path);
  }
  if (file.size_at_opening > 0 && file.replayed.size() < kMostExcerpts)
    file.replayed.push_back(excerpt);
  return first.size;
}

void FileReader::note_kept(std::uint64_t digest, std::string_view bytes) {
  if (bytes.size() < kLeastRepeatedBytes) return;
  if (!seen_.insert(digest).second) due_.try_emplace(digest, bytes);
}

void FileReader::end_superstep() {
  if (seen_.size() > kMostSeen) seen_.clear();
  for (const auto& [digest, bytes] : std::exchange(due_, {})) {
    if (repeated_.bytes().size() + bytes.size() > kMostRepeatedBytes) {
      repeated_.resize(memory_, 0);
      places_.clear();
    }
    seen_.erase(digest);
    places_[digest] = repeated_.bytes().size();
    repeated_.write(memory_, places_[digest], bytes);
  }
}

void FileReader::prepare_save(FileNode& file, bool is_own) {
  if (is_own || file.is_in_image) return file.beginning.reset();
  if (!file.is_read || file.size_at_opening == 0 || !file.is_here || !is_as_read(file, false))
    return;
  const Descriptor& real = source(file, false);
  const FileStatus now = status_of(real);
  if (std::exchange(file.sources.beginning_ns, now.changed_ns) != now.changed_ns || !file.beginning)
    file.beginning = {now.size, digest_of_beginning(real, now.size)};
}

}  // namespace polder::image
