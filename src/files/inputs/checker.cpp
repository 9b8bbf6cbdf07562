#include "files/inputs/checker.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "files/inputs/code/compiled_modules.hpp"
#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "files/inputs/files/kinds.hpp"
#include "files/inputs/files/listings.hpp"
#include "files/inputs/files/side_files.hpp"
#include "files/inputs/versions.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/process/process.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using Kind = Record::Kind;

constexpr std::size_t kMostFilesInSmallFolder = 256;

// With more names than this, their links are followed anew only when a worker starts.
constexpr std::size_t kMostNamesToFollow = 32;

// Settings are read first.
constexpr std::size_t kMostNotedVersions = 256;

constexpr const char* kNowhere = "/proc/self/no-such-file";
constexpr const char* kSomeFolder = "/";

std::string list_around(const std::string& name) {
  const fs::path folder = fs::path(name).parent_path();
  return kListOfFiles + (folder.empty() ? "." : folder.string());
}

Answer show_lost_folder(const std::string& name) {
  return {.other_path = kSomeFolder,
          .hint = name + " is gone, and the job goes on with its copies of the files in it"};
}

std::string database_of(const std::string& file) {
  return file.ends_with("-wal") ? file.substr(0, file.rfind('-')) : file;
}

bool writes_unread(const std::string& name, const input_socket::Request& request) {
  return request.writes() &&
         ((request.flags & (O_ACCMODE | O_TRUNC)) != O_RDWR || !stamp_of(name).has_value());
}

