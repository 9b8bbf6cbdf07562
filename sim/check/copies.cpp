#include "check/copies.hpp"

#include <ranges>

#include "check/violation.hpp"
#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/seating.hpp"

namespace polder::sim {
namespace {

std::vector<Digest> digests_of(const Frame& frame) {
  std::vector<Digest> digests;
  for (const Piece& piece : frame.attachments) digests.push_back(piece->digest());
  return digests;
}

Digest identity_of(const Snapshot& state) {
  const Frame frame = encode(state);
  const std::string all = frame.header + encode(digests_of(frame)).header;
  return digest_of(std::as_bytes(std::span(all)));
}

}  // namespace

CopyCheck::CopyCheck(World& world, Ledger& ledger, bool within_promise)
    : world_(world), ledger_(ledger), within_promise_(within_promise) {
  ledger.listeners.push_back(
      [this](const Agent& agent, const Status& status) { hear(agent, status); });
}

void CopyCheck::on_run() {
  first_agent_ = world_.agents.size();
  // The saves stay: a file of an earlier run may serve as a copy of the same save in this one.
  for (PodRecord& pod : pods_) pod = {std::move(pod.saves)};
  pods_.resize(world_.settings.shape.pod_count());
  has_begun_ = false;
  gone_back_.reset();
  departed_.clear();
}

void CopyCheck::on_commit(const StoreEntry&) {
  if (!ledger_.plan()) return;
  if (!std::exchange(has_begun_, true)) begin(*ledger_.plan());
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    PodRecord& record = pods_[index(pod)];
    record.reported_before.resize(index(ledger_.view(pod).number) + 1, record.reported);
  }
}

// A full set of machines with blank disks cannot know that there is a job to resume.
void CopyCheck::begin(const Plan& plan) {
  bool knows_the_job = false;
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    pods_[index(pod)].reported = plan.origins[index(pod)].position.ordinal();
    for (const Agent* member : ledger_.members(pod)) {
      const std::optional<DiskRecord>& record = member->host().disk.record;
      knows_the_job = knows_the_job || (record && record->job == job_);
    }
  }
  require(plan.superstep >= std::exchange(due_after_halt_, {}),
          "the job resumed from superstep {}, although its halt lost no copy of {}",
          index(plan.superstep), index(saved_));
  saved_ = plan.superstep;
  require(saved_ >= job_save_ || !knows_the_job || !job_save_survives(),
          "the job resumed from superstep {}, although job save {} was reported", index(saved_),
          index(job_save_));
  // The start of a run is no job save until it has all its copies, like any other.
  saves_of_jobs_[job_] = {job_save_, claimed_};
  job_save_ = std::min(saves_of_jobs_[plan.job].first, saved_);
  claimed_ = std::min(saves_of_jobs_[plan.job].second, saved_);
  job_ = plan.job;
  origins_ = plan.origins;
  origin_superstep_ = plan.superstep;
  recorded_.assign(Seating(world_.settings.shape, world_.settings.machines).seats().count,
                   claimed_);
}

void CopyCheck::on_input(Agent& agent, Input& input) {
  if (std::holds_alternative<input::DrainAsked>(input)) drained_.insert(&agent);
  const std::optional<DiskRecord>& record = agent.host().disk.record;
  if (std::holds_alternative<input::RecordWritten>(input) && record && record->job == job_) {
    for (const Seat seat : record->seats) {
      recorded_.at(index(seat)) = std::max(recorded_.at(index(seat)), record->job_save);
    }
  }
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  const auto* saved = said ? std::get_if<from_worker::Saved>(&said->message) : nullptr;
  if (!saved) return;
  const std::uint64_t ordinal = saved->position.ordinal();
  PodSave& save = pods_[index(world_.settings.shape.pod_of(said->rank))].saves[ordinal];
  save.position = saved->position;
  save.is_line = saved->point.level == kJobLevel;
  save.states[said->rank].push_back(digests_of(encode(saved->state)));
  ordinals_[{said->rank, identity_of(saved->state)}] = ordinal;
}

