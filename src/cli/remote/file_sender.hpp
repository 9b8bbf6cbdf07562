// A host's side of `--collect`: sends, round by round, the files that its ledger says are due.
#pragma once

#include <deque>

#include "agent/disk/lock.hpp"
#include "cli/remote/file_ledger.hpp"

namespace polder::remote {

class FileSender {
 public:
  struct Link {
    std::function<void(FilePart)> send;
    // The next, if it comes within that time. Throws to end the round.
    std::function<std::optional<PartReceipt>(Duration)> receive;
    std::function<void(Inventory)> ask;
    std::function<void(Confirmed)> tell = [](const Confirmed&) {};
  };

  FileSender(const Order& order, Link link)
      : order_(order), link_(std::move(link)), ledger_(order) {}

  std::string open_ledger() { return ledger_.open(); }
  const std::string& ledger_name() const { return ledger_.name(); }

  // Blocks until each file has been answered. Returns why some file is left behind, or nothing.
  std::string run_round(std::optional<JobId> job, bool is_last);

  // The first round that knows the job makes one, and so does the last.
  const std::optional<Check>& check() const { return check_; }

 private:
  struct Due {
    std::string name;
    FileVersion version;
    bool is_apart = false;  // as in FilePart
    unsigned tries = 0;     // in which it changed as it was read
  };
  struct Unanswered {
    std::size_t weight = 0;
    Time sent;
    std::optional<Due> completes;
  };

  void take_turn();
  void check_copies(JobId job, FileLedger::Survey& survey);
  void note_confirmed(const std::string& name, const FileVersion& version);
  void tell_confirmed();
  void send_all(bool is_last, bool is_final);
  bool needs_sending(Due& due);
  bool send(Due due);
  void send_part(FilePart part, std::optional<Due> completes);
  PartReceipt next_receipt();
  void await_receipt();
  bool is_shared(const std::string& name) const;
  void fail(const std::string& reason);

  Order order_;
  Link link_;
  FileLedger ledger_;
  std::size_t window_bytes_ = 0;  // that may be unanswered
  std::optional<Check> check_;

  // Of the round under way.
  std::optional<DirectoryLock> turn_;  // spares the relays of a host from sending a file twice
  std::deque<Due> due_;
  std::deque<Unanswered> unanswered_;
  std::size_t unanswered_weight_ = 0;
  FileVersions copied_;
  std::vector<SentFile> confirmed_;  // and not yet told
  std::string failure_;
};

}  // namespace polder::remote
