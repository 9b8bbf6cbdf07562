// What the launcher knows of one name in one job, and all that it decides from that: which version
// wins, which race, and what to make of the file that has the name now. There is no I/O here.
#pragma once

#include "files/results/manifest.hpp"

namespace polder::remote {

struct Version {
  static constexpr std::uint64_t kInPlace =
      0;  // written by a host that shares the launcher's folder

  std::uint64_t folder = kInPlace;  // as in Manifest
  std::uint64_t serial = 0;         // these five as in Entry
  results::Place place;
  Digest digest{};
  std::uint32_t rights = 0;
  results::Entry::State state{};
  std::string host;
  std::string kept_as;    // if a rival has its name
  std::uint64_t run = 0;  // of its place, also once that is discounted
  // Where it may have been written again, in a later run. Only while it is being offered.
  std::optional<results::Place> touch;

  bool operator==(const Version&) const = default;
  POLDER_FIELDS(folder, serial, place, digest, rights, state, host, kept_as, run)
};

enum class Finding : std::uint8_t {
  kCurrent,      // it is the winner
  kStale,        // missing, or an earlier version
  kForeign,      // it was there before the job's first version came
  kRival,        // a version that races with the winner
  kEdited,       // somebody has changed the winner's copy
  kEditedStale,  // or that of an earlier version
};

struct History {
  JobId job{};
  std::vector<Version> leaders;  // that nothing replaces, the last to arrive first
  std::optional<Digest> copied;  // the last that the name is known to have had
  std::uint32_t copied_rights = 0;
  std::vector<std::uint64_t> earlier;  // the first halves of the digests that it had before
  Digest installed{};                  // the seal of the last copy that gave the name other bytes
  std::map<std::uint64_t, Digest> left_by;  // each run whose last version another run has replaced
  results::Place newest;  // the latest run that has written it, and each pod's latest view in that
  std::map<Seat, results::Place> newest_alone;  // the same for each seat that started alone

  // Returns the files that were kept for versions that no longer race.
  std::vector<std::string> add(const Version& version);
  void note_copy(const Version& version, std::optional<Digest> replaced);

  const Version* winner() const;  // null if the job has removed the file
  bool has_race() const;
  // The leader from that folder, if somebody else has changed it and no copy of that is kept yet.
  Version* unkept_change(std::uint64_t folder);
  // Whether the winner is of a run outside `chain`, and the chain had left other bytes.
  bool is_overwritten(const std::set<std::uint64_t>& chain) const;
  Finding judge(std::optional<Digest> file) const;  // only if there is a winner

  // Whether that version's bytes should take the place of the file.
  bool wants(const Version& version, std::optional<Digest> file) const;
  // Whether they race with the winner, and lie neither under the name nor beside it.
  bool lacks_rival(const Version& version, std::optional<Digest> file) const;

  bool operator==(const History&) const = default;
  POLDER_FIELDS(job, leaders, copied, copied_rights, earlier, installed, left_by, newest,
                newest_alone)
};

}  // namespace polder::remote
