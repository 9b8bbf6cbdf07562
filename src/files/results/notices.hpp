// What agents have heard of their workers' writes, on its way into a manifest. Each batch is a file
// in an inbox, so that any number of hosts can add to one without a lock. Whoever has entered a
// batch in the manifest removes it.
#pragma once

#include "files/results/custody.hpp"
#include "files/results/fates.hpp"
#include "files/results/seal.hpp"
#include "files/results/stay.hpp"
#include "files/results/visits.hpp"
#include "os/files/folder_listing.hpp"

namespace polder::results {

// For the last fields of a file, which an earlier release did not write.
template <class Archive>
void unless_older(Archive& archive, auto& field) {
  if constexpr (Archive::is_loading::value) {
    if (archive.at_end()) return;
  }
  archive(field);
}

struct Notice {
  Place place;
  std::optional<FileStamp> left;  // as the job left the file, if no manifest was kept then
  Seals seals;                    // none while its writer is still at that place
  POLDER_FIELDS(place, left, seals)
};

struct Batch {
  std::map<std::string, Notice> notices;  // by real path
  std::map<MachineId, Stay> stays;
  Arrivals arrivals;  // in the launcher's folder. A file that has changed since may be a tool's
  Visits visits;  // by the host's clock in the scratch folder, and later by the collected folder's
  bool is_last = false;  // of its agent, whose workers have ended
  Fates fates;           // on a host with a folder of its own
  Custody custody;       // there too, under `--collect`

  // These keep the later of two, but the earlier arrival.
  void add(const std::string& path, const Notice& notice);
  void add(const Stay& stay);
  void add(const Batch& other);

  // The latest for this path or for a folder on its way. Null if there is none.
  const Notice* find(std::string_view path) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(notices, stays, arrivals, visits, is_last);
    unless_older(archive, fates);
    unless_older(archive, custody);
  }
};

// Returns its file. Throws std::system_error.
std::filesystem::path post_batch(const std::filesystem::path& inbox, const Batch& batch);

// Leaves out those that are gone or damaged.
Batch read_batches(const std::vector<std::filesystem::path>& files);
void remove_batches(const std::vector<std::filesystem::path>& files);

}  // namespace polder::results
