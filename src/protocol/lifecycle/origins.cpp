#include "protocol/lifecycle/origins.hpp"

#include <algorithm>

#include "protocol/lifecycle/chain.hpp"
#include "protocol/seating.hpp"

namespace polder {
namespace {

// The files of one save of one pod.
struct Candidate {
  Save save;
  std::vector<Round> floors;  // the highest of any file
  std::map<Seat, std::vector<Member>> holders;
  bool can_replay = true;
  bool is_archived = false;
};

using Candidates = std::map<std::uint64_t, Candidate>;  // by ordinal

class Search {
 public:
  Search(const Shape& shape, std::size_t seat_count, bool keeps_seats)
      : shape_(shape),
        seating_(shape, seat_count),
        keeps_seats_(keeps_seats),
        pods_(shape.pod_count()) {
    const Save start{{}, {std::vector<Progress>(shape.depth())}};
    for (Candidates& candidates : pods_)
      candidates[0] = {start, std::vector<Round>(shape.depth()), {}, false};
  }

  // The archive is no holder.
  void add(const SaveFile& file, const Member* holder) {
    // Such a file is of a job with another shape, which is about to be refused.
    if (file.seat_count < pods_.size() || !seating_.seats().contains(file.seat) ||
        file.save.position.levels.size() != shape_.depth())
      return;
    // Logs are addressed to seats, so other seats can start only where no pod needs any.
    if (!keeps_seats_ && !ends_job_superstep(file.save)) return;
    const bool has_log = keeps_seats_ && !is_line(file.save);
    Candidate& candidate = pods_[index(seating_.pod_of(file.seat))][ordinal(file.save)];
    candidate.save = file.save;
    candidate.can_replay = candidate.can_replay && file.can_replay;
    std::vector<Member>& holders = candidate.holders[file.seat];
    if (holder != nullptr) holders.push_back(*holder);
    candidate.is_archived = candidate.is_archived || holder == nullptr;
    candidate.floors.resize(shape_.depth());
    for (const Level level : shape_.levels()) {
      const Round floor = has_log ? file.floors.at(index(level)) : file.save.position[level].passed;
      candidate.floors[index(level)] = std::max(candidate.floors[index(level)], floor);
    }
  }

  // A pod that goes back can only make others go back too, so this ends at the newest that fit.
  Origins settle(Round printed) {
    for (const Pod pod : seating_.pods()) {
      std::erase_if(pods_[index(pod)], [&](const auto& entry) {
        const auto& [order, candidate] = entry;
        // Lines get into files only once their output is printed.
        const bool loses_output = !is_line(candidate.save) && candidate.floors.front() > printed;
        return order > 0 && (loses_output || candidate.holders.size() < seating_.seats(pod).count);
      });
    }
    while (step_back()) continue;
    Origins origins{.seat_count = seating_.seats().count};
    for (const Pod pod : seating_.pods()) {
      origins.saves.push_back(newest(pod).save);
      origins.holders.insert(newest(pod).holders.begin(), newest(pod).holders.end());
      origins.is_archived = origins.is_archived || newest(pod).is_archived;
      if (!is_line(newest(pod).save) && !newest(pod).can_replay) origins.observers.insert(pod);
    }
    return origins;
  }

 private:
  const Candidate& newest(Pod pod) const { return pods_[index(pod)].rbegin()->second; }

  bool step_back() {
    bool stepped = false;
    for (const Level level : Range<Level>{kJobLevel, shape_.depth() - 1}) {
      for (Pod pod{}; index(pod) < pods_.size(); pod = pod + shape_.pods(level, pod).count) {
        stepped = step_back(level, shape_.pods(level, pod)) || stepped;
      }
    }
    return stepped;
  }

  bool step_back(Level level, Range<Pod> group) {
    const auto passed = [&](Pod pod) { return newest(pod).save.position[level].passed; };
    Round slowest{~std::uint64_t{0}};
    Round limit = slowest;
    for (const Pod pod : group) {
      slowest = std::min(slowest, passed(pod));
      if (!newest(pod).can_replay) limit = std::min(limit, passed(pod));
    }
    bool stepped = false;
    for (const Pod pod : group) {
      if (newest(pod).floors[index(level)] <= slowest && passed(pod) <= limit) continue;
      pods_[index(pod)].erase(ordinal(newest(pod).save));
      stepped = true;
    }
    return stepped;
  }

  const Shape& shape_;
  Seating seating_;  // of the files
  bool keeps_seats_;
  std::vector<Candidates> pods_;
};

}  // namespace

bool is_bare_line(const SaveFile& file) {
  return file.save.point.level == kDetached && !file.floors.empty() &&
         !file.save.position.levels.empty() &&
         file.floors.front() == file.save.position[kJobLevel].passed;
}

Superstep Origins::superstep() const {
  return job_superstep(std::ranges::min(saves, {}, job_superstep));
}

Origins find_origins(const std::vector<Volunteer>& disks, const DiskRecord& record,
                     const Shape& shape, std::size_t machines, Usable usable) {
  const std::size_t seat_count = Seating(shape, machines).seats().count;
  std::map<std::tuple<std::uint64_t, bool, std::size_t>, Search> runs;  // the best come last
  const auto name_of = [](const SaveFile& file) {
    return std::tuple(file.job, file.run, file.seat_count, file.seat, ordinal(file.save));
  };
  std::set<decltype(name_of({}))> with_logs;
  for (const Volunteer& disk : disks) {
    for (const SaveFile& file : disk.files) {
      if (file.save.point.level == kDetached && !is_bare_line(file))
        with_logs.insert(name_of(file));
    }
  }
  const auto add = [&](const auto& folder, const Member* holder) {
    for (const SaveFile& file : folder.files) {
      if (is_bare_line(file) && with_logs.contains(name_of(file))) continue;
      if (!names_file(record, file) || (usable == Usable::kOnlyLines && !is_line(file.save)))
        continue;
      const bool keeps_seats = file.seat_count == seat_count;
      runs.try_emplace({file.run, keeps_seats, file.seat_count}, shape, file.seat_count,
                       keeps_seats)
          .first->second.add(file, holder);
    }
  };
  for (const Volunteer& disk : disks) {
    add(disk, &disk.member);
    add(disk.archived, nullptr);
  }
  // A later run's saves come first, unless they are from before a job save that was recorded.
  Origins best = Search(shape, seat_count, true).settle({});
  for (auto& [key, search] : runs) {
    Origins origins = search.settle(record.printed);
    origins.run = std::get<0>(key);
    if (!origins.holders.empty() &&
        origins.superstep() >= std::min(best.superstep(), record.job_save)) {
      best = std::move(origins);
    }
  }
  return best;
}

}  // namespace polder
