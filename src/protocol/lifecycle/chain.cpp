#include "protocol/lifecycle/chain.hpp"

#include <algorithm>

#include "model/codec.hpp"

namespace polder {
namespace {

// A disk that has missed more runs than this passes for a second history.
constexpr std::size_t kMostFollowed = 1024;
constexpr std::size_t kMostFollowedInBrief = 8;

// Beside the origin and the job save, sources serve only --accept-older-save.
constexpr std::size_t kMostSources = 16;

constexpr const char* kUnknownProgram = "unknown, as its records are lost";

using Runs = std::map<std::uint64_t, Tip>;

// A machine's disk, or the archive as one founder has read it.
struct Folder {
  const std::optional<DiskRecord>& record;
  const std::vector<SaveFile>& files;
  const Member* host = nullptr;  // null for the archive
};

std::vector<Folder> folders_of(const std::vector<Volunteer>& disks) {
  std::vector<Folder> folders;
  for (const Volunteer& disk : disks) {
    folders.push_back({disk.record, disk.files, &disk.member});
    folders.push_back({disk.archived.record, disk.archived.files});
  }
  return folders;
}

void note_place(Tip& run, const Folder& folder) {
  if (folder.host == nullptr) {
    run.is_archived = true;
  } else if (run.hosts.empty() || run.hosts.back() != folder.host->name) {
    run.hosts.push_back(folder.host->name);
  }
}

void keep_newest(std::map<std::uint64_t, FollowedRun>& followed, std::size_t count) {
  while (followed.size() > count) followed.erase(followed.begin());
}

void raise_to(Superstep& value, Superstep least) { value = std::max(value, least); }

// The records of one run are copies of different ages, and each of these only grows.
void catch_up(DiskRecord& record, const DiskRecord& copy) {
  raise_to(record.job_save, copy.job_save);
  record.printed = std::max(record.printed, copy.printed);
  record.last_line = std::max(record.last_line, copy.last_line);
  record.needs_causes = record.needs_causes || copy.needs_causes;
  record.voters = std::max(record.voters, copy.voters);
  record.was_stopped = record.was_stopped || copy.was_stopped;
  record.finished = record.finished || copy.finished;
  if (copy.finished && copy.fingerprint.empty()) record.fingerprint.clear();
  if (record.given_up.empty()) record.given_up = copy.given_up;
  if (record.job_save > record.link.superstep || record.finished) record.given_up.clear();
  if (copy.saved_with.empty()) record.saved_with.clear();
  if (copy.link.followed.size() > record.link.followed.size()) record.link = copy.link;
  take_newer(record.entries, copy.entries);
}

Runs recorded_runs(JobId job, const std::vector<Folder>& folders) {
  const auto is_of_the_job = [&](const Folder& one) {
    return one.record && one.record->job == job;
  };
  const bool is_saved = std::ranges::any_of(folders, [&](const Folder& folder) {
    return is_of_the_job(folder) && folder.record->job_save > Superstep{};
  });
  Runs runs;
  DiskRecord common;
  std::map<std::uint64_t, std::set<MachineId>> saw_it_fail;
  for (const Folder& folder : folders) {
    if (!is_of_the_job(folder)) continue;
    const DiskRecord& record = *folder.record;
    // A machine may have seen the job fail before it heard of the first job save.
    if (is_saved && record.finished && record.fingerprint.empty() && record.job_save == Superstep{})
      continue;
    Tip& run = runs.try_emplace(record.run, record).first->second;
    catch_up(run.record, record);
    note_place(run, folder);
    common.ids.insert(record.ids.begin(), record.ids.end());
    common.observes = common.observes || record.observes;
    if (record.has_failed) saw_it_fail[record.run].insert(record.ids.begin(), record.ids.end());
  }
  for (auto& [id, run] : runs) {
    DiskRecord& record = run.record;
    record.ids = common.ids;
    record.observes = common.observes;
    // A failure that most voters saw is as good as confirmed.
    if (!is_saved && record.link.sources.empty() && !record.finished && saw_it_fail.contains(id) &&
        record.voters.are_mostly_among(saw_it_fail[id])) {
      record.finished = true;
      record.fingerprint.clear();
    }
  }
  return runs;
}

SeenRuns followed_runs(const Runs& runs) {
  SeenRuns followed;
  for (const auto& [id, run] : runs) {
    for (const auto& [earlier, seen] : run.record.link.followed)
      raise_to(followed[earlier], seen.job_save);
  }
  return followed;
}

// The files of one job save whose run no record names.
struct Unrecorded {
  std::set<Seat> seats;
  std::uint64_t same_as_run = 0;
  bool is_beside_a_record = false;  // a run writes its own first, so that one was put back
  Tip places;
};

// If only its records are lost, and it accepted no change, it is its parent's next link. Otherwise
// nothing tells what it ran, or whether a backup that was copied over it is meant instead.
Tip stand_in_for(std::uint64_t run, Superstep job_save, Unrecorded save, const Runs& recorded) {
  const auto parent = recorded.find(save.same_as_run);
  Tip tip = std::move(save.places);
  tip.is_unrecorded = parent == recorded.end() || save.is_beside_a_record ||
                      parent->second.record.job_save > job_save;
  DiskRecord& record = tip.record;
  record = (tip.is_unrecorded ? *recorded.rbegin() : *parent).second.record;
  if (tip.is_unrecorded) {
    record.link = {};
    record.fingerprint[kProgramFact] = kUnknownProgram;
  } else {
    record.link = {.parent = record.run, .followed = record.link.followed};
    record.link.followed[record.run] = {job_save, true};
  }
  record.run = run;
  record.job_save = job_save;
  record.finished = record.was_stopped = false;
  record.saved_with.clear();
  return tip;
}

// Files beside a later record are only left over, from a run that their disk has since left.
void add_unrecorded_runs(JobId job, const std::vector<Folder>& folders, Runs& runs) {
  const SeenRuns followed = followed_runs(runs);
  std::map<std::tuple<std::uint64_t, Superstep, std::size_t>, Unrecorded> saves;
  for (const Folder& folder : folders) {
    for (const SaveFile& file : folder.files) {
      if (file.job != job || !is_line(file.save) || runs.contains(file.run) ||
          followed.contains(file.run) ||
          (folder.record && run_number(folder.record->run) >= run_number(file.run)))
        continue;
      Unrecorded& save = saves[{file.run, job_superstep(file.save), file.seat_count}];
      save.seats.insert(file.seat);
      save.same_as_run = std::max(save.same_as_run, file.same_as_run);
      save.is_beside_a_record = save.is_beside_a_record || folder.record;
      note_place(save.places, folder);
    }
  }
  for (auto& [name, save] : saves) {
    const auto [run, superstep, seat_count] = name;
    if (save.seats.size() == seat_count)
      runs[run] = stand_in_for(run, superstep, std::move(save), runs);
  }
}

bool has_saved(const DiskRecord& record) { return record.job_save > record.link.superstep; }

bool is_idle(const DiskRecord& record) {
  return !has_saved(record) && record.printed <= record.link.printed && !record.finished;
}

// Whether `link` has seen all that the run of `record` began with.
bool follows_anchor_of(const ChainLink& link, const DiskRecord& record) {
  return record.link.anchor == 0 || link.follows(record.link.anchor, record.job_save);
}

// A run that neither printed nor saved gives way to any that has all that it began with. It may yet
// be alive, so its voters still count.
void drop_idle_runs(std::vector<Tip>& tips) {
  std::ranges::sort(tips, {}, [](const Tip& tip) {
    return std::tuple(tip.record.voters.edition, tip.is_archived, tip.record.run);
  });
  for (auto idle = tips.begin(); idle != tips.end();) {
    const DiskRecord& record = idle->record;
    const auto heir = std::ranges::find_if(tips, [&](const Tip& other) {
      return &other != &*idle && (other.record.run == record.link.anchor ||
                                  follows_anchor_of(other.record.link, record));
    });
    if (!is_idle(record) || heir == tips.end()) {
      ++idle;
      continue;
    }
    heir->record.voters = std::max(heir->record.voters, record.voters);
    idle = tips.erase(idle);
  }
}

// A run that began from a halt's saves may not have heard of the last job save before them.
void heed_sources(DiskRecord& record, const Runs& runs) {
  for (const ChainLink::Source& source : record.link.sources) {
    const auto run = runs.find(source.run);
    if (run != runs.end() && run->second.record.job_save <= source.superstep)
      raise_to(record.job_save, run->second.record.job_save);
  }
}

std::vector<ChainLink::Source> sources_after(const DiskRecord& parent, const Plan& plan) {
  ChainLink::Source origin{plan.origin_run, plan.superstep, plan.resumes_a_halt};
  for (const Save& save : plan.origins)
    origin.passed = std::max(origin.passed, save.position[kJobLevel].passed);
  if (std::ranges::all_of(plan.origins, [](const Save& save) { return ordinal(save) == 0; }))
    return {};
  std::vector sources{origin};
  for (const ChainLink::Source& older : parent.link.sources) {
    if (older.run < origin.run)
      sources.push_back({older.run, std::min(older.superstep, origin.superstep)});
  }
  if (sources.size() <= kMostSources) return sources;
  // The job save was made by the earliest run that came so far.
  const bool has_job_save =
      plan.job_save > Superstep{} && sources.back().superstep >= plan.job_save;
  sources.erase(sources.end() - (has_job_save ? 2 : 1));
  return sources;
}

}  // namespace

JobChain read_chain(JobId job, const std::vector<Volunteer>& disks) {
  const std::vector<Folder> folders = folders_of(disks);
  Runs runs = recorded_runs(job, folders);
  POLDER_ASSERT(!runs.empty());
  add_unrecorded_runs(job, folders, runs);
  JobChain chain{.runs = followed_runs(runs)};
  for (const auto& [id, run] : runs) {
    const auto [seen, is_new] = chain.runs.try_emplace(id);
    if (is_new || run.record.job_save > seen->second || run.record.finished)
      chain.tips.push_back(run);
    raise_to(seen->second, run.record.job_save);
  }
  for (const Folder& folder : folders) {  // also those whose failure was passed over
    if (folder.record && folder.record->job == job) chain.runs.try_emplace(folder.record->run);
  }
  // The finish of a run that was given up, or that a later one has gone on from, ends nothing.
  std::erase_if(chain.tips, [&](const Tip& tip) {
    return std::ranges::any_of(runs, [&](const auto& later) {
      const DiskRecord& record = later.second.record;
      return record.link.follows(tip.record.run, tip.record.job_save) &&
             !(is_idle(record) && record.link.descends_from(tip.record.run));
    });
  });
  drop_idle_runs(chain.tips);
  for (Tip& tip : chain.tips) heed_sources(tip.record, runs);
  POLDER_ASSERT(!chain.tips.empty());
  return chain;
}

bool names_file(const DiskRecord& record, const SaveFile& file) {
  if (file.job != record.job) return false;
  if (file.run == record.run) return true;
  const auto source = std::ranges::find(record.link.sources, file.run, &ChainLink::Source::run);
  if (source == record.link.sources.end()) return false;
  if (is_line(file.save)) return job_superstep(file.save) <= source->superstep;
  return source->has_halt_saves && file.save.position[kJobLevel].passed <= source->passed;
}

bool accounts_for(const ChainLink& link, const DiskRecord& record) {
  return link.follows(record.run, record.job_save) ||
         (!has_saved(record) && follows_anchor_of(link, record));
}

ChainLink link_after(const DiskRecord& parent, const SeenRuns& runs, const Plan& plan) {
  const bool has_worked = !is_idle(parent) || plan.superstep > parent.link.superstep;
  ChainLink link{.parent = parent.run,
                 .anchor = has_worked ? parent.run : parent.link.anchor,
                 .superstep = plan.superstep,
                 .printed = plan.printed,
                 .sources = sources_after(parent, plan)};
  for (const auto& [run, job_save] : runs)
    link.followed[run] = {job_save, run == parent.run || parent.link.descends_from(run)};
  for (const ChainLink::Source& source : link.sources)
    raise_to(link.followed[source.run].job_save, source.superstep);
  // Whatever the parent names up to here, even on a disk that is away, the origins include.
  raise_to(link.followed[parent.run].job_save, plan.superstep);
  keep_newest(link.followed, kMostFollowed);
  return link;
}

std::uint64_t name_run(const ChainLink& link, std::uint64_t latest_run, std::uint64_t random) {
  const std::string content = encode(std::pair(link, random)).header;
  return run_after(latest_run, digest_of(std::as_bytes(std::span(content))).front());
}

// A resume needs most voters, so the planner has the whole list from those.
Volunteer abridged(Volunteer volunteer) {
  if (!volunteer.record || volunteer.founder) return volunteer;
  DiskRecord& record = *volunteer.record;
  if (std::ranges::none_of(record.ids, [&](MachineId id) { return record.voters.includes(id); })) {
    keep_newest(record.link.followed, kMostFollowedInBrief);
    record.given_up.clear();
  }
  return volunteer;
}

}  // namespace polder
