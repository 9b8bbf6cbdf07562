#include "cli/remote/roster_book.hpp"

#include <fmt/core.h>

#include <fstream>

#include "cli/remote/collect.hpp"
#include "cli/remote/debts.hpp"
#include "cli/remote/latest_versions.hpp"
#include "cli/remote/stay.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kBooksFolder = ".polder-collected";  // in --dir
constexpr const char* kBookFile = "book";
constexpr const char* kVersionsFile = "versions";
constexpr const char* kCheckPrefix = "check-";
constexpr Duration kNewsGapPerHost = 5ms;

struct NotedCheck {
  Check check;
  std::string last_of;  // the run, if that was the host's last round
  POLDER_FIELDS(check, last_of)
};

template <class Note>
std::optional<Note> read_note(const fs::path& path) try {
  return decode<Note>(read_file(path));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

fs::path file_in_archive(const fs::path& archive, const fs::path& collect) {
  return archive / fmt::format("{}-{}", kBooksFolder, key_of_folder(collect));
}

}  // namespace

struct RosterBook::Book {
  std::map<JobId, HostRoster> rosters;
  std::string run;  // for which these three hold
  std::optional<JobId> current;
  bool has_started = false;
  bool is_finished = false;

  bool operator==(const Book&) const = default;
  POLDER_FIELDS(rosters, run, current, has_started, is_finished)
};

RosterBook::RosterBook(const fs::path& job, const fs::path& collect, std::string run)
    : job_(fs::absolute(job)),
      collect_(fs::absolute(collect)),
      folder_(job / kBooksFolder / key_of_folder(collect)),
      run_(std::move(run)) {}

RosterBook::Book RosterBook::read() const {
  Book book = read_note<Book>(folder_ / kBookFile).value_or(Book());
  return book.run == run_ ? book : Book{book.rosters, run_};
}

void RosterBook::update(const std::function<void(Book&)>& change) const try {
  const DirectoryLock lock = await_lock(folder_);
  const Book before = read();
  Book book = before;
  change(book);
  if (book != before) write_durably(folder_ / kBookFile, encode(book).header);
} catch (const std::runtime_error&) {
  return;
}

// With the debts, which the user may delete.
fs::path RosterBook::doubt_file(JobId job, const std::string& ledger) const {
  return Debts(job_).folder() / fmt::format("doubt-{:016x}-{}", index(job), ledger);
}

void RosterBook::doubt(JobId job, const std::string& ledger) const {
  create_directories_durably(Debts(job_).folder());
  write_durably(doubt_file(job, ledger), "");
}

void RosterBook::merge(Book& book, const HostRoster& told) const {
  if (book.has_started && book.current != told.job) return;
  HostRoster& known = book.rosters.try_emplace(told.job, HostRoster{told.job}).first->second;
  if (known.run < told.run) {
    for (const auto& [ledger, host] : known.hosts) doubt(told.job, ledger);
    known.run = told.run;
  }
  for (const auto& [ledger, host] : told.hosts) {
    if (known.hosts.emplace(ledger, host).second) doubt(told.job, ledger);
  }
  known.directories.insert(job_);
  known.directories.insert(told.directories.begin(), told.directories.end());
  if (!book.current || book.rosters.at(*book.current).run < known.run) book.current = told.job;
}

void RosterBook::doubt_lost_files(const Book& book) const {
  for (const auto& [job, roster] : book.rosters) {
    for (const auto& [ledger, host] : roster.hosts) {
      const fs::path file = folder_ / (kCheckPrefix + ledger);
      const std::optional<NotedCheck> noted = read_note<NotedCheck>(file);
      if (!noted || noted->check.job != job || noted->last_of == run_ || !noted->check.newest ||
          has_copy_of(*noted->check.newest, collect_)) {
        continue;
      }
      doubt(job, ledger);
      fs::remove(file);
    }
  }
}

// A host fills a gap with the version that it has, and an absent one may have had a later one. A
// file that is merely missing after a run may have been deleted by the program.
void RosterBook::doubt_latest_versions(const Book& book) const {
  if (!book.current) return;
  std::set<std::string> absent;
  for (const auto& [ledger, host] : book.rosters.at(*book.current).hosts) {
    const auto noted = read_note<NotedCheck>(folder_ / (kCheckPrefix + ledger));
    if (!noted || noted->last_of != run_) absent.insert(ledger);
  }
  std::set<std::string> doubted;
  sift_versions(folder_ / kVersionsFile, [&](const Confirmed& owner, const SentFile& file) {
    if (owner.job != book.current) return true;
    if (is_interim_file(collect_, file.path)) return false;
    if (has_copy_of(file, collect_)) return true;
    const bool is_owed =
        stamp_of(collect_ / file.path) || (!book.has_started && absent.contains(owner.ledger));
    if (is_owed && doubted.insert(owner.ledger).second) doubt(owner.job, owner.ledger);
    return false;
  });
}

