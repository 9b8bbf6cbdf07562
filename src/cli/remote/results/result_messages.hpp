// What a relay and its stand-in tell each other for `--collect`.
#pragma once

#include <variant>

#include "cli/remote/results/launcher_manifest.hpp"

namespace polder::remote {

// From the relay, in Placed.
struct ResultsGreeting {
  bool is_apart = false;  // it has a collected folder, which is not the launcher's
  POLDER_FIELDS(is_apart)
};

// From the relay: entries of its manifest. The receipt names those that the launcher wants.
struct Offer {
  struct Item {
    std::string name;  // within the collected folder
    Version version;
    std::uint64_t inode = 0;
    POLDER_FIELDS(name, version, version.touch, inode)
  };

  JobRun job;
  std::vector<Item> items;
  // Of runs without `--collect`, by the clock of the launcher's folder. Any other host of such a
  // run may have shared that folder, and need not have come back to say so.
  results::Arrivals arrivals;
  POLDER_FIELDS(job, items, arrivals)
};

struct FilePart {
  JobRun job;
  std::string name;
  std::uint64_t offset = 0;
  std::string bytes;
  std::optional<Version> completes;          // with the digest of what was sent
  FileTime modified;                         // for the copy to show. It decides nothing
  std::vector<std::uint32_t> modes;          // of the collected folder, and for each part of `name`
  std::map<std::string, std::string> links;  // among the folders in `name`: where each leads
  std::optional<results::Place> touch;       // of that version
  POLDER_FIELDS(job, name, offset, bytes, completes, modified, modes, links, touch)
};

// From the relay, once all the files before them have a receipt.
struct Stays {
  JobRun job;
  std::vector<results::Stay> stays;
  POLDER_FIELDS(job, stays)
};

// To the relay, for each of those three in turn. After a last part, the file is safe.
struct PartReceipt {
  std::string failure;  // empty for none
  std::set<std::string> wanted;
  FileTime
      time;  // for an empty offer: no later write in the launcher's folder has an earlier stamp
  POLDER_FIELDS(failure, wanted, time)
};

// The job is for a relay whose agent has not come to know it.
using ResultsOrder = std::variant<PartReceipt, JobRun>;
using ResultsNews = std::variant<Offer, FilePart, Stays>;

}  // namespace polder::remote
