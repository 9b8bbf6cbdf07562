// The launcher's manifest of a collected folder, as one job sees it. The launcher and all its
// stand-ins share it, and so may other jobs. All calls block, and throw std::runtime_error.
#pragma once

#include <functional>

#include "cli/remote/results/history.hpp"
#include "cli/remote/results/replacement.hpp"

namespace polder::remote {

struct JobRun {
  JobId job{};
  std::uint64_t run = 0;  // zero if the job was found finished

  bool operator==(const JobRun&) const = default;
  POLDER_FIELDS(job, run)
};

// A name, while nobody else can change its history or copy a file to it.
struct NameSlot : FoundFile {
  std::string name;
  History history;
  bool is_rewritten = false;  // since any job last noted it
};

class LauncherManifest {
 public:
  LauncherManifest(std::filesystem::path folder, JobRun job);

  static std::filesystem::path jobs_in(const std::filesystem::path& folder);
  const std::filesystem::path& directory() const { return directory_; }

  // Keeps what `change` makes of the slot, which must say what it leaves under the name. If it
  // throws Overtaken, it is called again after a fresh look.
  void change(const std::string& name, const std::function<void(NameSlot&)>& change) const;
  void add(NameSlot& slot, const Version& version) const;
  History with(History history, const Version& version) const;  // as `add` would leave it

  // Before that version is added. If it would replace a file that may have been written unheard on
  // a host that shares the folder, that file becomes an open-ended version.
  void adopt_unheard(NameSlot& slot, const Version& version) const;

  std::vector<std::filesystem::path> settle(const Replacement& replacement) const;

  // Whether the job has a version that it has not removed, or the file has changed since a host
  // that shares the folder came. Its notice may be on the way, or never come.
  bool may_have(const std::string& name) const;
  std::vector<std::string> names() const;

  // What the hosts that share the folder have written.
  void enter_inbox(const results::Arrivals& arrivals = {}) const;
  FileTime time() const;  // no later write in the folder gets an earlier stamp

  void add(const results::Stay& stay) const;
  std::vector<results::Stay> stays() const;

  // Old disks were put back since that run, so all that the job does now replaces its files.
  bool is_abandoned(std::uint64_t run) const;

 private:
  void try_change(const std::string& name, const std::function<void(NameSlot&)>& change) const;
  Version discounted(Version version) const;
  Version placed(const History& history, Version version) const;
  void add_in_place(const std::string& name, const results::Notice& notice) const;

  std::filesystem::path folder_;
  JobRun job_;
  std::filesystem::path names_;
  std::filesystem::path directory_;  // the job's
};

}  // namespace polder::remote
