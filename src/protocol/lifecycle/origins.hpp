// Which saves on the disks a job can resume from.
//
// A job save has every pod at one superstep. A halt leaves each pod's newest saves, which need not
// be. Those fit together if each pod's log reaches back to where the others start.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

struct Origins {
  std::vector<Save> saves;  // by pod. All are the program's start if the disks have nothing
  std::map<Seat, std::vector<Member>> holders;
  std::uint64_t run = 0;
  std::size_t seat_count = 0;  // of their files, by which `holders` goes
  bool is_archived = false;    // these two as in Plan
  std::set<Pod> observers;

  Superstep superstep() const;  // of the job, in the pod that is furthest behind
};

// A line as a halt writes it. Other disks may have the same save under the same name, with its log.
bool is_bare_line(const SaveFile& file);

enum class Usable : bool { kOnlyLines, kAllSaves };

// The newest that fit together, of those that the tip with that record names.
Origins find_origins(const std::vector<Volunteer>& disks, const DiskRecord& record,
                     const Shape& shape, std::size_t machines, Usable usable);

}  // namespace polder
