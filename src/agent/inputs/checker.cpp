#include "agent/inputs/checker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "agent/fingerprint.hpp"
#include "agent/inputs/folder_digests.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/process/process.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using Kind = Record::Kind;

constexpr std::size_t kMostFilesInSmallFolder = 256;

// The clock of whoever wrote a file may be ahead of the one that first saw its folder.
constexpr std::int64_t kClockSkewNs = 1'000'000'000;

constexpr const char* kLibrary = "library ";
constexpr const char* kNowhere = "/proc/self/no-such-file";

// A copy would be compiled afresh by every worker, and there are thousands.
bool is_installed(std::string_view name) {
  return name.find("-packages/") != name.npos || name.find("lib/python3.") != name.npos;
}

// A process has one library of a name, whichever folder the loader found it in.
std::optional<std::string> library_name(const fs::path& path) {
  const std::string file = path.filename();
  if (!file.starts_with("lib") || file.find(".so") == file.npos) return std::nullopt;
  return kLibrary + file;
}

// All files and folders in it, unless they are too many or too large to copy.
std::optional<std::vector<fs::directory_entry>> entries_if_small(const fs::path& folder,
                                                                 const Contents& contents) {
  std::vector<fs::directory_entry> entries;
  std::uint64_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    entries.push_back(entry);
    if (entry.is_regular_file()) bytes += entry.file_size();
    if (entries.size() > kMostFilesInSmallFolder || !contents.has_room_for(bytes) ||
        (entry.is_symlink() && entry.is_directory())) {
      return std::nullopt;
    }
  }
  return entries;
}

}  // namespace

Checker::Checker(const std::vector<std::string>& program, Contents& contents)
    : contents_(contents), program_(stamp_of(find_program(program.front()))) {
  for (const std::string& argument : program | std::views::drop(1)) {
    for (const std::string& word : {argument, argument.substr(argument.find('=') + 1)}) {
      const std::optional<Stamp> stamp = stamp_of(word);
      if (stamp && stamp->is_file) arguments_.insert(names_.adopt(word));
    }
  }
}

void Checker::refuse(const std::string& name) const {
  const Record* record = find(name);
  const bool is_code = record != nullptr && record->kind == Kind::kCode;
  throw UsageError(fmt::format(
      "{} has changed since the job first read it, or differs between machines. Put it back to "
      "resume, or pass {}",
      name, is_code ? "--accept-changed-program" : "--start-over"));
}

const Record* Checker::find(const std::string& name) const {
  const auto found = ledger_.find(name);
  return found == ledger_.end() ? nullptr : &found->second;
}

std::optional<std::string> Checker::folder_of(const std::string& name) const {
  for (fs::path path = name; path.has_relative_path() && path.filename() != "..";) {
    path = path.parent_path();
    const std::string folder = path.empty() ? "." : path;
    if (const Record* record = find(folder); record && record->is_folder()) return folder;
  }
  return std::nullopt;
}

void Checker::learn(const Ledger& news) {
  if (const std::optional<std::string> name = merge(ledger_, news)) refuse(*name);
}

void Checker::note(const std::string& name, const Record& record) {
  const Ledger news{{name, record}};
  learn(news);
  merge(news_, news);
}

void Checker::note_or_compare(const std::string& name, const Record& record) {
  find(name) ? learn({{name, record}}) : note(name, record);
}

void Checker::note_file(const std::string& name, Kind kind, bool may_copy) {
  const std::optional<Stamp> stamp = stamp_of(name);
  if (!stamp || !stamp->is_file || ::access(name.c_str(), R_OK) < 0) return;
  const bool copied = may_copy && contents_.has_room_for(stamp->size);
  const auto digest = copied ? contents_.keep(read_file(name)) : contents_.digest_of(name);
  if (!digest) throw UsageError(fmt::format("cannot read all of {}", name));
  note(name, {kind, *digest, copied});
}