void CopyCheck::on_effect(Agent& agent, Effect& effect) {
  const auto* exit = std::get_if<effect::Exit>(&effect);
  if (exit && !exit->ending && drained_.contains(&agent)) check_departure(agent);
  if (exit && exit->ending) {
    require(!gone_back_ || exit->ending->outcome != Outcome::kFinished,
            "pod {} went back beyond a save that was reported, and no halt followed",
            index(gone_back_.value_or(Pod{})));
    if (exit->ending->outcome == Outcome::kHalted && agent.status().pod) {
      hear_job_save(agent, exit->ending->job_save);
      // A halt cannot wait for the records of a later save, but all must name one.
      require_recorded(agent, std::min(exit->ending->job_save, Superstep{1}));
    }
  }
  const auto* write = std::get_if<effect::WriteRecord>(&effect);
  if (write) require_copies(agent, write->record.job_save);
  const auto* tell = std::get_if<effect::TellWorker>(&effect);
  const auto* start = tell ? std::get_if<to_worker::Start>(&tell->message) : nullptr;
  if (start) check_start(agent, *start);
}

void CopyCheck::check_start(const Agent& agent, const to_worker::Start& start) {
  const auto known =
      start.state ? ordinals_.find({start.rank, identity_of(*start.state)}) : ordinals_.end();
  require(!start.state || known != ordinals_.end(), "rank {} starts from a state it never saved",
          index(start.rank));
  const Pod pod = world_.settings.shape.pod_of(start.rank);
  const PodRecord& record = pods_[index(pod)];
  const ViewNumber view = agent.status().pods[index(pod)].view.number;
  const std::uint64_t ordinal = start.state ? known->second : 0;
  const Superstep from =
      start.state ? record.saves.at(ordinal).position[kJobLevel].superstep : Superstep{};
  const bool is_outdated = view < ledger_.view(pod).number;  // the others have left this view
  const bool keeps_saves = ordinal >= record.reported_before[index(view)];
  const bool keeps_lines =
      is_outdated || (ordinal >= record.reported_line && from >= std::max(saved_, job_save_));
  if (keeps_saves && keeps_lines) return;
  require(!within_promise_, "pod {} went back beyond a {} that was reported", index(pod),
          keeps_saves ? "line" : "save");
  gone_back_ = pod;
}

// What crashes have taken still counts: they may have come after the machine was let go.
void CopyCheck::check_departure(const Agent& leaver) {
  const std::string& name = leaver.member().name;
  require(ledger_.plan().has_value(), "{} says that a job goes on which has not begun", name);
  const Status status = leaver.status();
  departed_.insert(&leaver);
  if (!status.pod || ledger_.has_finished()) return;
  require(!includes(ledger_.view(*status.pod).seats, leaver.member().id),
          "{} leaves although it has a seat", name);
  const std::uint64_t reported = pods_[index(*status.pod)].reported;
  require(reported == 0 ||
              is_held(*status.pod, [&](const Position& at) { return at.ordinal() >= reported; }),
          "{} leaves with a copy of its pod's save", name);

  std::vector<const Host*> hosts;
  for (const Host& host : world_.wrecks) hosts.push_back(&host);
  for (const Host& host : world_.hosts) {
    const auto took_it = [&](const Agent* agent) { return &agent->host() == &host; };
    const bool is_back = host.agent != nullptr && host.agent != &leaver;
    if (is_back || std::ranges::none_of(departed_, took_it)) hosts.push_back(&host);
  }
  // Where hosts share domains, a move may leave a third domain for another pod to make up.
  std::set<std::string_view> domains;
  for (const Host& host : world_.hosts) domains.insert(host.domain);
  const Copies copies{std::min<std::size_t>(domains.size() < world_.hosts.size() ? 2 : 3,
                                            room_for_copies(status.pods).domains)};
  const auto is_whole = [&] { return is_on_disks(job_save_, hosts, copies, true); };
  if (job_save_ == Superstep{} || is_whole()) return;
  hosts.push_back(&leaver.host());
  require(!is_whole(), "{} leaves with a copy of job save {}", name, index(job_save_));
}