// All files and folders in it, unless they are too many or too large to copy.
std::optional<std::vector<fs::directory_entry>> entries_if_small(const fs::path& folder,
                                                                 const Contents& contents) {
  std::vector<fs::directory_entry> entries;
  std::uint64_t bytes = 0;
  for (const auto& entry : all_entries_of(folder)) {
    if (is_kept_by_polder(entry.path().native())) continue;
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

Checker::Checker(const std::vector<std::string>& program, Contents& contents,
                 const fs::path& machines_folder)
    : command_(program),
      contents_(contents),
      program_(stamp_of(find_program(program.front()))),
      arguments_(program, names_),
      held_(contents),
      copies_(machines_folder) {}

void Checker::refuse(const std::string& name, bool is_between_hosts) const {
  const Record* record = find(name);
  const bool is_code = record != nullptr && record->kind == Kind::kCode;
  const bool is_plug_in = is_code && !name.starts_with(kLibrary) && library_name(name);
  throw Changed(
      name,
      fmt::format(
          "{} has changed since the job first read it, or differs between machines. Put it back to "
          "resume, or pass {}",
          is_plug_in ? kLibrary + name : name,
          is_code ? "--accept-changed-program" : "--start-over"),
      is_between_hosts);
}

const Record* Checker::find(const std::string& name) const {
  const auto found = ledger_.find(name);
  return found == ledger_.end() ? nullptr : &found->second;
}

bool Checker::is_written(const std::string& name) const {
  return inputs::is_written(ledger_, name);
}

void Checker::learn(const Ledger& news) {
  const std::optional<std::string> conflict = merge(ledger_, news);
  for (const auto& [name, record] : news) {
    if (record.written) held_.forget(name);
  }
  if (conflict && !is_written(*conflict))
    refuse(*conflict, find(*conflict)->first.host != news.at(*conflict).first.host);
}

void Checker::note(const std::string& name, Record record) {
  if (const Record* known = find(name)) {
    record.accepted_in = known->accepted_in;
    record.first = known->first;
  } else {
    record.accepted_in = record.kind == Kind::kCode ? code_accepted_in_ : data_accepted_in_;
    record.first.time_ns = now_ns();
    record.first.host = this_host();
    if (record.kind == Kind::kCode) {
      record.first.search_path = search_path_of(command_);
      record.first.place = place_of(name, record);
    }
  }
  const Ledger news{{name, std::move(record)}};
  learn(news);
  merge(news_, news);
}

void Checker::note_file(const std::string& name, Kind kind, bool may_copy) {
  const std::string file = kind == Kind::kCode && may_copy ? source_of(ledger_, name) : name;
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp || !stamp->is_file() || ::access(file.c_str(), R_OK) < 0) return;
  const bool copied = may_copy && contents_.has_room_for(stamp->size);
  const auto digest = copied ? contents_.keep(read_file(file)) : contents_.digest_of(file);
  if (!digest) throw UsageError(fmt::format("cannot read all of {}", name));
  note(name, {kind, *digest, copied, false, copied ? stamp->size + 1 : 0});
}

void Checker::note_listing(const std::string& name, bool long_ago) {
  const Listings listings(ledger_, name, contents_);
  if (listings.exist()) return;
  const Ledger news = listings.take(long_ago);
  learn(news);
  merge(news_, news);
}

void Checker::note_input(const std::string& name, const FileStamp& stamp, bool in_parts,
                         bool may_copy) {
  // Not by the room that is left here, since all machines must note the same kind of digest.
  const bool is_small_file = stamp.is_file() && stamp.size <= Contents::kLargestCopyBytes;
  if (!stamp.is_folder() && (!in_parts || is_small_file))
    return note_file(name, is_script(name) ? Kind::kCode : Kind::kData, may_copy);
  const auto entries = stamp.is_folder() ? entries_if_small(name, contents_) : std::nullopt;
  const Kind large = in_parts ? Kind::kInParts : Kind::kLargeFolder;
  note(name, {entries ? Kind::kSmallFolder : large, stamp.is_file() ? stamp.size : 0});
  if (!entries) return note_listing(name, false);
  list(name);
  for (const fs::directory_entry& entry : *entries) {
    const std::string inner = names_.of(entry.path());
    if (entry.is_directory()) list(inner);
    if (!find(inner)) note_file(inner, is_script(inner) ? Kind::kCode : Kind::kData, true);
  }
}

void Checker::note_folder_digest(const std::string& name) {
  const std::uint64_t digest = digest_by_name(name, contents_).value();
  const Record* known = find(name);
  if (!known) return note(name, {Kind::kData, digest});
  if (!is_written(name) && known->digest != digest) refuse(name);
}

// A part that is read only after a change could belong to another version than those read before.
void Checker::note_parts(const std::string& name, std::span<const input_socket::Part> parts,
                         bool checks_listing) {
  const Record& known = ledger_.at(name);
  Record news = known.without_parts();
  news.copied = false;
  for (const auto [number, digest] : parts) {
    const std::optional<std::uint64_t> before = known.parts.find(number);
    if (before.value_or(digest) != digest) refuse(name);
    if (!before) news.parts.add(number, digest);
  }
  if (news.parts.empty()) return;
  if (!checks_listing || !has_changed(name)) {
    if (checks_listing) check_stamps_of_parts(name);
    return note(name, std::move(news));
  }
  throw UsageError(fmt::format(
      "{} has changed since the job began, and the job now needs a part that it has not read yet. "
      "Put it back to resume, or pass --start-over",
      name));
}

// Returns whether the job knows the digests of all its blocks.
bool Checker::survey(const std::string& input) {
  Survey& survey = surveys_.try_emplace(input, input, contents_.blocks()).first->second;
  Parts news = survey.advance(contents_.blocks(), shared_blocks(ledger_, input));
  const bool is_done = survey.is_done();
  if (is_done) surveys_.erase(input);
  if (!news.empty()) note(kContentOf + input, {.kind = Kind::kListing, .parts = std::move(news)});
  return is_done;
}

bool Checker::has_changed(const std::string& input_in_parts) {
  const Listings listings(ledger_, input_in_parts, contents_);
  if (has_other_log(ledger_, input_in_parts, contents_)) return true;
  const auto opened = opened_.find(input_in_parts);
  if (opened == opened_.end()) return !listings.hold_all();
  return opened->second.has_changed ||
         !std::ranges::all_of(opened->second.recent_files,
                              [&](const std::string& file) { return listings.hold(file); });
}

// A record comes back from the store before its copy is there. A file that was held meanwhile would
// fail the job when it is edited, although the job has a copy by then.
bool Checker::can_copy(const Record& record) const {
  return record.size > 0 &&
         (contents_.has_copy(record.digest) || contents_.has_room_for(record.size - 1));
}

// A module of the release that the job began with may no longer be what its name leads to. Any
// machine then takes it from where the first one did.
bool Checker::has_version(const std::string& name, const Record& record) {
  if (contents_.digest_of(name) == record.digest) return true;
  if (record.kind != Kind::kCode) return false;
  const std::string source = source_of(ledger_, name);
  return contents_.digest_of(source) == record.digest &&
         contents_.keep(read_file(source)) == record.digest;
}

std::optional<std::uint64_t> Checker::hold(const std::string& name, const std::string& path) {
  return held_.hold(name, path,
                    is_named(name) ? HeldFiles::Role::kNamedInput : HeldFiles::Role::kOneOfMany);
}

void Checker::note_flag(const std::string& name) {
  if (!is_written(name)) note(name, {.written = true});
}

void Checker::excuse(const std::string& argument) {
  if (!is_written(kStateOf + argument))
    note(kStateOf + argument, {.kind = Kind::kState, .written = true});
}

Answer Checker::answer(const Question& question) {
  const input_socket::Request& request = question.request;
  const std::string path = request.path.data();
  if (is_kept_by_polder(path) || (request.act == Act::kStatLink && !arguments_.may_be_one(path)))
    return {};
  const bool may_be_data = (request.act == Act::kOpen || request.act == Act::kUpdate) &&
                           !is_script(path) && !path.ends_with(".pyc");
  if (request.act == Act::kStart || (may_be_data && names_.adopted_count() <= kMostNamesToFollow))
    names_.follow_links();
  const bool may_be_open = request.act == Act::kUpdate || request.act == Act::kWrite;
  const std::string name = may_be_open ? name_of_updated(question) : names_.of(path);
  const bool misses =
      request.act == Act::kUpdate && (request.flags & O_CREAT) == 0 && !stamp_of(name);
  const bool looks = input_socket::looks(request.act) || misses ||
                     (request.act == Act::kUpdate &&
                      request.place != input_socket::Place::kInObserve && find(kStateOf + name));
  Ledger findings;
  if (arguments_.recognize(name, question.process) && looks && !is_script(name)) {
    if (request.place != input_socket::Place::kInObserve) {
      findings = arguments_.look(ledger_, name, question);
    } else if (!declared_.contains(name) && request.act != Act::kResolve) {
      if (request.act == Act::kOpen) excuse(name);
      return {};
    }
  }
  for (auto& [state, record] : findings) note(state, std::move(record));
  if (may_be_open && (is_script(name) || is_settings(name)) && arguments_.contains(name) &&
      !find(name) && !find(kStateOf + name) && writes_unread(name, request)) {
    note_flag(kMakingOf + name);
  }

  Answer answer = act_on(name, question);
  if (request.act == Act::kWrite && !request.renames() && write_same_file(name))
    answer.needs_store = true;
  if (!input_socket::changes(request.act)) return answer;
  forget_versions(name);
  for (const std::string& argument : arguments_.touched_by(name, request.act != Act::kMake)) {
    answer.needs_store = answer.needs_store || argument.starts_with(name);
    excuse(argument);
  }
  return answer;
}

Answer Checker::act_on(const std::string& name, const Question& question) {
  const input_socket::Request& request = question.request;
  const std::string path = request.path.data();
  switch (request.act) {
    case Act::kOpen:
    case Act::kStat:
      return read(name, question);
    case Act::kStatLink:
      return read_entry(name);
    case Act::kList:
      list(name);
      list_code(name);
      break;
    case Act::kListAll:
      list_all(name);
      break;
    case Act::kUpdate:
      return update(name, question);
    case Act::kWrite:
      return write(find(kLogOf + database_of(name)) ? database_of(name) : name);
    case Act::kRemove:
      return remove(name);
    case Act::kSetAttribute:
    case Act::kTell:
      break;
    case Act::kResolve:
      names_.adopt_links_of(path);
      break;
    case Act::kMake:
      return add_to_folder(name);
    case Act::kLoad:
      load(path, role_of_library(request), question);
      break;
    case Act::kRun:
      load(path, "program " + fs::path(path).filename().string(), question);
      break;
    case Act::kImportFrom:
      note_imported(name);
      break;
    case Act::kRunUnheard:
      has_unheard_reader_ = true;
      break;
    case Act::kStart:
      if (!request.is_redirected) declare_arguments(request);
      break;
    case Act::kDeclare:
    case Act::kDeclareInParts:
      return declare(names_.adopt(path), request);
    case Act::kReadParts:
      return read_parts(name, question.parts);
    case Act::kReadUndeclared:
      // Or it is the system's.
      if (request.is_redirected && !find(name) && noted_versions_ < kMostNotedVersions)
        note_version(kVersionsOf + name, version_of(name));
      break;
    case Act::kReadStandardInput:
      if (request.is_redirected)
        note_version(kVersionsOfStandardInput, question.parts.at(0).digest);
  }
  return {};
}

Answer Checker::read(const std::string& name, const Question& question) {
  const bool opens = question.request.act == Act::kOpen;
  Process& process = processes_[question.process];
  if (is_lost_folder(name)) {
    if (opens || question.request.flags != O_RDONLY) refuse(kListOfFiles + name);
    return show_lost_folder(name);
  }
  if (!find(name)) {
    if (is_script(name)) {
      if (const std::optional<Answer> hidden = note_script(name, process)) return *hidden;
    } else if (opens && is_archive_of_modules(name)) {
      note_file(name, Kind::kCode, false);
    } else if (const std::optional<std::string> folder = folder_of(ledger_, name)) {
      return read_from_folder(*folder, name, question);
    } else if (opens && arguments_.contains(name)) {
      note_file(name, Kind::kData, true);
    } else if (opens) {
      note_if_compiled(name);
    }
  }
  if (is_module(name) && find(name)) process.sees_first(name);
  const Record* record = find(name);
  if (!record || record->written) return {};
  if (record->kind > Kind::kCode)
    return opens && record->kind == Kind::kInParts ? read_in_parts(name, name) : Answer();
  if (opens && (declared_.contains(name) || arguments_.contains(name))) watch_log(name);
  if (record->copied || (can_copy(*record) && has_version(name, *record))) {
    // Whoever keeps a copy open would not see what the job writes to the file.
    if (!is_updated(name) || contents_.digest_of(name) != record->digest)
      return read_copy(name, *record);
    if (opens) readers_[name].insert(question.process);
  }
  if (!opens && record->kind != Kind::kCode) return {};
  std::error_code missing;
  const std::string path = question.request.path.data();  // it may be a link's former target
  const std::string& file = fs::equivalent(path, name, missing) ? name : path;
  const auto digest = !opens                        ? contents_.digest_of(file)
                      : record->kind == Kind::kCode ? held_.hold(name, file, HeldFiles::Role::kCode)
                                                    : hold(name, file);
  if (digest != record->digest) refuse(name);
  return record->kind == Kind::kCode ? Answer() : read_held(name, file, record->digest);
}

// A link is shown as it is, and so is a file that has not changed.
Answer Checker::read_entry(const std::string& name) {
  const Record* record = find(name);
  std::error_code missing;
  if (is_lost_folder(name) && !fs::is_symlink(name, missing)) return show_lost_folder(name);
  const bool needs_copy = record && record->copied && !record->written &&
                          !fs::is_symlink(name, missing) &&
                          contents_.digest_of(name) != record->digest;
  return needs_copy ? read_copy(name, *record) : Answer();
}

Answer Checker::hide(const std::string& name, std::string_view option) {
  return {.other_path = kNowhere,
          .hint = fmt::format("{} was not there when the job first looked, and the job goes on "
                              "without it. To use it, pass {}",
                              name, option)};
}

Answer Checker::read_from_folder(const std::string& folder, const std::string& name,
                                 const Question& question) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  const Record& record = ledger_.at(folder);
  if (record.kind == Kind::kSmallFolder)
    return stamp && stamp->is_file() ? hide(name, "--start-over") : Answer();
  if (stamp && !stamp->is_file()) return {};
  const Listings listings(ledger_, folder, contents_);
  if (record.kind == Kind::kInParts) {
    auto& [recent, has_changed] = opened_[folder];
    has_changed = has_changed || !listings.hold(name);
    if (std::ranges::count(recent, name) == 0) recent.push_back(name);
    if (recent.size() > kMostRecentFiles) {
      stamps_of_parts_.erase(recent.front());
      recent.pop_front();
    }
    return question.request.act == Act::kOpen ? read_in_parts(folder, name) : Answer();
  }

  const std::optional<std::uint64_t> before = record.parts.find(digest_of_text(name));
  if (!before && listings.exist() && !listings.hold(name)) refuse(name);
  if (stamp && question.request.act == Act::kStat) return {};
  const input_socket::Part part{digest_of_text(name), hold(name, name).value_or(0)};
  if (before.value_or(part.digest) != part.digest) refuse(name);
  note_parts(folder, {&part, 1}, false);
  return stamp && question.request.act == Act::kOpen ? read_held(name, name, part.digest)
                                                     : Answer();
}