void Checker::note_folder(const std::string& name) {
  const auto entries = entries_if_small(name, contents_);
  note(name,
       {.kind = entries ? Kind::kSmallFolder : Kind::kLargeFolder, .first_seen_ns = now_ns()});
  if (!entries) return;
  list(name);
  for (const fs::directory_entry& entry : *entries) {
    const std::string inner = names_.of(entry.path());
    if (entry.is_directory()) list(inner);
    if (!find(inner)) note_file(inner, is_script(inner) ? Kind::kCode : Kind::kData, true);
  }
}

void Checker::note_folder_digest(const std::string& name) {
  note_or_compare(name, {Kind::kData, digest_by_name(name, contents_).value()});
}

// A part that is read only after a change could belong to another version than those read before.
void Checker::note_parts(const std::string& name, std::span<const input_socket::Part> parts,
                         bool has_changed) {
  const Record& known = ledger_.at(name);
  Record news{known.kind, known.digest, false, false, known.first_seen_ns, known.modified_ns};
  for (const auto [number, digest] : parts) {
    const auto before = known.parts.find(number);
    if (before == known.parts.end()) {
      news.parts[number] = digest;
    } else if (before->second != digest) {
      refuse(name);
    }
  }
  if (news.parts.empty()) return;
  if (!has_changed) return note(name, news);
  throw UsageError(fmt::format(
      "{} has changed since the job began, and the job now needs a part that it has not read yet. "
      "To resume, put it back with its time stamp (touch -d @{}.{:09}), or pass --start-over",
      name, known.modified_ns / 1'000'000'000, known.modified_ns % 1'000'000'000));
}

Answer Checker::answer(const Question& question) {
  const input_socket::Request& request = question.request;
  const std::string path = request.path.data();
  const std::string name = names_.of(path);
  switch (request.act) {
    case Act::kOpen:
    case Act::kStat:
      return read(name, question);
    case Act::kList:
      list(name);
      break;
    case Act::kWrite:
      write(name);
      break;
    case Act::kLoad:
      load(path);
      break;
    case Act::kStart:
      if (!request.is_redirected) check_arguments(request);
      break;
    case Act::kDeclare:
    case Act::kDeclareInParts:
      return declare(names_.adopt(path), request);
    case Act::kReadParts:
      read_parts(name, question.parts);
      break;
  }
  return {};
}

Answer Checker::read(const std::string& name, const Question& question) {
  const bool opens = question.request.act == Act::kOpen;
  if (!find(name)) {
    // Python opens only the compiled form of a module, once it has looked at the source's time.
    if (is_script(name)) {
      note_file(name, Kind::kCode, !is_installed(name));
    } else if (const std::optional<std::string> folder = folder_of(name)) {
      return read_from_folder(*folder, name, question);
    } else if (opens && arguments_.contains(name)) {
      note_file(name, Kind::kData, true);
    }
  }
  const Record* record = find(name);
  if (!record || record->written || record->kind > Kind::kCode) return {};
  if (record->copied) return read_copy(name, *record);
  if (!opens && record->kind != Kind::kCode) return {};
  if (contents_.digest_of(name) != record->digest) refuse(name);
  if (opens) open_files_.add(question.process, name, record->digest);
  return {};
}

Answer Checker::read_from_folder(const std::string& folder, const std::string& name,
                                 const Question& question) {
  const std::optional<Stamp> stamp = stamp_of(name);
  const Record& record = ledger_.at(folder);
  if (record.kind == Kind::kSmallFolder) return {stamp && stamp->is_file ? kNowhere : ""};
  if (stamp && (!stamp->is_file || question.request.act != Act::kOpen)) return {};

  const input_socket::Part part{digest_of_text(name), contents_.digest_of(name).value_or(0)};
  const bool is_newer = stamp && std::min(stamp->modified_ns, stamp->changed_ns) >
                                     record.first_seen_ns + kClockSkewNs;
  const auto before = record.parts.find(part.number);
  if (before == record.parts.end() ? is_newer : before->second != part.digest) refuse(name);
  note_parts(folder, {&part, 1}, false);
  open_files_.add(question.process, name, part.digest);
  return {};
}

