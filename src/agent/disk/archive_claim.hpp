// An archive gives all votes to whoever reads it, and so to both sides of a cut. A founder
// therefore proposes its plan only once it has claimed the archive, which one founder at a time can
// do.
#pragma once

#include <optional>

#include "agent/disk/archive_lease.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

class ArchiveClaim {
 public:
  // Notes how the archive stands. Call it before the plan's view of the archive is read.
  explicit ArchiveClaim(std::filesystem::path archive);

  // Fails while another founder or a run holds the lease, and for good once a run has changed the
  // record. After a success, it holds the lease until that happens. Blocks, and throws
  // std::system_error.
  bool try_take();

 private:
  using Standing = std::tuple<JobId, std::uint64_t, Superstep, bool>;

  Standing read_standing() const;

  std::filesystem::path archive_;
  std::string lease_mark_;
  Standing standing_;
  std::uint64_t number_ = 0;
  std::optional<ArchiveLease> lease_;
};

}  // namespace polder