Answer Checker::read_copy(const std::string& name, const Record& record) {
  Answer answer;
  if (contents_.digest_of(name) != record.digest) {
    if (is_lent(name)) refuse(name);  // which shows it to be the job's own doing
    answer.hint = fmt::format(
        "{} has changed, and the job goes on with its copy of the old one. To use the new one, {}",
        name,
        record.kind == Kind::kCode ? "resume with --accept-changed-program" : "pass --start-over");
  } else if (!contents_.has_copy(record.digest)) {
    contents_.keep(read_file(name));
  }
  if (contents_.has_copy(record.digest)) {
    answer.other_path = contents_.show_copy(record.digest, name);
  } else {
    answer.missing_copy = record.digest;
  }
  return answer;
}

// What the job writes is no input, wherever it would otherwise be taken for one.
Answer Checker::write(const std::string& name) {
  add_to_folder(name);
  const std::optional<std::string> library = library_name(name);
  if (!is_written(name)) {
    held_.forget(name);
    if (!find(name) && !arguments_.contains(name) && !is_script(name) && !name.ends_with(".so") &&
        !name.ends_with(".zip") && !library && !is_bytecode_without_source(name) &&
        !folder_of(ledger_, name)) {
      return {};
    }
    note(name, {.written = true});
  }
  const Record* loaded = library ? find(*library) : nullptr;
  if (loaded && !loaded->written && target_of(loaded->first.path) == target_of(fs::absolute(name)))
    note(*library, {.written = true});
  return {.needs_store = true};
}

