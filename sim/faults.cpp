#include "faults.hpp"

#include <fmt/core.h>

#include "protocol/membership/casualties.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {

using enum FaultKind;

void Faults::on_run() {
  ++run_;
  lost_one_at_start_ = all_return_ = false;
  swapped_out_.clear();
  ailments_.clear();
  cure();
}

void Faults::on_effect(Agent& agent, Effect& effect) {
  const auto* exit = std::get_if<effect::Exit>(&effect);
  if (exit && (!exit->ending || exit->ending->outcome == Outcome::kUnknown))
    respawn(agent.host(), !exit->ending && leaves_a_stranded_pod(agent));
  const auto* note = std::get_if<effect::Note>(&effect);
  if (note && scenario_.within_promise && note->text.starts_with("most of the job's voters"))
    return_swapped_out();
}

// The pod lets it go early in order to have it back, and a real one returns unless it is drained.
bool Faults::leaves_a_stranded_pod(const Agent& agent) const {
  const std::optional<Pod> pod = ledger_.pod_of(agent);
  return scenario_.within_promise && !drained_.contains(&agent) && pod &&
         has_one_domain(ledger_.view(*pod));
}

// A real one always returns as a spare, with its vote. Here it may stay away until that is missed.
void Faults::return_swapped_out() {
  for (Agent* agent : std::exchange(swapped_out_, {})) {
    if (!crashed_.contains(agent)) boot_spare(agent->host(), {});
  }
}

// Few planned faults would meet the moment at which a swap has left copies outside the pod.
void Faults::on_commit(const StoreEntry& entry) {
  if (!keys::is_view(entry.key)) return;
  const Pod pod = keys::pod_in(entry.key);
  if (ledger_.view(pod).fault.find(" is sick") != std::string::npos)
    swapped_out_.push_back(&world_.agent(ledger_.view(pod).leaving->id));
  if (ledger_.view(pod).swap.reason.empty()) return;
  // A swap that was already proposed can overtake drains that counted on the slow machine, and seat
  // a drained spare. The slow one is then kept out, so only a new host keeps the job from stopping.
  if (scenario_.within_promise && domains_after_drains(ledger_.view(pod).seats) < 2) add_spare();
  Agents agents = ledger_.members(pod);
  if (!ledger_.view(pod).swap.is_of_the_lead)
    agents.push_back(swapped_out_.emplace_back(&world_.agent(ledger_.view(pod).leaving->id)));
  if (world_.random.percent(50)) return;
  Agent* victim = world_.random.pick(agents);
  victim->after(world_.random.skewed(500ms, 4), [=, this] { inflict(kCrash, *victim); });
}

bool Faults::inflict(FaultKind kind, Agent& victim) {
  if (!attempt(kind, victim)) return false;
  if (kind > kHungDisk && kind != kSickMachine) cure();
  on_fault(kind, victim);
  return true;
}

bool Faults::attempt(FaultKind kind, Agent& victim) {
  if (kind == kKillWorker) {
    std::vector<Rank> ranks = victim.ranks();
    if (ranks.empty()) return false;
    const Rank rank = world_.random.pick(ranks);
    ledger_.hurt(world_.settings.shape.pod_of(rank));
    victim.kill_worker(rank);
    return true;
  }
  if (kind == kSlowDown) {
    slow_down(victim);
    return true;
  }
  if (kind == kStorageStall) return stall_storage();
  if (kind == kHungDisk) {
    Time& until = victim.host().disk.hung_until;
    until = std::max(until, world_.clock.now() + world_.random.between(4s, 20s));
    return true;
  }
  if (kind <= kBriefCut || kind == kCutPod) return inflict_mild(kind, victim);
  if (kind <= kDrain) return inflict_on_machines(kind, victim);
  if (kind == kDrainSeveral) return drain_several(victim);
  if (kind == kSlowLinks) return slow_links(victim);
  if (kind == kSickMachine) return sicken(victim);
  if (kind == kPartialCut) return cut_partly(victim);
  if (kind == kOverload) return overload();
  inflict_severe(kind, victim);
  return true;
}

