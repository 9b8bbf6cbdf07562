// The checker's part for files that are opened to read and write, as Fortran, SQLite and
// numpy.memmap do merely to read them. Such a file is an input until the job writes to it, and a
// process says so before it does. It cannot once the file is *lent* to a mapping or to `stdout`. A
// change in place is then taken for the job's own, until the run has ended in order. Of a file that
// is only mapped, that holds for stores alone.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "files/inputs/checker.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "files/inputs/files/kinds.hpp"
#include "files/inputs/files/listings.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using Kind = Record::Kind;

// Each is followed by a name, and counts as written, so a machine in doubt finds it in the store.
const std::string kUpdateOf = "an opening, to read and write, of ";
const std::string kCreationOf = "an opening, to read and write or create, of ";
// Then a line break and the run. Its parts are the hosts and their files, and it counts as declared
// once that run has left the file unchanged.
const std::string kLoanOf = "a loan of ";
const std::string kToAMapping = ", to a mapping";  // after the run

bool is_database(const std::string& file) {
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp || !stamp->is_file()) return false;
  std::array<char, 17> start{};
  std::ifstream(file, std::ios::binary).read(start.data(), start.size() - 1);
  return std::string_view(start.data()) == "SQLite format 3";
}

bool serves_a_database(const std::string& file) {
  return (file.ends_with("-wal") || file.ends_with("-shm") || file.ends_with("-journal")) &&
         is_database(file.substr(0, file.rfind('-')));
}

std::uint64_t number_on_this_host(const FileStamp& file) {
  return digest_of_text(
      fmt::format("{} {} {}", this_host(), file.inode, nanoseconds_of(file.born)));
}

std::set<std::string> files_open_in(pid_t process) {
  std::set<std::string> files;
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/fd", process), gone), end; at != end;
       at.increment(gone)) {
    files.insert(fs::read_symlink(*at, gone));
  }
  return files;
}

std::string real_path_of(const std::string& name) { return target_of(fs::absolute(name)); }

std::optional<std::uint64_t> first_digest_of(const Ledger& ledger, const std::string& name) {
  if (ledger.contains(name)) return ledger.at(name).digest;
  const std::optional<std::string> folder = folder_of(ledger, name);
  return folder ? ledger.at(*folder).parts.find(digest_of_text(name)) : std::nullopt;
}

}  // namespace

bool Checker::is_updated(const std::string& name) const { return is_written(kUpdateOf + name); }

bool Checker::is_lent(const std::string& name) const {
  const std::string prefix = kLoanOf + name + '\n';
  for (auto at = ledger_.lower_bound(prefix); at != ledger_.end() && at->first.starts_with(prefix);
       ++at) {
    const Parts& files = at->second.parts;
    const bool is_replaced = files.find(this_host()) &&
                             !files.find(number_on_this_host(stamp_of(name).value_or(FileStamp{})));
    const bool is_edited = at->first.ends_with(kToAMapping) && mapped_.has_seen_edit(name);
    if (!at->second.declared && !is_replaced && !is_edited) return true;
  }
  return false;
}

// Hosts may hold different results of an earlier job, which this one has yet to overwrite.
bool Checker::is_own_doing(const Changed& change) {
  if (is_lent(change.name) || (change.is_between_hosts && is_written(kCreationOf + change.name)))
    write(change.name);
  return is_written(change.name);
}

bool Checker::may_be_input(const std::string& name, const Question& question) const {
  const Record* record = find(name);
  const std::optional<std::string> folder = folder_of(ledger_, name);
  if (declared_.contains(name)) return true;
  if (!record && !folder && !arguments_.contains(name)) return false;
  if (is_database(name)) return true;
  const bool creates = (question.request.flags & O_CREAT) != 0 && !stamp_of(name);
  if (creates || is_script(name) || serves_a_database(name) ||
      question.request.place == input_socket::Place::kInObserve) {
    return false;
  }
  if (record) {
    return !record->written && (record->kind == Kind::kData || (record->kind == Kind::kInParts &&
                                                                !question.request.details.lends));
  }
  return !folder || (ledger_.at(*folder).kind == Kind::kLargeFolder &&
                     Listings(ledger_, *folder, contents_).include(name));
}