// Nor is the list of files in an input folder, once the job adds to it.
Answer Checker::add_to_folder(const std::string& name) {
  if (!folder_of(ledger_, name) || stamp_of(name)) return {};
  note_flag(list_around(name));
  return {.needs_store = true};
}

Answer Checker::remove(const std::string& name) {
  Answer answer = find(name) && !find(name)->is_folder() ? write(name) : Answer();
  for (const std::string& list : {kListOfFiles + name, list_around(name)}) {
    if (!find(list) || !stamp_of_link(name)) continue;
    note_flag(list);
    answer.needs_store = true;
  }
  return answer;
}

// It was in a small input, so the job has copies of its files.
bool Checker::is_lost_folder(const std::string& name) const {
  if (!find(kListOfFiles + name) || stamp_of(name)) return false;
  for (fs::path gone = name; gone.has_relative_path() && !stamp_of(gone);
       gone = gone.parent_path()) {
    if (is_written(kListOfFiles + gone.string())) return false;
  }
  const std::optional<std::string> input = find(name) ? name : folder_of(ledger_, name);
  return input && find(*input)->kind == Kind::kSmallFolder;
}

void Checker::list(const std::string& name) {
  if (is_lost_folder(name)) refuse(kListOfFiles + name);
  const std::optional<std::string> folder = find(name) ? name : folder_of(ledger_, name);
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp || !stamp->is_folder() || !folder || !find(*folder)->is_folder()) return;
  if (::access(name.c_str(), R_OK) < 0) return;
  note_folder_digest(kListOfFiles + name);
}