bool Faults::inflict_mild(FaultKind kind, Agent& victim) {
  if (world_.clock.now() < calm_from_ || (kind == kCutPod && !ledger_.pod_of(victim))) return false;
  const bool is_brief = kind == kPause || kind == kBriefCut;
  const Duration length = is_brief ? 200ms : world_.random.up_to(world_.settings.cut_off / 3);
  calm_from_ = world_.clock.now() + 3 * length;
  if (kind == kPause) victim.pause(length);
  if (kind == kStoreOutage) world_.store().suspend(length);
  if (kind == kBriefCut) cut(some_of(world_.living()), length);
  if (kind == kCutPod) cut(pod_of(victim), length);
  return true;
}

// Only its figures change: the protocol sees nothing else of a machine's speed.
void Faults::slow_down(Agent& victim) {
  for (Agent* agent : world_.random.percent(50) ? Agents{&victim} : one_in_every_pod(victim)) {
    agent->host().slowness *= 4;
    agent->post(input::Gauged{agent->host().figures()});
  }
}

bool Faults::inflict_on_machines(FaultKind kind, Agent& victim) {
  const Agents victims = kind == kCrashInEveryPod ? one_in_every_pod(victim)
                         : kind == kCrash         ? domain_of(victim)
                                                  : Agents{&victim};
  if (scenario_.within_promise && !may_lose(victims, kind)) return false;
  lost_one_at_start_ = !ledger_.plan();
  const Duration length = world_.random.between(300ms, world_.settings.cut_off / 2);
  if (kind == kFreeze) {
    ail(victim, length);
    victim.pause(length);
  } else if (kind == kCutMachine) {
    ail(victim, length);
    cut(victims, length);
  } else if (kind == kDrain) {
    drain(victim);
  } else {
    crash(victims);
  }
  return true;
}

// Within the promise every pod keeps two domains, so that none depends on a spare. A machine that
// has not heard of its seat yet leaves like one that crashes.
bool Faults::drain_several(Agent& victim) {
  if (scenario_.within_promise && !is_all_well()) return false;
  Agents victims = world_.random.percent(50) ? pod_of(victim) : world_.living();
  if (world_.random.percent(70)) victims = some_of(victims);
  for (Agent* agent : victims) {
    const std::optional<Pod> pod = ledger_.pod_of(*agent);
    std::set<std::string_view> domains;
    for (const Agent* mate : pod_of(*agent)) {
      if (mate != agent && !mate->ailing) domains.insert(mate->host().domain);
    }
    const bool is_safe =
        agent->is_alive() && agent->status().pod == pod && (!pod || domains.size() >= 2);
    if (is_safe || !scenario_.within_promise) drain(*agent);
  }
  return true;
}

bool Faults::slow_links(Agent& victim) {
  if (world_.clock.now() < calm_from_) return false;
  calm_from_ = world_.clock.now() + 2 * world_.settings.cut_off;
  for (Agent* other : some_of(world_.living())) {
    if (other != &victim) world_.network.congest(victim.host(), other->host(), calm_from_);
  }
  return true;
}

bool Faults::stall_storage() {
  if (!world_.settings.protect || !is_all_well() || world_.clock.now() < calm_from_) return false;
  calm_from_ = storage_stalls_until_ = world_.clock.now() + 34s;
  for (Host& host : world_.hosts) host.disk.hung_until = calm_from_ + world_.random.up_to(2s);
  return true;
}