void CopyCheck::hear(const Agent& reporter, const Status& status) {
  // One that was evicted wakes to old news, and a pod that has lost too much since may have dropped
  // the rest from memory. That is no excuse for a job save.
  if (within_promise_ || ledger_.pod_of(reporter)) hear_saves(reporter, status);
  hear_job_save(reporter, status.job_save);
  require_recorded(reporter, status.job_save);
}

void CopyCheck::require_recorded(const Agent& reporter, Superstep superstep) const {
  require(std::ranges::min(recorded_) >= superstep,
          "{} reports a job save that some seat's record does not name", reporter.member().name);
}

void CopyCheck::hear_saves(const Agent& reporter, const Status& status) {
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    const std::uint64_t ordinal = status.pods.at(index(pod)).saved.ordinal();
    std::uint64_t& reported = pods_[index(pod)].reported;
    require(ordinal <= reported ||
                is_held(pod, [&](const Position& at) { return at.ordinal() >= ordinal; }),
            "{} reports a save of pod {} that lacks a copy", reporter.member().name, index(pod));
    if (ordinal > reported && pods_[index(pod)].saves[ordinal].is_line)
      pods_[index(pod)].reported_line = ordinal;
    reported = std::max(reported, ordinal);
    const Superstep origin = job_superstep(origins_[index(pod)]);
    require(
        status.saved <= std::max(saved_, origin) ||
            is_held(pod,
                    [&](const Position& at) { return at[kJobLevel].superstep >= status.saved; }),
        "{} reports superstep {} as saved, but pod {} lacks a copy", reporter.member().name,
        index(status.saved), index(pod));
  }
  saved_ = std::max(saved_, status.saved);
}

void CopyCheck::hear_job_save(const Agent& reporter, Superstep superstep) {
  require_copies(reporter, superstep);
  if (!ledger_.has_finished()) job_save_ = std::max(job_save_, superstep);
}

// Disks that were lost since still count: the claim may have been true when it set out.
void CopyCheck::require_copies(const Agent& claimant, Superstep superstep) {
  if (superstep <= claimed_ || ledger_.has_finished()) return;  // its end deletes a job's files
  claimed_ = superstep;
  std::vector<const Host*> hosts;
  for (const Host& host : world_.hosts) hosts.push_back(&host);
  for (const Host& host : world_.wrecks) hosts.push_back(&host);
  require(is_on_disks(superstep, hosts, room_for_copies(claimant.status().pods), true),
          "{} names job save {}, which lacks a copy on disk", claimant.member().name,
          index(superstep));
}

// A seat's files go to its own pod and the next. Crashes may have left those with only two domains,
// or with only two machines.
CopyCheck::Copies CopyCheck::room_for_copies(const std::vector<PodStatus>& pods) const {
  Copies fewest{3, world_.settings.lone ? 1U : 3U};
  for (std::size_t pod = 0; pod < pods_.size(); ++pod) {
    std::set<std::string_view> domains;
    std::set<MachineId> machines;
    for (const std::size_t either : {pod, (pod + 1) % pods_.size()}) {
      const bool is_known = !pods.empty() && !pods.at(either).view.seats.empty();
      const PodView& view = is_known ? pods[either].view : ledger_.view(static_cast<Pod>(either));
      for (const Member& member : view.seats) {
        domains.insert(world_.agent(member.id).host().domain);
        machines.insert(member.id);
      }
    }
    fewest = {std::min(fewest.domains, domains.size()), std::min(fewest.disks, machines.size())};
  }
  return fewest;
}

