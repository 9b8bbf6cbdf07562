// A host's side of `--collect`. A file is due until the launcher's side has given a receipt for it
// as it is. The relays of a host take turns, and share one ledger of receipts, which outlasts runs.
#pragma once

#include <deque>
#include <fstream>

#include "agent/disk/lock.hpp"
#include "cli/remote/messages.hpp"

namespace polder::remote {

class FileSender {
 public:
  // A last round also compares contents, since a write through a mapping may leave no other trace.
  enum class Round : bool { kInterim, kLast };

  explicit FileSender(const Order& order);

  // Before an agent starts. What the folder holds when the job first comes to a host is not its
  // own.
  void open_ledger();

  // False if a round is under way on this host.
  bool begin_round(Round round);

  // A little of the round's work, which may yield a part to send.
  std::optional<FilePart> next();
  void take(const PartReceipt& receipt);

  bool is_in_round() const { return is_in_round_; }
  bool awaits_receipts() const;

  // Why the latest round left some file behind. Empty if it left none.
  const std::string& failure() const { return failure_; }

 private:
  struct Stamp {
    std::int64_t changed_ns = 0;
    std::uint64_t size = 0;
    std::uint64_t inode = 0;

    bool operator==(const Stamp&) const = default;
    POLDER_FIELDS(changed_ns, size, inode)
  };
  struct Version {
    Stamp stamp;
    std::optional<Digest> digest;  // none for what was there before the job
    POLDER_FIELDS(stamp, digest)
  };
  struct File {
    std::string name;
    Version version;
  };
  struct Listing {
    std::deque<File> files;
    std::map<std::string, std::string> unreadable;  // folders, and why
  };
  struct Unanswered {
    std::size_t weight = 0;
    std::optional<File> completes;
  };

  static std::optional<Stamp> stamp_of(const std::filesystem::path& path);
  void list(std::vector<std::filesystem::path> way, Listing& listing) const;
  FilePart read_part(const File& file);
  void end_round();
  void fail(const std::string& reason);

  std::filesystem::path folder_;
  std::filesystem::path scratch_;
  std::filesystem::path ledger_file_;
  std::map<std::string, Version> ledger_;
  bool has_news_ = false;  // that the ledger's file lacks
  std::optional<DirectoryLock> turn_;
  bool is_in_round_ = false;
  std::string failure_;

  std::deque<File> due_;  // one with a digest is only compared with that
  std::ifstream file_;
  std::uint64_t offset_ = 0;
  Digest digest_{};

  std::deque<Unanswered> unanswered_;
  std::size_t unanswered_weight_ = 0;
  Time answer_due_;
};

}  // namespace polder::remote