// It lasts for longer than any wait is borne, so the job halts unless one end gives way. Only the
// host whose links are all bad is struck, so no other pod may pay for it.
bool Faults::cut_partly(Agent& victim) {
  Random& random = world_.random;
  if (!world_.settings.protect || !is_all_well() || world_.clock.now() < calm_from_) return false;
  const bool is_of_the_host = random.percent(35);
  Agents others = random.percent(60) ? pod_of(victim) : world_.living();
  Agent& other = is_of_the_host ? victim : *random.pick(others);
  for (const Agent* end : {&victim, &other}) {
    const std::optional<Pod> pod = ledger_.pod_of(*end);
    if (!pod || count_domains(ledger_.view(*pod).seats) < kDomains) return false;
  }
  const Duration length = 4 * world_.settings.cut_off;
  calm_from_ = world_.clock.now() + length;
  ail(victim, length);
  ail(other, length);
  const std::uint64_t most_bytes = is_of_the_host ? 1400 : random.one_of({0, 0, 200, 400, 1400});
  const bool is_mutual = random.percent(60);
  for (const Host& host : world_.hosts) {
    if (&host == &victim.host() || !(is_of_the_host || &host == &other.host())) continue;
    world_.network.add(BrokenLink{host.number, victim.host().number, most_bytes, calm_from_});
    if (is_mutual)
      world_.network.add(BrokenLink{victim.host().number, host.number, most_bytes, calm_from_});
  }
  return true;
}

// A pod that cannot do without the machine would rightly take its symptoms for the job's. And a
// hang shows only against a peer.
bool Faults::sicken(Agent& victim) {
  const Settings& settings = world_.settings;
  const std::optional<Pod> pod = ledger_.pod_of(victim);
  if (!settings.protect || !pod || !is_all_well() || world_.clock.now() < calm_from_ ||
      count_domains(ledger_.view(*pod).seats) < kDomains)
    return false;
  using enum Ailment;
  const bool has_peers = Seating(settings.shape, settings.machines).seats(*pod).count >= kDomains;
  const Ailment ailment =
      world_.random.one_of({kNone, kDies, kIsKilled, has_peers ? kHangs : kDies});
  if (!ailments_.insert(ailment).second && may_pass_for_the_jobs(victim, *pod, ailment))
    return true;
  cure();
  sick_ = &victim.host();
  victim.strike();
  // To the pod, these three are one symptom.
  constexpr std::array kEnds{kDies, kBadMount, kLowMemory};
  sick_->ailment = ailment == kDies ? kEnds.at(index(victim.member().id) % kEnds.size()) : ailment;
  sick_->disk.full = sick_->ailment == kNone;
  return true;
}

// Two machines of a pod with one symptom at one place speak against the program.
bool Faults::may_pass_for_the_jobs(const Agent& victim, Pod pod, Ailment ailment) {
  if (sick_ != nullptr && sick_->agent != nullptr && ledger_.pod_of(*sick_->agent) == pod)
    return true;
  const Status status = victim.status();
  const bool is_of_disk = ailment == Ailment::kNone;
  const std::uint64_t passed =
      is_of_disk ? index(status.job_save) : place_of(status.pods.at(index(pod)).saved);
  return std::ranges::any_of(ledger_.view(pod).casualties, [&](const Casualty& one) {
    return (one.symptom == Symptom::kBadDisk) == is_of_disk && one.place >= passed;
  });
}

void Faults::cure() {
  if (Host* host = std::exchange(sick_, nullptr)) {
    host->ailment = Ailment::kNone;
    host->disk.full = false;
  }
}

// Nothing is lost, so whoever is wrongly evicted, the job must not halt.
bool Faults::overload() {
  if (world_.clock.now() < calm_from_ || (scenario_.within_promise && !is_all_well())) return false;
  const Duration length = world_.settings.cut_off / 3;
  calm_from_ = world_.clock.now() + 3 * length;
  all_return_ = true;
  for (Agent* agent : some_of(world_.living())) {
    ail(*agent, length);
    const Duration stall = world_.random.up_to(length);
    agent->after(world_.random.up_to(length - stall), [=] { agent->pause(stall); });
  }
  return true;
}

bool Faults::is_all_well() {
  if (!ledger_.plan() || !world_.store().is_whole()) return false;
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    if (!ledger_.is_whole(pod)) return false;
  }
  return true;
}

