// What a host knows of the files in its collected folder: which are the job's, since when each name
// has had its bytes, and which have a receipt. The host's relays share it, and it outlasts runs.
#pragma once

#include "cli/remote/stay.hpp"

namespace polder::remote {

struct FileCopy {
  Digest digest{};
  std::uint32_t rights = 0;
  POLDER_FIELDS(digest, rights)
};

struct FileVersion {
  FileStamp stamp;
  std::uint32_t rights = 0;      // as in ListedFile
  FileTime written;              // later than that of each earlier version of the name on this host
  std::optional<FileCopy> copy;  // that has a receipt
  bool is_touched = false;       // since it was last read, or its stamp might not show that
  bool is_growing = false;
  bool is_inherited = false;  // from before this run, which may turn out to be of another job

  bool is_due() const { return !copy || copy->rights != rights; }
  POLDER_FIELDS(stamp, rights, written, copy, is_touched, is_growing, is_inherited)
};

using FileVersions = std::vector<std::pair<std::string, FileVersion>>;

// All calls block.
class FileLedger {
 public:
  explicit FileLedger(const Order& order);

  // Before an agent starts. What has changed while the job was away from this host is not its own.
  // Returns its name.
  std::string open();

  // Random, and another once files have been lost with a disk.
  const std::string& name() const { return own_.id; }

  struct Survey {
    FileVersions files;          // to send, or to compare with their copies, oldest first
    std::string failure;         // why the list may lack some
    bool is_final = false;       // no agent of the job is left on this host
    bool is_of_the_job = false;  // and not perhaps of an earlier one
  };
  // The last, once the agent is gone, has all the job's files: a write through a mapping may leave
  // no trace but the bytes.
  Survey survey(std::optional<JobId> job, bool is_last, bool wants_all = false);
  void note_copies(const FileVersions& copied);

  const std::filesystem::path& directory() const { return directory_; }

 private:
  struct Own {
    std::string id;
    std::string run;
    FileTime run_began;
    std::optional<JobId> job;
    bool awaits_job = false;        // an agent has started since `job` was last known
    std::set<std::string> at_work;  // agents of `run` that have had no last survey
    FileTime listed;                // when the last whole listing began
    std::map<std::string, FileVersion> files;
    std::set<std::string> unreadable;  // as the run began
    POLDER_FIELDS(id, run, run_began, job, awaits_job, at_work, listed, files, unreadable)
  };
  // It may be large and seldom changes, so it has a file of its own.
  struct Foreign {
    std::map<std::string, FileStamp> files;
    std::set<std::string> unreadable;
    POLDER_FIELDS(files, unreadable)
  };

  void update(const std::function<void()>& change);
  void load();
  void store();
  Listing list() const;
  void check_for_loss(bool is_agent_running);
  FileTime arrival() const;
  bool is_closed_input(const ListedFile& file, FileTime arrived) const;
  bool is_closed_input(const std::string& name) const;
  void begin_run();
  void learn_job(JobId job);
  bool stays_foreign(const ListedFile& file) const;
  const FileVersion& note_own(const ListedFile& file);

  Order order_;
  std::filesystem::path directory_;
  Own own_;
  Foreign foreign_;
  FileStamp own_file_;  // as it was last read or written
  FileStamp foreign_file_;
  bool has_checked_for_loss_ = false;
  bool own_has_news_ = false;
  bool foreign_has_news_ = false;
};

}  // namespace polder::remote
