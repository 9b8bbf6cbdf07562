#include "protocol/leaders/pod_leader.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/membership/departure.hpp"

namespace polder {

namespace {

constexpr Duration kLongestWaitForOtherDisks = 3s;

// A program need not have any supersteps of its pods.
std::string describe(const Position& position) {
  const Superstep own = position.levels.back().superstep;
  const Superstep of_job = position[kJobLevel].superstep;
  return own == Superstep{} && of_job > own ? fmt::format("superstep {} of the job", index(of_job))
                                            : fmt::format("its superstep {}", index(own));
}

}  // namespace

PodLeader::PodLeader(Context& context, PodSummaries& pod_summaries, Pod pod)
    : context_(context),
      pod_summaries_(pod_summaries),
      pod_(pod),
      view_(context.roster->view(pod)),
      machines_(machines_of(view_)),
      orders_{.view = view_.number},
      limits_(context.settings.shape.depth()),
      order_sender_(context, pod_summaries, pod, view_) {}

void PodLeader::receive(MachineId from, Report report) {
  if (report.standing.view != view_.number) return;
  if (unconfirmed_) std::erase_if(*unconfirmed_, [&](const Member& m) { return m.id == from; });
  stragglers_.note(from, report.figures);
  member_reports_.receive(from, std::move(report));
}

void PodLeader::think(bool sees_a_fault) {
  // Nobody watches a former member, so its copies count only while it speaks.
  for (const Member& former : former_members(view_)) {
    if (!context_.post.heard_within(former.id, context_.settings.dead_after))
      member_reports_.forget(former.id);
  }
  arbiter_.take_stock();
  if (!member_reports_.is_complete()) {
    Summary summary = pod_summaries_.own();
    summary.standing = {.base = orders_.base, .condition = {.files_whole = false}};
    return pod_summaries_.publish(std::move(summary));
  }
  if (alone_.held(context_.now, is_stranded(context_, view_)) > context_.patience() &&
      !context_.is_excused()) {
    halt("is down to one machine, and no spare came");
  }
  if (!orders_.start) choose_start();
  if (!orders_.start) return;

  std::optional<Spread> spread;
  for (const Member& machine : machines_) {
    const Report& report = member_reports_.of(machine);
    const Position& start = orders_.start->position;
    const auto own = report.standing.running ? report.spread : Spread{start, start};
    if (own && spread) spread->include(*own);
    if (!spread) spread = own;
  }
  spread_ = *spread;
  // Workers that are still starting have made nothing to save, however long they take.
  scheduler_.observe(member_reports_.do_all_wait() || spread_.slowest == orders_.start->position);
  if (!restart_ && spread_.slowest.ordinal() > orders_.start->position.ordinal())
    restart_ = context_.now - began_;

  if (context_.settings.protect) {
    measure_save_cost();
    count_saves();
    shelve_line();
    if (is_running()) scheduler_.think(member_reports_.burden());
  }
  follow_recovery(sees_a_fault);
  if (restart_) stragglers_.think(*restart_ + scheduler_.timer().cost());
  summarize();
  set_log_limits();
  check_logs_remain();
}

void PodLeader::halt(const std::string& why) {
  context_.conclude(Outcome::kHalted, fmt::format("pod {} {}", index(pod_), why));
}

void PodLeader::choose_start() {
  if (!arbiter_.choose_start()) return;
  if (!orders_.start) return halt("lost both copies of a save");

  for (const auto& [id, report] : member_reports_.reports()) {
    for (std::size_t level = 0; level < limits_.size(); ++level) {
      limits_[level].horizon = std::max(limits_[level].horizon, report.logged.at(level));
    }
  }
  const auto any_says = [&](bool Report::Standing::*word) {
    return !member_reports_.all([&](const Report& report) { return !(report.standing.*word); });
  };
  orders_.has_survivors =
      any_says(&Report::Standing::is_suspended) && !any_says(&Report::Standing::has_changed_files);
  measured_ = orders_.stock.empty() ? ordinal(orders_.base) : ordinal(orders_.stock.back().save);
  if (view_.number == ViewNumber{}) return catch_up_with_other_origins();
  if (!is_running()) return;
  const Superstep superstep = orders_.start->position.levels.back().superstep;
  context_.emit(effect::Note{
      view_.fault.empty() ? "restart" : "rollback",
      fmt::format("pod {} goes on from {}", index(pod_), describe(orders_.start->position)),
      pod_,
      {{"view", index(view_.number)},
       {"superstep", index(superstep)},
       {"job_superstep", index(job_superstep(*orders_.start))}}});
}

// Or it would wait in each round for batches that were sent in the last run.
void PodLeader::catch_up_with_other_origins() {
  for (const Level level : Range<Level>{kJobLevel, limits_.size() - 1}) {
    for (const Summary& pod : pod_summaries_.group(level)) {
      const Round sent = context_.directory.origin(pod.pod).position[level].sent;
      if (sent <= orders_.start->position[level].passed) continue;
      limits_[index(level)].horizon = std::max(limits_[index(level)].horizon, sent);
    }
  }
}

void PodLeader::measure_save_cost() {
  if (!orders_.stock.empty() && ordinal(orders_.stock.back().save) > measured_) {
    measured_ = ordinal(orders_.stock.back().save);
    const SavePoint point = orders_.stock.back().save.point;
    if (point.level != kDetached) scheduler_.timer().note_taken(point);
  }
  const std::optional<SavePoint> copying = scheduler_.timer().copying();
  const Stock* stock = copying ? orders_.find(*copying) : nullptr;
  if (stock != nullptr && arbiter_.has_its_copies(*stock))
    scheduler_.timer().note_copied(member_reports_.burden());
}

void PodLeader::count_saves() {
  const Position& saved = orders_.base.position;
  const std::uint64_t before = saved.ordinal();
  arbiter_.count_saves();
  if (saved.ordinal() == before) return;
  const Superstep superstep = saved.levels.back().superstep;
  context_.emit(effect::Note{"save",
                             fmt::format("pod {} saved {}", index(pod_), describe(saved)),
                             pod_,
                             {{"superstep", index(superstep)},
                              {"job_superstep", index(saved[kJobLevel].superstep)},
                              {"stall_us", member_reports_.burden().stall / 1us},
                              {"bytes", member_reports_.burden().save_bytes},
                              {"copy_us", scheduler_.timer().last_copy() / 1us},
                              {"cost_us", scheduler_.timer().cost() / 1us}}});
}

// Only a pod that lost more than one machine can find itself behind what the others have dropped.
void PodLeader::check_logs_remain() {
  if (arbiter_.must_jump_ahead()) return;
  const Position& slowest = spread_.slowest;
  bool lost = slowest[kJobLevel].superstep < context_.decisions.committed;
  for (const Level level : context_.settings.shape.levels()) {
    lost = lost || pod_summaries_.dropped(level) > slowest[level].passed;
  }
  // A leader that has been replaced without its knowledge sees the same, but hears no more reports.
  if (!lost) return unconfirmed_.reset();
  if (!unconfirmed_) unconfirmed_ = machines_;
  if (unconfirmed_->empty()) halt("lost more than it can rebuild");
}

Position PodLeader::reach() const {
  const Save* pending = scheduler_.pending_save();
  return pending != nullptr ? pending->position : spread_.slowest;
}

// Until the voters have followed this view, one that is gone may count among them, and with the
// next they might be most. Every member must know, as it may be the next root.
bool PodLeader::may_lose_a_voter() const {
  const Plan& plan = *context_.plan;
  const bool is_new = view_.number == ViewNumber{} && plan.voters.edition.front() == plan.run;
  return is_new || context_.settings.without_majority ||
         member_reports_.all([&](const Report& report) {
           const std::map<Pod, ViewNumber>& followed = report.decisions.followed;
           return followed.contains(pod_) ? followed.at(pod_) >= view_.number : !followed.empty();
         });
}

// Whether a crash of any one machine would now cost a rollback at most, and leave the job save two
// copies. Status and events only repeat this.
bool PodLeader::is_protected(const Condition& condition) const {
  const Summary& next = *pod_summaries_.find(context_.roster->next(pod_));
  const bool has_third_copies =
      context_.decisions.job_save == Superstep{} || next.pod == pod_ ||
      (next.standing.condition.files_whole && !pod_summaries_.is_outdated(next));
  const auto lacks_the_store = [&](const Summary& pod) {
    return pod.pod != pod_ && pod.standing.condition.store >= StoreHealth::kDown;
  };
  const std::vector<Member> keepers = context_.roster->keepers();
  if (keepers.size() == 2 && includes(machines_, keepers.front().id)) return false;
  return orders_.copies_whole && orders_.all_running && condition.files_whole && has_third_copies &&
         condition.store == StoreHealth::kSound && may_lose_a_voter() &&
         std::ranges::none_of(pod_summaries_.summaries(), lacks_the_store);
}

// Or one slow disk would hold up the saves of every pod. A crash then costs that job save.
void PodLeader::shelve_line() {
  const JobDecisions& decisions = context_.decisions;
  const bool is_storing = decisions.storing > decisions.job_save && is_running();
  const bool waits = is_storing && member_reports_.condition().stored == decisions.storing;
  const bool is_overdue = stored_alone_.held(context_.now, waits) > kLongestWaitForOtherDisks;
  // A member's write holds on to its copy for as long as it takes.
  const std::optional<Straggler>& awaited = stragglers_.awaited();
  if (is_storing && decisions.storing <= decisions.saved && awaited &&
      awaited->holdup.cause == Cause::kDisk)
    on_a_slow_disk_ = decisions.storing;
  const bool is_shelved = is_overdue || (is_storing && on_a_slow_disk_ == decisions.storing);
  orders_.shelved = is_shelved ? decisions.storing : Superstep{};
}

std::set<Superstep> PodLeader::missed_lines() const {
  const JobDecisions& decisions = context_.decisions;
  std::set<Superstep> missed;
  for (const Superstep line :
       {decisions.next_line.superstep, decisions.storing, context_.last_fixed_line(orders_.base)}) {
    const bool needed = line > decisions.committed || context_.is_for_disks({kJobLevel, line});
    const bool has_it = orders_.find({kJobLevel, line}) || line == orders_.shelved;
    if (needed && spread_.slowest[kJobLevel].superstep >= line && !has_it) missed.insert(line);
  }
  return missed;
}

void PodLeader::follow_recovery(bool sees_a_fault) {
  const auto all_say = [&](bool Report::Standing::*word) {
    return member_reports_.all([&](const Report& report) { return report.standing.*word; });
  };
  orders_.all_running = all_say(&Report::Standing::running);
  const auto erring = member_reports_.members_that_say(&Report::Standing::has_an_error);
  orders_.shares_an_error = count_domains(erring) >= kDomains || erring.size() == machines_.size();
  // A stranded pod lets its former members go all the same, as they come back as spares.
  orders_.dismissed = context_.settings.protect && all_say(&Report::Standing::has_handed_on) &&
                      arbiter_.is_repaired();
  orders_.copies_whole = orders_.dismissed && is_running();
  orders_.released = needs_no_former_member(context_.decisions, orders_, member_reports_) &&
                     do_neighbours_have_their_files(context_, pod_summaries_, pod_);
  orders_.is_protected = !sees_a_fault && is_protected(member_reports_.condition());
}

void PodLeader::summarize() {
  // On one domain it can hold no part of a new job save, but the voters must go on following.
  Condition condition = member_reports_.condition();
  if (!is_running()) condition = {.voters = condition.voters, .files_whole = false};
  Summary summary{.pod = pod_,
                  .standing = {.base = orders_.base,
                               .lines = arbiter_.votes(),
                               .missed = missed_lines(),
                               .condition = condition,
                               .is_protected = orders_.is_protected,
                               .recovering = !orders_.all_running,
                               .wants_line = scheduler_.wants_line(),
                               .saves_alone = orders_.save_at.has_value(),
                               .shelved = orders_.shelved},
                  .spread = spread_,
                  .reach = reach(),
                  .save_cost = scheduler_.timer().cost(),
                  .straggler = stragglers_.awaited()};
  for (std::size_t level = 0; level < limits_.size(); ++level) {
    Round& floor = summary.floors.emplace_back(limits_[level].floor);
    for (const Member& machine : machines_)
      floor = std::max(floor, member_reports_.of(machine).floors.at(level));
  }
  const auto has_trimmed = [&](const Report& report) {
    return report.floors.front() >= summary.floors.front();
  };
  if (context_.settings.protect && !condition.full && !member_reports_.all(has_trimmed))
    summary.standing.condition.pressed.reset();  // which is then old news
  if (summary.standing.is_protected && !std::exchange(noted_protected_, true)) {
    context_.emit(
        effect::Note{"protected", fmt::format("pod {} has all its copies", index(pod_)), pod_});
  }
  pod_summaries_.publish(std::move(summary));
}

void PodLeader::set_log_limits() {
  orders_.any_log_full = pod_summaries_.is_any_log_full();
  for (const Level level : context_.settings.shape.levels()) {
    limits_[index(level)].floor =
        std::max(pod_summaries_.own().floors[index(level)], pod_summaries_.floor(level));
    limits_[index(level)].permit = pod_summaries_.permit(level);
  }
}

void PodLeader::send_orders() { order_sender_.send(orders_, limits_, member_reports_.reports()); }

}  // namespace polder
