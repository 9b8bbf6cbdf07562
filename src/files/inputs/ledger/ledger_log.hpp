// The ledger on this machine's disk and in the archive, as it grows between saves. Each agent adds
// to a file of its own for its run. See docs/formats.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <vector>

#include "files/inputs/ledger/ledger.hpp"
#include "os/descriptor.hpp"
#include "os/files/disk_watch.hpp"
#include "protocol/messages/records.hpp"

namespace polder::inputs {

// Any thread may call it. Only `add` and `is_behind` do not block.
class LedgerLog {
 public:
  // The folders are the machine's and the archive, which is empty if there is none.
  LedgerLog(std::filesystem::path directory, std::filesystem::path archive)
      : directory_(std::move(directory)), archive_(std::move(archive)) {}

  void add(std::string_view encoded_ledger);
  bool is_behind() const { return added_ > synced_; }

  // These throw std::system_error. The second comes before a record is written, which may say that
  // lines are printed or that the job has finished.
  void sync(JobId job, std::uint64_t run);
  void sync_for(const DiskRecord& record);

  // Of `sync`, as in DiskWatch. The thread that writes records has a watch of its own.
  Duration standstill(Time now) { return watch_.standstill(now); }

 private:
  struct File {
    void append(std::string_view bytes);

    std::filesystem::path path;
    Descriptor descriptor;
    std::uint64_t size = 0;  // of its ledgers
  };

  static File create(const std::filesystem::path& directory, JobId job, std::uint64_t run);
  void write_out(JobId job, std::uint64_t run);  // with own_mutex_

  const std::filesystem::path directory_;
  const std::filesystem::path archive_;
  std::mutex unwritten_mutex_;
  std::string unwritten_;
  std::atomic<std::uint64_t> added_ = 0;  // these two in bytes
  std::atomic<std::uint64_t> synced_ = 0;
  std::mutex own_mutex_;
  File own_;
  DiskWatch watch_;
  File archived_;  // from here on, only for the thread that writes records
  std::optional<Superstep> first_save_;
  bool has_tidied_ = false;
};

struct LedgerLogs {
  std::map<std::uint64_t, Ledger> by_run;
  std::string damage;  // empty, or it names a log that has lost entries or cannot be read
};

// All that the folder has of those runs of this job.
LedgerLogs read_ledger_logs(const std::filesystem::path& directory, JobId job,
                            const std::function<bool(std::uint64_t run)>& is_wanted);

}  // namespace polder::inputs