void Faults::inflict_severe(FaultKind kind, Agent& victim) {
  Random& random = world_.random;
  if (kind == kStop) {
    if (!victim.status().started) victim.strike();  // it knows of no job yet, and goes alone
    victim.post(input::StopAsked{});
  }
  if (kind == kFullDisk || kind == kDeadDisk) {
    victim.strike();
    Disk& disk = victim.host().disk;
    (kind == kFullDisk ? disk.full : disk.is_dead) = true;
  }
  if (kind == kCorruptDisk) {
    for (Disk::File& file : victim.host().disk.files) file.corrupt |= random.percent(70);
  }
  if (kind == kCrashPod) crash(pod_of(victim));
  if (kind == kCrashNeighbours) crash(some_of(pod_of(victim)));
  if (kind == kPowerCut) {
    ++run_;  // calls off the spares that were on their way
    for (Agent* agent : world_.living()) {
      agent->strike();
      agent->die();
    }
  }
  if (kind == kBrokenLink) break_link(victim);
  if (kind == kLongCut) {
    for (Agent* agent : world_.living()) agent->strike();
    const Duration length = world_.settings.cut_off * random.one_of({1, 2, 100});
    cut(random.percent(50) ? pod_of(victim) : some_of(world_.living()), length);
  }
}

Faults::Agents Faults::domain_of(const Agent& victim) {
  Agents agents = world_.living();
  std::erase_if(agents, [&](Agent* agent) { return agent->host().domain != victim.host().domain; });
  return agents;
}

Faults::Agents Faults::pod_of(Agent& victim) {
  const std::optional<Pod> pod = ledger_.pod_of(victim);
  return pod ? ledger_.members(*pod) : Agents{&victim};
}

Faults::Agents Faults::one_in_every_pod(Agent& victim) {
  const std::optional<Pod> own = ledger_.pod_of(victim);
  Agents victims{&victim};
  if (!own) return victims;
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, *own)) {
    if (pod == own || (scenario_.within_promise && !ledger_.is_whole(pod, may_strand() ? 2 : 3)))
      continue;
    Agents members = ledger_.members(pod);
    victims.push_back(world_.random.pick(members));
  }
  return victims;
}

Faults::Agents Faults::some_of(Agents agents) {
  std::erase_if(agents, [&](Agent*) { return world_.random.percent(45); });
  return agents;
}

// A keeper must also wait for the last lost keeper to be replaced.
bool Faults::may_lose(const Agents& victims, FaultKind kind) {
  const bool is_crash = kind == kCrash || kind == kCrashInEveryPod;
  const std::size_t domains = is_crash && may_strand() ? 2 : 3;
  const Store& store = world_.store();
  return std::ranges::all_of(victims, [&](const Agent* victim) {
    if (!store.is_whole() && store.is_kept_by(*victim)) return false;
    if (is_crash && is_second_crash(*victim)) return false;
    const std::optional<Pod> pod = ledger_.pod_of(*victim);
    return pod ? ledger_.is_whole(*pod, domains) : ledger_.plan() || !lost_one_at_start_;
  });
}

// An evicted machine still counts for its pod, until that is protected again.
bool Faults::is_second_crash(const Agent& victim) {
  if (!ledger_.plan()) return false;
  const auto has_crashed = [&](const Member& other) {
    return other.domain != victim.member().domain && crashed_.contains(&world_.agent(other.id));
  };
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    const auto& evicted = ledger_.view(pod).evicted;
    if (includes(evicted, victim.member().id) && !ledger_.is_whole(pod, 2) &&
        std::ranges::any_of(evicted, has_crashed))
      return true;
  }
  return false;
}

// A crash may leave a pod on one machine if every lost host can come back as a spare that suits it,
// and if some pod still has the machines to keep the store alone.
bool Faults::may_strand() {
  std::set<std::string_view> domains;
  for (const Host& host : world_.hosts) domains.insert(host.domain);
  if (domains.size() < world_.hosts.size() || !world_.store().is_whole() ||
      world_.network.is_cut() || !std::ranges::all_of(world_.living(), &Agent::is_sound) ||
      !ledger_.plan())
    return false;
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    if (ledger_.is_whole(pod)) return true;
  }
  return false;
}

