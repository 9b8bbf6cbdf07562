// Some flags hold for one run. An unattended resume keeps them until the job's records show that a
// run has worked under them: only then do the disks know which versions and which history it took.
#pragma once

#include "protocol/messages/entries.hpp"
#include "protocol/settings.hpp"

namespace polder {

// Its version is the last such run.
inline constexpr const char* kFlagsUsedEntry = "flags.used";

inline bool has_one_time_flags(const Settings& settings) {
  return settings.accept_changed_program || settings.accept_changed_inputs ||
         settings.accept_older_save || !settings.resume_from.empty() ||
         (settings.without_majority && !settings.has_every_disk);
}

inline bool are_flags_used(const Settings& settings, JobId job, const NamedEntries& entries) {
  const auto used = entries.find(kFlagsUsedEntry);
  return settings.first_run && settings.first_run->first == job && used != entries.end() &&
         run_number(used->second.version) >= run_number(settings.first_run->second);
}

inline void drop_one_time_flags(Settings& settings) {
  settings.accept_changed_program = settings.accept_changed_inputs = false;
  settings.accept_older_save = false;
  settings.resume_from.clear();
  settings.without_majority = settings.without_majority && settings.has_every_disk;
}

}  // namespace polder