void Checker::list_all(const std::string& name) {
  list(name);
  if (!find(kListOfFiles + name)) return;
  for (const fs::directory_entry& entry : all_entries_of(name)) {
    if (entry.is_directory()) list(names_.of(entry.path()));
  }
}

Answer Checker::declare(const std::string& name, const input_socket::Request& request) {
  if (changed_folders_.contains(name)) refuse(changed_folders_.at(name));
  const std::optional<FileStamp> stamp = stamp_of(name);
  const bool in_parts = request.act == Act::kDeclareInParts;
  const Record* known = find(name);
  const bool needs_listing = known
                                 ? known->is_listed() && !Listings(ledger_, name, contents_).exist()
                                 : stamp && (in_parts || stamp->is_folder());
  if ((needs_listing || surveys_.contains(name)) && !survey(name)) return {.is_unfinished = true};
  if (!known && stamp) note_input(name, *stamp, in_parts, !request.details.is_uncopied);
  const Record* record = find(name);
  if (!record || record->kind == Kind::kUnread) return {};
  if (in_parts && stamp && stamp->is_file() && !find(kSideFileOf + name)) {
    note(kSideFileOf + name,
         {.kind = Kind::kData, .first = {.detail = digest_of_side_files(name)}});
    if (digest_by_name(kLogOf + name, contents_) != 0) note_folder_digest(kLogOf + name);
  }
  if (request.act == Act::kDeclare) declared_.insert(name);
  if (request.act != Act::kStart && !record->declared) note(name, {.declared = true});
  if (record->is_listed()) {
    if (!stamp || (stamp->is_file() && stamp->size != record->digest)) refuse(name);
    note_listing(name, true);
    if (stamp->is_file()) stamps_of_parts_.try_emplace(name, *stamp);
  } else if (!record->is_folder() &&
             (!record->copied || record->written || !request.is_redirected)) {
    // Of a mosaic, every machine declares all tiles, and opens few.
    const bool holds = request.act == Act::kDeclare && !record->written && !can_copy(*record);
    if ((holds ? hold(name, name) : contents_.digest_of(name)) != record->digest) refuse(name);
    if (holds && !(request.is_redirected && was_in_doubt(name))) read_directly_.insert(name);
  }
  // That process will not say when it opens the file, or which files of the folder.
  if (!request.is_redirected && request.act != Act::kStart && record->kind != Kind::kInParts) {
    if (record->is_folder()) note_folder_digest(kAllFiles + name);
    unwatched_.insert(record->is_folder() ? kAllFiles + name : name);
  }
  return {std::to_string(record->digest)};
}