Answer Checker::read_copy(const std::string& name, const Record& record) {
  if (contents_.digest_of(name) != record.digest) {
    hints_.insert(fmt::format(
        "{} has changed, and the job goes on with its copy of the old one. To use the new one, {}",
        name,
        record.kind == Kind::kCode ? "resume with --accept-changed-program" : "pass --start-over"));
  } else if (!contents_.has_copy(record.digest)) {
    contents_.keep(read_file(name));
  }
  if (!contents_.has_copy(record.digest)) return {.missing_copy = record.digest};
  return {contents_.path_of_copy(record.digest)};
}

// What the job writes is no input, wherever it would otherwise be taken for one.
void Checker::write(const std::string& name) {
  const Record* record = find(name);
  if (record && record->written) return;
  if (record || arguments_.contains(name) || is_script(name) || name.ends_with(".so") ||
      folder_of(name)) {
    note(library_name(name).value_or(name), {.written = true});
  }
}

void Checker::list(const std::string& name) {
  const Record* folder = find(name);
  const std::optional<Stamp> stamp = stamp_of(name);
  if (!stamp || !stamp->is_folder ||
      !(folder ? folder->is_folder() : folder_of(name).has_value())) {
    return;
  }
  note_folder_digest(kListOfFiles + name);
}

// The job's fingerprint covers the program itself.
void Checker::load(const std::string& path) {
  const std::optional<Stamp> stamp = stamp_of(path);
  if (stamp && program_ && stamp->is_same_file(*program_)) return;
  const std::string name = library_name(path).value_or(names_.of(path));
  const Record* record = find(name);
  const std::optional<std::uint64_t> digest = contents_.digest_of(path);
  if (!digest || (record && record->written)) return;
  note_or_compare(name, {Kind::kCode, *digest});
  loaded_from_[name] = path;
  open_files_.add(OpenFiles::kForGood, path, *digest);
}

Answer Checker::declare(const std::string& name, const input_socket::Request& request) {
  const std::optional<Stamp> stamp = stamp_of(name);
  if (!find(name) && stamp) {
    const bool is_small = stamp->is_file && contents_.has_room_for(stamp->size);
    if (request.act == Act::kDeclareInParts && !is_small) {
      note(name, {.kind = Kind::kInParts,
                  .digest = stamp->is_file ? stamp->size : 0,
                  .first_seen_ns = now_ns(),
                  .modified_ns = stamp->modified_ns});
    } else if (stamp->is_folder) {
      note_folder(name);
    } else {
      note_file(name, is_script(name) ? Kind::kCode : Kind::kData, true);
    }
  }
  const Record* record = find(name);
  if (!record || record->kind == Kind::kUnread) return {};
  if (record->is_folder()) {
    // That process will not say which of the files it opens.
    if (!request.is_redirected) note_folder_digest(kAllFiles + name);
  } else if (record->kind == Kind::kInParts) {
    if (!stamp || (stamp->is_file && stamp->size != record->digest)) refuse(name);
  } else if (!record->copied || record->written || !request.is_redirected) {
    if (contents_.digest_of(name) != record->digest) refuse(name);
  }
  return {std::to_string(record->digest)};
}

// For a process that will not say what it opens. Its other arguments may be its output.
void Checker::check_arguments(const input_socket::Request& request) {
  for (const std::string& name : arguments_) {
    if (is_script(name) || is_settings(name)) declare(name, request);
  }
}

void Checker::read_parts(const std::string& name, std::span<const input_socket::Part> parts) {
  const Record* record = find(name);
  if (!record) return;
  // A small file's parts count too, since it may be the index of a mosaic.
  const auto stamp = record->kind == Kind::kInParts ? stamp_of(name) : std::nullopt;
  note_parts(name, parts,
             stamp && stamp->changed_ns > record->first_seen_ns &&
                 stamp->modified_ns != record->modified_ns);
}

Ledger Checker::ledger_by_path() const {
  Ledger by_path;
  for (const auto& [name, record] : ledger_) {
    if (const auto loaded = loaded_from_.find(name); loaded != loaded_from_.end()) {
      by_path[loaded->second] = record;
    } else if (!name.starts_with(kLibrary)) {
      by_path[name] = record;
    }
  }
  return by_path;
}

void Checker::check_open_files() {
  if (const std::optional<std::string> path = open_files_.find_overwritten(contents_))
    refuse(*path);
}

}  // namespace polder::inputs
