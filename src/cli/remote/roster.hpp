// What the two ends of `--collect` tell each other, so that neither need trust its own folders.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "cli/folder_listing.hpp"
#include "model/bytes.hpp"
#include "protocol/identity.hpp"

namespace polder::remote {

// Where a job may have written files. Its --dir, its archive and each of its hosts have a copy.
struct HostRoster {
  JobId job{};
  std::string run;                           // its latest. Such names sort by time
  std::map<std::string, std::string> hosts;  // by ledger, as in Placed
  std::set<std::string> directories;         // each --dir that it has had
  bool is_finished = false;                  // as the present run has found

  bool operator==(const HostRoster&) const = default;
  POLDER_FIELDS(job, run, hosts, directories, is_finished)
};

// A file for which a host has a receipt.
struct SentFile {
  std::string path;  // within the collected folder
  FileStamp original;
  FileTime written;  // as in FilePart
  Digest digest{};
  POLDER_FIELDS(path, original, written, digest)
};

// From a relay. The receipt names those that the launcher lacks.
struct Inventory {
  std::vector<SentFile> files;
  POLDER_FIELDS(files)
};

// From a relay, with no receipt: files that the launcher has confirmed, now or earlier.
struct Confirmed {
  JobId job{};
  std::string ledger;
  std::vector<SentFile> files;
  POLDER_FIELDS(job, ledger, files)
};

// The launcher has answered a host's whole inventory of that job.
struct Check {
  JobId job{};
  std::optional<SentFile> newest;  // a backup of the launcher's folder that has this has the rest
  POLDER_FIELDS(job, newest)
};

}  // namespace polder::remote