// For a process that will not say what it opens. Its other arguments may be its output.
void Checker::declare_arguments(const input_socket::Request& request) {
  for (const std::string& name : arguments_.names()) {
    if (is_script(name) || is_settings(name)) declare(name, request);
  }
}

void Checker::note_version(const std::string& versions, std::optional<std::uint64_t> version) {
  if (!version || (find(versions) && find(versions)->parts.find(*version))) return;
  Record record{.kind = Kind::kListing};
  record.parts.add(*version, 0);
  note(versions, std::move(record));
  ++noted_versions_;
}

void Checker::forget_versions(const std::string& name) {
  const std::string versions = kVersionsOf + name;
  if (find(versions) && !is_written(versions)) note(versions, {.written = true});
}

Answer Checker::read_parts(const std::string& name, std::span<const input_socket::Part> parts) {
  const Record* record = find(name);
  if (!record) return {};
  const bool in_parts = record->kind == Kind::kInParts;
  const auto is_new = [&](const auto& part) { return !record->parts.find(part.number); };
  if (in_parts && std::ranges::any_of(parts, is_new) && !fs::is_directory(name) && !survey(name))
    return {.is_unfinished = true};
  // A small file's parts count too, since it may be the index of a mosaic.
  note_parts(name, parts, in_parts);
  return {};
}

}  // namespace polder::inputs