void Faults::drain(Agent& victim) {
  victim.strike();
  victim.post(input::DrainAsked{});
  drained_.insert(&victim);
  if (scenario_.within_promise && was_a_last_resort(victim)) add_spare();
}

void Faults::add_spare() {
  boot_spare(world_.add_host(fmt::format("d{}", world_.hosts.size())), world_.random.up_to(2s));
}

std::size_t Faults::domains_after_drains(std::vector<Member> members) const {
  std::erase_if(members, [&](const Member& m) { return drained_.contains(&world_.agent(m.id)); });
  return count_domains(members);
}

// Whether the pod that evicted it has no other way back to a second domain. A drained machine is no
// spare, and stays until its copies are replaced, so only a new host keeps the job from halting.
bool Faults::was_a_last_resort(const Agent& drained) {
  if (!ledger_.plan()) return false;
  for (const Pod pod : world_.settings.shape.pods(kJobLevel, Pod{})) {
    const PodView& view = ledger_.view(pod);
    if (!includes(view.evicted, drained.member().id)) continue;
    std::vector<Member> left = former_members(view);
    left.insert(left.end(), view.seats.begin(), view.seats.end());
    return domains_after_drains(std::move(left)) < 2;
  }
  return false;
}

void Faults::crash(const Agents& victims) {
  const bool strands = scenario_.within_promise && std::ranges::any_of(victims, [&](Agent* victim) {
                         const std::optional<Pod> pod = ledger_.pod_of(*victim);
                         return pod && !ledger_.is_whole(*pod);
                       });
  const bool refuses = world_.random.percent(40);
  for (Agent* victim : victims) {
    if (!victim->is_alive()) continue;
    crashed_.insert(victim);
    world_.crash(victim->host(), refuses);
    respawn(victim->host());
  }
  if (strands) rescue();
}

// If it has not been evicted soon after, it never will be.
void Faults::ail(Agent& victim, Duration length) {
  victim.strike();
  victim.after(length + 2s, [&victim] { victim.ailing = false; });
}

void Faults::cut(const Agents& side, Duration length) {
  Random& random = world_.random;
  Cut cut{.buffers = length < world_.settings.cut_off && random.percent(50),
          .heals = world_.clock.now() + length};
  for (const Agent* agent : side) cut.hosts.insert(agent->host().number);
  if (random.percent(40)) (random.percent(50) ? cut.stops_inbound : cut.stops_outbound) = false;
  world_.network.add(std::move(cut));
}

void Faults::break_link(Agent& victim) {
  Random& random = world_.random;
  for (Agent* agent : world_.living()) agent->strike();
  Agents others = random.percent(60) ? pod_of(victim) : world_.living();
  const std::size_t one = victim.host().number;
  const std::size_t other = random.pick(others)->host().number;
  const std::uint64_t most_bytes = random.one_of({0, 0, 200, 400, 1400});
  world_.network.add(BrokenLink{one, other, most_bytes});
  if (random.percent(60)) world_.network.add(BrokenLink{other, one, most_bytes});
}

// A job cannot start without its full number of machines, so one lost before the plan comes back.
void Faults::respawn(Host& host, bool is_awaited) {
  const bool returns =
      !ledger_.plan() || all_return_ || world_.random.percent(scenario_.respawn_percent);
  if (returns || is_awaited) boot_spare(host, world_.random.skewed(3s, 4));
}

// Every lost host comes back, since any pod may take the spare that was meant for another.
void Faults::rescue() {
  all_return_ = true;
  for (Host& host : world_.hosts) {
    if (!host.agent) boot_spare(host, world_.random.up_to(2s));
  }
}

void Faults::boot_spare(Host& host, Duration delay) {
  world_.clock.after(delay, [this, &host, run = run_] {
    if (run != run_ || host.agent || ledger_.is_over() || world_.living().empty()) return;
    host.disk.hung_until = std::max(host.disk.hung_until, storage_stalls_until_);
    world_.boot(host, false, true);
  });
}

}  // namespace polder::sim