Answer Checker::update(const std::string& name, const Question& question) {
  if (question.request.place == input_socket::Place::kInObserve && arguments_.contains(name) &&
      !find(name) && !folder_of(ledger_, name) && is_database(name)) {
    excuse(name);
    return {};
  }
  if (!may_be_input(name, question)) return write(name);
  const bool is_surely_input = declared_.contains(name) || is_database(name);
  const std::optional<std::string> folder = find(name) ? std::nullopt : folder_of(ledger_, name);
  if (folder) {
    if (ledger_.at(*folder).kind == Kind::kSmallFolder) refuse(kListOfFiles + *folder);
    read_from_folder(*folder, name, question);
    if (ledger_.at(*folder).kind == Kind::kLargeFolder) watch_log(name);
  } else if (!find(name)) {
    note_file(name, Kind::kData, !is_surely_input);
  }
  updated_[real_path_of(name)] = name;
  read_directly_.insert(name);
  if (!is_surely_input && (question.request.flags & O_CREAT) != 0) note_flag(kCreationOf + name);

  if (const Record* record = find(name);
      record && !record->written && record->kind == Kind::kData) {
    if (!is_surely_input && contents_.digest_of(name) != record->digest)
      return update_copy(name, question);
    if (hold(name, name) != record->digest) refuse(name);
    if (!is_surely_input) readers_[name].insert(question.process);
    watch_log(name);
  }
  if (is_surely_input || (!folder && !find(name))) return {};
  note_flag(kUpdateOf + name);
  return question.request.details.lends ? lend(name, question.request.details.maps) : Answer();
}

// Of a file that has changed. A copy can be opened so, but not written to.
Answer Checker::update_copy(const std::string& name, const Question& question) {
  const Record& record = ledger_.at(name);
  const std::optional<FileStamp> stamp = stamp_of(name);
  const bool is_this_hosts_own = record.first.host != this_host() && stamp &&
                                 nanoseconds_of(stamp->changed) < record.first.time_ns &&
                                 is_written(kCreationOf + name);
  if (!record.copied || question.request.details.lends || is_lent(name) || is_this_hosts_own)
    refuse(name, is_this_hosts_own);
  updated_copies_[question.process] = name;
  return read_copy(name, record);
}

// A worker names a descriptor by the path that the kernel has for it, which may be a shadow's.
std::string Checker::name_of_updated(const Question& question) const {
  const std::string path(input_socket::without_shadows_folder(question.request.path.data()));
  if (path.starts_with("/memfd:") && !updated_copies_.empty()) {
    const auto own = updated_copies_.find(question.process);  // or its parent has opened it
    refuse((own != updated_copies_.end() ? own : updated_copies_.begin())->second);
  }
  const auto known = updated_.find(fs::path(path).parent_path());
  return path.ends_with("/.") && known != updated_.end() ? known->second : names_.of(path);
}

Answer Checker::lend(const std::string& name, bool to_a_mapping) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp || is_written(name) || !is_updated(name)) return {};
  if (find(name) && find(name)->kind != Kind::kData) return write(name);
  if (to_a_mapping) mapped_.add(name);
  const std::string loan =
      fmt::format("{}{}\n{:016x}{}", kLoanOf, name, run_, to_a_mapping ? kToAMapping : "");
  if (!find(loan) || !find(loan)->parts.find(number_on_this_host(*stamp))) {
    Record record{.kind = Kind::kListing, .written = true};
    record.parts.add(this_host(), 0);
    record.parts.add(number_on_this_host(*stamp), 0);
    note(loan, std::move(record));
  }
  return {.needs_store = true};
}

// By another hard link.
bool Checker::write_same_file(const std::string& name) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp || !stamp->is_file() || stamp->links < 2) return false;
  bool is_found = false;
  for (const auto& [real, other] : updated_) {
    if (other == name || !stamp_of(real).value_or(FileStamp()).is_same_file_here(*stamp)) continue;
    is_found |= write(other).needs_store;
  }
  return is_found;
}

void Checker::end_loans() {
  const std::string run = fmt::format("\n{:016x}", run_);
  for (auto at = ledger_.lower_bound(kLoanOf);
       at != ledger_.end() && at->first.starts_with(kLoanOf); ++at) {
    const std::string& loan = at->first;
    const std::size_t end_of_name = loan.rfind(run);
    if (end_of_name == std::string::npos) continue;
    const std::string name = loan.substr(0, end_of_name).substr(kLoanOf.size());
    const std::optional<std::uint64_t> digest = first_digest_of(ledger_, name);
    if (!digest || is_written(name)) continue;
    const std::optional<FileStamp> stamp = stamp_of(name);
    if (!stamp || !at->second.parts.find(number_on_this_host(*stamp))) continue;
    if (contents_.digest_of(name) == digest) {
      note(loan, {.declared = true});
    } else if (is_lent(name)) {
      write(name);
    }
  }
}

// The job has a copy of these, so an edit does no harm from now on.
std::vector<std::string> Checker::closed_files() {
  std::vector<std::string> closed;
  for (auto& [name, processes] : readers_) {
    const std::string file = real_path_of(name);
    std::erase_if(processes, [&](pid_t one) { return !files_open_in(one).contains(file); });
    if (processes.empty() && find(name)->copied && !is_lent(name)) closed.push_back(name);
  }
  std::erase_if(readers_, [&](const auto& one) {
    const Record& record = *find(one.first);  // whose copy may be on its way into the store
    return (one.second.empty() && record.copied) || is_written(one.first) || !can_copy(record);
  });
  return closed;
}

void Checker::watch_log(const std::string& name) {
  if (!is_database(name)) return;
  note_folder_digest(kLogOf + name);
  unwatched_.insert(kLogOf + name);
}

}  // namespace polder::inputs
