// What one job has written in a collected folder on its hosts. A folder has one manifest for the
// job, however many agents and hosts share it, and any of them may bring it up to date.
#pragma once

#include <set>

#include "files/results/notices.hpp"
#include "model/bytes.hpp"
#include "protocol/identity.hpp"

namespace polder::results {

struct Entry {
  enum class State : std::uint8_t {
    kHeld,
    kLost,     // somebody else has removed it, or has changed it while the job was away
    kRemoved,  // by the job
    kChanged,  // from the bytes of `digest`, and nothing that was heard so far explains that
  };

  std::uint64_t serial = 0;  // of the manifest, when this was entered
  Place place;
  Digest digest{};
  std::uint32_t rights = 0;  // as in ListedFile
  State state = State::kHeld;
  FileStamp stamp;
  bool may_change_unstamped = false;
  bool is_sealed = false;  // so its place explains no further change
  POLDER_FIELDS(serial, place, digest, rights, state, stamp, may_change_unstamped, is_sealed)
};

// What a folder holds before a launch starts its workers.
struct Baseline {
  std::map<std::string, FileStamp> files;
  std::set<std::string> unreadable;
  FileTime taken;  // by the folder's own clock
  POLDER_FIELDS(files, unreadable, taken)
};

struct Manifest {
  std::uint64_t serial = 0;  // counts its changes. It comes first, to be read alone
  std::uint64_t folder = 0;  // random
  std::string launch;        // the latest, as Order::run
  std::uint64_t run = 0;
  std::map<std::string, Entry> entries;
  std::map<MachineId, std::pair<std::uint64_t, Stay>> stays;  // each after its serial
  Baseline foreign;                               // as of the first launch, but for its files
  std::map<std::string, std::string> unreadable;  // where entries may be lacking: why
  Arrivals arrivals;                              // of runs without `--collect`
  std::map<std::string, Place> touches;  // where an earlier run's entry may have been written again

  template <class Archive>
  void serialize(Archive& archive) {
    archive(serial, folder, launch, run, entries, stays, foreign, unreadable, arrivals);
    unless_older(archive, touches);
  }
};

// A collected folder, as one launch sees it.
struct Site {
  std::string folder;
  std::string scratch;
  std::string marker;  // as in Order
  std::string launch;
  POLDER_FIELDS(folder, scratch, marker, launch)
};

// With no link on its way, and no slash at its end.
std::filesystem::path real_folder_of(const Site& site);

// Leaves out the names that Polder's own writers give to what is not finished.
Listing list_results(const Site& site);
bool is_left_out(const std::filesystem::path& folder, const std::filesystem::path& name);

// Before a launch's first agent there starts. Only the first call lists the folder.
void take_baseline(const Site& site);

// Whether an agent has been on the folder's host ever since the last update.
enum class Watch : std::uint8_t { kKept, kLapsed };

// All calls block, and throw std::runtime_error.
class HostManifest {
 public:
  HostManifest(Site site, JobId job);

  const std::filesystem::path& directory() const { return directory_; }
  std::filesystem::path inbox() const { return directory_ / "inbox"; }

  Manifest read() const;
  std::uint64_t serial() const;
  // How often it has been deleted and put back from a host's copy. None while it is missing.
  std::optional<std::uint64_t> restorations() const;
  FileTime launch_time() const;  // by the folder's own clock

  // Enters the inbox and whatever has changed. False if another process is doing so. `run` is zero
  // if the job was found finished.
  bool try_update(std::uint64_t run, Watch watch = Watch::kKept) const;

  // Returns once an update has entered that batch. One update serves all who wait.
  void await_entry(const std::filesystem::path& batch, std::uint64_t run,
                   Watch watch = Watch::kKept) const;

  // Changes with each update, also if that finds nothing.
  std::string last_update() const;

 private:
  Manifest read_or_restore() const;
  void write(const Manifest& manifest) const;
  Batch claims_of_others(const Visits& visits) const;

  Site site_;
  std::filesystem::path directory_;
  std::filesystem::path copy_;  // outside the collected folder
};

}  // namespace polder::results
