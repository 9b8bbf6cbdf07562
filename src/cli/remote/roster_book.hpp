// The launcher's rosters for one collected folder. Debts hold only while --dir and that folder stay
// as they were. If either turns out to be blank or old, a host is in doubt until it has been
// checked.
#pragma once

#include "cli/remote/transport/messages.hpp"

namespace polder::remote {

// For the launcher and its stand-ins. A job does not need this disk, so they ignore its failures.
class RosterBook {
 public:
  RosterBook(const std::filesystem::path& job, const std::filesystem::path& collect,
             std::string run);

  // Before any stand-in starts, and so before a file is sent again.
  void begin_run(const std::optional<HostRoster>& archived) const;

  void hear(const ResultsGreeting& greeting, const std::string& host) const;
  void join(JobId job, const std::string& ledger, const std::string& host) const;
  void note_confirmed(const Confirmed& confirmed) const;
  void note_check(const Collected& collected) const;
  void note_finish() const;

  // With no job, the latest. Blank if there is none.
  HostRoster find(std::optional<JobId> job) const;

  // That of this run's job or, while none has started, of the latest that a host has told of.
  std::optional<HostRoster> current() const;

  // The same, if it has changed since the last call.
  std::optional<HostRoster> news();
  void forget_news() { told_.reset(); }
  void copy_news_to(const std::filesystem::path& archive);

  // Once the stand-ins have ended.
  std::set<std::string> hosts_in_doubt() const;

 private:
  struct Book;
  Book read() const;
  void update(const std::function<void(Book&)>& change) const;
  void merge(Book& book, const HostRoster& told) const;
  void doubt_lost_files(const Book& book) const;
  void doubt_latest_versions(const Book& book) const;
  void doubt(JobId job, const std::string& ledger) const;
  std::filesystem::path doubt_file(JobId job, const std::string& ledger) const;

  std::filesystem::path job_;
  std::filesystem::path collect_;
  std::filesystem::path folder_;
  std::string run_;
  std::optional<HostRoster> told_;  // by `news`
  Time news_due_;
};

// If it is that job's.
std::optional<HostRoster> archived_roster(const std::filesystem::path& archive,
                                          const std::filesystem::path& collect, JobId job);

}  // namespace polder::remote