void RosterBook::begin_run(const std::optional<HostRoster>& archived) const {
  update([&](Book& book) {
    // Not its hosts: the archive cannot tell whether they had sent all, and often they are gone.
    if (archived) merge(book, {archived->job, archived->run, {}, archived->directories});
    doubt_lost_files(book);
    sift_versions(folder_ / kVersionsFile, [&](const Confirmed& owner, const SentFile&) {
      return book.rosters.contains(owner.job);
    });
  });
}

void RosterBook::hear(const ResultsGreeting& greeting, const std::string& host) const {
  if (!greeting.roster) return;
  HostRoster told = *greeting.roster;
  if (!greeting.ledger.empty()) told.hosts.emplace(greeting.ledger, host);
  update([&](Book& book) { merge(book, told); });
}

void RosterBook::join(JobId job, const std::string& ledger, const std::string& host) const {
  update([&](Book& book) {
    HostRoster own = book.rosters[job];
    book.rosters.erase(job);
    for (const auto& [other, roster] : book.rosters) {
      for (const auto& [old, name] : roster.hosts) fs::remove(doubt_file(other, old));
    }
    own.job = job;
    own.run = std::max(own.run, run_);
    own.directories.insert(job_);
    if (!ledger.empty()) own.hosts[ledger] = host;
    book.rosters = {{job, own}};
    book.current = job;
    book.has_started = true;
  });
}

void RosterBook::note_confirmed(const Confirmed& confirmed) const {
  append_versions(folder_ / kVersionsFile, confirmed);
}

// With no sync: the next round does it again.
void RosterBook::note_check(const Collected& collected) const {
  if (!collected.check) return;
  std::ofstream(folder_ / (kCheckPrefix + collected.ledger), std::ios::binary)
      << encode(NotedCheck{*collected.check, collected.at_work ? "" : run_}).header;
  std::error_code ignored;
  fs::remove(doubt_file(collected.check->job, collected.ledger), ignored);
}

void RosterBook::note_finish() const {
  update([](Book& book) { book.is_finished = true; });
}

HostRoster RosterBook::find(std::optional<JobId> job) const {
  HostRoster found;
  for (const auto& [id, roster] : read().rosters) {
    if (job ? id == *job : roster.run > found.run) found = roster;
  }
  return found;
}

std::optional<HostRoster> RosterBook::current() const {
  const Book book = read();
  if (!book.current) return std::nullopt;
  HostRoster roster = book.rosters.at(*book.current);
  roster.is_finished = book.is_finished;
  return roster;
}

std::optional<HostRoster> RosterBook::news() {
  if (Time::clock::now() < news_due_) return std::nullopt;
  const std::optional<HostRoster> now = current();
  if (now) news_due_ = Time::clock::now() + std::ssize(now->hosts) * kNewsGapPerHost;
  return std::exchange(told_, now) == now ? std::nullopt : now;
}

void RosterBook::copy_news_to(const fs::path& archive) try {
  const std::optional<HostRoster> roster = archive.empty() ? std::nullopt : news();
  if (roster && (roster->run >= run_ || roster->is_finished))
    write_durably(file_in_archive(archive, collect_), encode(*roster).header);
} catch (const std::system_error&) {
  return;  // the job halts when it finds that it cannot write there
}

std::set<std::string> RosterBook::hosts_in_doubt() const {
  update([&](const Book& book) {
    doubt_lost_files(book);
    doubt_latest_versions(book);
  });
  const HostRoster roster = current().value_or(HostRoster());
  std::set<std::string> hosts;
  for (const auto& [ledger, host] : roster.hosts) {
    if (stamp_of(doubt_file(roster.job, ledger))) hosts.insert(host);
  }
  return hosts;
}

std::optional<HostRoster> archived_roster(const fs::path& archive, const fs::path& collect,
                                          JobId job) {
  const std::optional<HostRoster> roster = read_note<HostRoster>(file_in_archive(archive, collect));
  return roster && roster->job == job ? roster : std::nullopt;
}

}  // namespace polder::remote