std::vector<const Host*> CopyCheck::unhurt_hosts() const {
  std::vector<const Host*> hosts;
  for (const Agent& agent : world_.agents | std::views::drop(first_agent_)) {
    if (!agent.struck_at) hosts.push_back(&agent.host());
  }
  return hosts;
}

bool CopyCheck::job_save_survives() const {
  return is_on_disks(job_save_, unhurt_hosts(), {}, false);
}

bool CopyCheck::named_save_survives() const {
  const std::vector<const Host*> hosts = unhurt_hosts();
  Superstep named = job_save_;
  for (const Host* host : hosts) {
    const std::optional<DiskRecord>& record = host->disk.record;
    // `claimed_` has had its copies, and is lowered by a run that goes back.
    if (record && record->job == job_)
      named = std::max(named, std::min(record->job_save, claimed_));
  }
  return is_on_disks(named, hosts, {}, false);
}

bool CopyCheck::is_held(Pod pod, const std::function<bool(const Position&)>& is_late_enough) const {
  const std::size_t copies = world_.settings.lone ? 1 : 2;
  return std::ranges::any_of(pods_[index(pod)].saves, [&](const auto& entry) {
    const PodSave& save = entry.second;
    return is_late_enough(save.position) &&
           save.states.size() == world_.settings.shape.sizes.back() &&
           std::ranges::all_of(save.states, [&](const auto& state) {
             return domains_holding(state.second) >= copies;
           });
  });
}

// An agent that has died counts with what it held then.
std::size_t CopyCheck::domains_holding(const Versions& versions) const {
  std::set<std::string_view> domains;
  for (const Agent& agent : world_.agents | std::views::drop(first_agent_)) {
    if (departed_.contains(&agent)) continue;
    const auto has = [&](const Digest& digest) { return agent.holdings().has(digest); };
    for (const std::vector<Digest>& version : versions) {
      if (std::ranges::all_of(version, has)) domains.insert(agent.host().domain);
    }
  }
  return domains.size();
}

bool CopyCheck::is_on_disks(Superstep oldest, const std::vector<const Host*>& hosts, Copies copies,
                            bool corrupt) const {
  const Shape& shape = world_.settings.shape;
  // A pod may start from its origin or from a line, but all its seats start from the same.
  using Holders = std::map<Seat, std::set<const Host*>>;
  using Name = std::tuple<std::size_t, std::uint64_t, Superstep>;  // the seats and the run first
  std::map<Name, std::map<std::uint64_t, Holders>> saves;
  for (const Host* host : hosts) {
    for (const auto& [name, image, is_corrupt] : host->disk.files) {
      if (name.job != job_ || (is_corrupt && !corrupt)) continue;
      const Pod pod = Seating(shape, name.seat_count).pod_of(name.seat);
      const bool is_origin = name.save == origins_[index(pod)];
      const Superstep superstep = is_origin ? origin_superstep_ : name.save.point.superstep;
      if ((!is_origin && !is_line(name.save)) || superstep < oldest) continue;
      saves[{name.seat_count, name.run, superstep}][ordinal(name.save)][name.seat].insert(host);
    }
  }
  return std::ranges::any_of(saves, [&](const auto& save) {
    const Seating seating(shape, std::get<0>(save.first));
    std::set<Pod> whole;
    for (const auto& [order, seats] : save.second) {
      std::map<Pod, std::size_t> found;
      for (const auto& [seat, disks] : seats) {
        std::set<std::string_view> domains;
        for (const Host* disk : disks) domains.insert(disk->domain);
        if (domains.size() < copies.domains || disks.size() < copies.disks) continue;
        const Pod pod = seating.pod_of(seat);
        if (++found[pod] == seating.seats(pod).count) whole.insert(pod);
      }
    }
    return whole.size() == seating.pods().count;
  });
}

}  // namespace polder::sim
