#include "protocol/pod_member.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "protocol/leaders/pod_tree.hpp"
#include "protocol/lifecycle/first_mark.hpp"

namespace polder {
namespace {

constexpr Duration kGapBetweenVotersMarks = 250ms;
constexpr Duration kLongestWaitForLastLines = 10s;
// Each new size is news to every machine.
constexpr std::uint64_t kSaveSizeStepBytes = std::uint64_t{16} << 20;

std::string names_of(const std::vector<Member>& members) {
  std::vector<std::string> names;
  std::ranges::transform(members, std::back_inserter(names), &Member::name);
  return fmt::format("{}", fmt::join(names, ", "));
}

// Each root does, until one has printed: the first may have died before it heard of the plan.
void tell_of_void_lines(Context& context) {
  const Plan& plan = *context.plan;
  if (!plan.prints_again || context.decisions.printed > plan.printed) return;
  context.emit(
      effect::Note{"void", fmt::format("this run may differ from the last. Its lines replace "
                                       "any that were printed after superstep {}",
                                       index(plan.superstep))});
}

}  // namespace

PodMember::PodMember(Context& context, DiskRecorder& disk_recorder, Copier& copier,
                     const LinkJudge& link_judge, Pod pod, const std::vector<SaveFile>& files)
    : context_(context),
      disk_recorder_(disk_recorder),
      pod_(pod),
      copier_(copier),
      link_judge_(link_judge),
      image_store_(context, copier_, pod, files) {
  orders_.standing.base = context.directory.origin(pod);
  orders_.limits.resize(context.settings.shape.depth());
  enter_view();
}

void PodMember::note_new_view(Pod pod) {
  image_store_.note_new_view();
  if (pod == pod_) return enter_view();
  // Or each member would ask the store.
  if (term_->leader && !context_.directory.watches(pod) &&
      surroundings(pod_, context_.settings.shape).contains(pod)) {
    for (const Member& member : machines_of(view())) {
      context_.post.send(member, ViewNews{pod, context_.roster->view(pod)});
    }
  }
}

// A planned view starts where all stand. And a drill kills one worker to see the whole pod replay.
void PodMember::suspend_or_stop_workers() {
  const bool has_lost_a_machine = !view().fault.empty() && !view().evicted.empty();
  const auto is_still_own = [&](const auto& entry) {
    return context_.roster->occupant(entry.first).id == context_.self.id;
  };
  if (!has_lost_a_machine || !context_.decisions.has_stencil ||
      (term_ && term_->needs_all_to_replay))
    return stop_workers();
  if (!std::ranges::all_of(workers_by_seat_, is_still_own) || triage_.has_a_symptom() ||
      is_stranded(context_, view()) || !reads_.is_idle() || causes_.has_waiting_worker())
    return stop_workers();
  for (auto& [seat, seat_workers] : workers_by_seat_) {
    if (seat_workers.is_started() && seat_workers.can_outlast_rollback_to(orders_.standing.base)) {
      seat_workers.suspend(observations_.take_back(seat));
    } else {
      seat_workers.stop();
    }
  }
}

SeatWorkers* PodMember::suspended_workers_of(Rank rank) {
  const auto found = workers_by_seat_.find(context_.seating.seat_of(rank));
  return found != workers_by_seat_.end() && found->second.is_suspended() ? &found->second : nullptr;
}

void PodMember::end_suspension(Seat seat, SeatWorkers& seat_workers) {
  if (!orders_.standing.has_survivors ||
      !seat_workers.can_outlast_rollback_to(*orders_.standing.start) ||
      !observations_.has_kept_log(seat))
    return seat_workers.stop();
  for (input::WorkerSaid& said : seat_workers.go_on()) take(said.rank, std::move(said.message));
  seat_workers.obey(orders_);
  context_.emit(effect::Note{"kept",
                             fmt::format("the workers of seat {} keep their state", index(seat)),
                             pod_,
                             {{"seat", index(seat)}}});
}

void PodMember::enter_view() {
  context_.post.set_postmark({pod_, view().number});
  const bool has_changed_files = std::ranges::any_of(workers_by_seat_, [&](const auto& entry) {
    return entry.second.has_changed_files_since(orders_.standing.base);
  });
  suspend_or_stop_workers();
  for (const Seat seat : context_.seating.seats(pod_)) {
    if (context_.roster->occupant(seat).id == context_.self.id) {
      workers_by_seat_.try_emplace(seat, context_, publication_store_, log_spiller_, seat);
    } else {
      workers_by_seat_.erase(seat);
    }
  }
  orders_.limits.back() = {};  // the pod's own rounds start afresh
  term_.emplace(context_, pod_);
  term_->had_changed_files = has_changed_files;
  for (const auto& [seat, seat_workers] : workers_by_seat_) {
    if (!view().fault.empty()) term_->replay_timers.try_emplace(seat, context_, seat);
  }
  hang_watch_.enter_view();
  triage_.enter_view();
  seat_lease_.enter_view(view());
  publication_store_.note_new_view();
  observations_.enter_view();
  causes_.enter_view();
  disk_recorder_.write(record());

  const bool leads = leader_of(view()).id == context_.self.id;
  if (!leads || pod_ != Pod{0}) {
    job_leader_.reset();
  } else if (!job_leader_) {
    job_leader_.emplace(context_, pod_summaries_);
    tell_of_void_lines(context_);
  }
  if (!leads) return;
  pod_summaries_.take_the_lead();
  term_->leader.emplace(context_, pod_summaries_, pod_);
  term_->rank_mover.emplace(context_, pod_, *term_->leader, term_->view_changer);
  const auto number = static_cast<std::int64_t>(index(view().number));
  if (!view().fault.empty()) context_.emit(effect::Note{"fault", view().fault, pod_});
  if (!view().swap.reason.empty()) context_.emit(effect::Note{"slow", view().swap.reason, pod_});
  context_.emit(effect::Note{"view",
                             fmt::format("pod {} runs on {}", index(pod_), names_of(view().seats)),
                             pod_,
                             {{"view", number}}});
}

void PodMember::receive(Letter letter) {
  const Contact& from = letter.from;
  const auto learn = [&](const JobDecisions& decisions) {
    const JobDecisions before = context_.decisions;
    context_.decisions.merge(decisions);
    context_.stirred = context_.stirred || context_.decisions != before;
  };
  std::visit(
      Overloaded{
          [&](RoundMessage& message) { pass_on(from, std::move(message)); },
          [&](Query& query) {
            for (const Lookup& lookup : query.lookups) {
              const auto owner = workers_by_seat_.find(context_.seating.seat_of(lookup.owner));
              if (owner != workers_by_seat_.end()) owner->second.note_read(lookup);
            }
            read_server_.receive(from, std::move(query));
          },
          [&](Answer& answer) { take(from.id, std::move(answer)); },
          [&](WantImage& want) { image_store_.serve(from, want.item); },
          [&](ReadingImage& word) { image_store_.note_reading(word.item); },
          [&](Offer& offer) {
            if (term_->has_orders && letter.postmark.view == view().number)
              image_store_.expect(offer.item, from.id);
            copy_receiver_.receive(from, std::move(offer));
          },
          [&](Fetch& fetch) {
            image_store_.note_use(fetch.item);
            copier_.serve(from, fetch);
          },
          [&](Pieces& pieces) { copy_receiver_.receive(from, pieces); },
          [&](Mirrored& mirrored) { publication_store_.note_mirrored(mirrored.item, from.id); },
          [&](ObservationMessage& word) { observations_.receive(from, std::move(word)); },
          [&](CauseMessage& word) { causes_.receive(from, std::move(word)); },
          [&](Report& report) {
            learn(report.decisions);
            if (term_->leader && context_.post.is_newest(letter))
              term_->leader->receive(from.id, std::move(report));
          },
          [&](Orders& orders) {
            learn(orders.decisions);
            if (orders.standing.view == view().number && context_.post.is_newest(letter)) {
              obey(std::move(orders));
            }
          },
          [&](Bulletin& bulletin) {
            learn(bulletin.decisions);
            pod_summaries_.learn(std::move(bulletin));
          },
          [&](AlsoSilent& word) {
            term_->failure_detector.confirm(word);
            context_.stirred = true;
          },
          [&](Overdue& tip) {
            term_->failure_detector.look_into(tip);
            context_.stirred = true;
          },
          [](auto&) {}},
      letter.message);
}

void PodMember::pass_on(const Contact& from, RoundMessage message) {
  const auto seat_workers = workers_by_seat_.find(message.to);
  const bool in_pod = message.level == context_.settings.shape.pod_level();
  if (seat_workers == workers_by_seat_.end() || (in_pod && message.view != view().number)) return;
  Exchange& exchange = seat_workers->second.exchange(message.level);
  // A survivor's totals have let this seat pass a round that a mate has yet to replay.
  const bool is_question = std::holds_alternative<WantBatch>(message.body) ||
                           std::holds_alternative<WantCount>(message.body);
  if (in_pod && is_question && orders_.standing.has_survivors &&
      exchange.has_freed_in_replay(message.round))
    return have_survivors_replay();
  exchange.receive(from, std::move(message));
}

void PodMember::obey(Orders orders) {
  pod_summaries_.learn(std::exchange(orders.summaries, {}));
  term_->ordered = context_.now;
  term_->has_heard_its_leader = true;
  seat_lease_.note_orders(orders);
  // Until the leader has heard from all, it knows less than this machine does.
  if (!orders.standing.start) return;
  context_.stirred = context_.stirred || orders.standing != orders_.standing;
  orders_ = std::move(orders);
  context_.shelved = orders_.standing.shelved;
  is_newcomer_ = false;
  if (orders_.standing.shares_an_error) triage_.note_error_is_shared();
  if (!std::exchange(term_->has_orders, true)) {
    std::set<Seat> going_on;
    for (const auto& [seat, seat_workers] : workers_by_seat_) {
      if (seat_workers.is_suspended()) going_on.insert(seat);
    }
    image_store_.drop_torn(orders_.standing, going_on);
  }
  for (auto& [seat, seat_workers] : workers_by_seat_) seat_workers.obey(orders_);
  observations_.trim(orders_.standing.base, orders_.standing.copies_whole);
  for (const Level level : context_.settings.shape.levels()) {
    for (const Seat seat : context_.seating.seats(pod_)) {
      publication_store_.trim(seat, level, orders_.limits.at(index(level)).floor);
    }
  }
}

// A worker may speak between the input that stops it and the effect that kills it. And a
// replay that all must join may reach no save first.
bool PodMember::is_running(Rank rank) const {
  const auto seat_workers = workers_by_seat_.find(context_.seating.seat_of(rank));
  return seat_workers != workers_by_seat_.end() && seat_workers->second.is_started() &&
         !term_->needs_all_to_replay;
}

Round PodMember::passed_in_pod(Rank rank) const {
  const SeatWorkers& workers = workers_by_seat_.at(context_.seating.seat_of(rank));
  return workers.exchange(context_.settings.shape.pod_level()).delivered();
}

// Survivors have passed the rounds that others replay, and their totals let one replaying seat
// outrun another. If all replay, each owner waits for its readers.
void PodMember::take(MachineId from, Answer answer) {
  if (answer.is_gone && reads_.awaits(answer.ticket)) have_survivors_replay();
  reads_.receive(from, std::move(answer));
}

void PodMember::take(Rank rank, FromWorker message) {
  if (failure_) return;  // it may be the agent's, about an input on which this message rests
  if (triage_.has_an_error() && !std::holds_alternative<from_worker::Fail>(message)) return;
  if (std::holds_alternative<from_worker::SawSeats>(message)) {
    take_newer(context_.entries, {{kSeesSeatsEntry, {1}}});
  } else if (std::holds_alternative<from_worker::HasStencil>(message)) {
    context_.decisions.has_stencil = true;
  } else if (SeatWorkers* suspended = suspended_workers_of(rank)) {
    suspended->set_aside({rank, std::move(message)});
  } else if (is_running(rank) && !observations_.takes(rank, message)) {
    pass_on(rank, std::move(message));
  }
}

void PodMember::pass_on(Rank rank, FromWorker message) {
  const Seat seat = context_.seating.seat_of(rank);
  if (!is_running(rank)) return;
  auto* const fail = std::get_if<from_worker::Fail>(&message);
  if (auto* read = std::get_if<from_worker::Read>(&message)) {
    for (const Lookup& lookup : read->lookups) workers_by_seat_.at(seat).note_read(lookup);
    reads_.begin(rank, std::move(*read));
  } else if (auto* reveal = std::get_if<from_worker::Reveal>(&message)) {
    read_server_.receive(rank, std::move(*reveal));
  } else if (const auto* await = std::get_if<from_worker::AwaitCauses>(&message)) {
    causes_.take(rank, *await);
  } else if (fail != nullptr && fail->may_be_local && triage_.can_seats_move()) {
    triage_.note_error(rank, std::move(*fail), "met an error, which is in events.jsonl",
                       workers_by_seat_.at(seat).position_of(rank), orders_.standing.base);
  } else if (fail != nullptr && context_.post.observes()) {
    hold(rank, std::move(*fail));
  } else if (const std::optional<Image> image =
                 workers_by_seat_.at(seat).take(rank, std::move(message))) {
    image_store_.keep(seat, *image);
  }
}

void PodMember::hold(Rank rank, from_worker::Fail failure) {
  if (failure_) return;
  const SeatWorkers& workers = workers_by_seat_.at(context_.seating.seat_of(rank));
  const Round sent = workers.position_of(rank)[kJobLevel].sent;
  const bool is_passed = workers.exchange(kJobLevel).outstanding() != sent;
  failure_ = {std::move(failure), is_passed ? sent : Round{index(sent) - 1}, context_.now};
  context_.stirred = true;
}

// It shows at no exact place, so all shortages since one save count as one.
void PodMember::note_shortage(input::ShortOfMemory shortage) {
  for (const auto& [seat, seat_workers] : workers_by_seat_) {
    const Rank rank = context_.seating.ranks(seat).first;
    if (!is_running(rank)) continue;
    from_worker::Fail error{std::move(shortage.message)};
    if (!triage_.can_seats_move()) return pass_on(rank, std::move(error));
    const Save& base = orders_.standing.base;
    return triage_.note_error(rank, std::move(error), "was short of memory", base.position, base);
  }
}

void PodMember::note_end(const input::WorkerEnded& ended) {
  if (SeatWorkers* suspended = suspended_workers_of(ended.rank)) suspended->stop();
  if (!is_running(ended.rank) || failure_ || triage_.has_an_error()) return;
  const std::optional<Position> position =
      workers_by_seat_.at(context_.seating.seat_of(ended.rank)).note_end(ended);
  if (position && ended.has_lapsed) {
    term_->lapse = fmt::format("the lease of rank {} lapsed", index(ended.rank));
  } else if (position) {
    triage_.note_death(ended, *position, orders_.standing.base);
  }
}

// A replay's write may undo a later one of a survivor, which must then make that again.
void PodMember::note_change(const input::FileChanged& change) {
  context_.decisions.lacks_notes |= change.is_unnoted;
  bool is_in_a_replay = false;
  for (auto& [seat, seat_workers] : workers_by_seat_)
    is_in_a_replay |= seat_workers.note_change(change);
  if (is_in_a_replay) have_survivors_replay();
}

void PodMember::have_survivors_replay() {
  if (!orders_.standing.has_survivors) return;
  if (!term_->has_orders) return stop_workers();
  term_->needs_all_to_replay = context_.stirred = true;
}

void PodMember::note_spilled(const input::Spilled& spilled) {
  const Replacer replace(spilled);
  publication_store_.replace_pieces(replace);
  for (auto& [seat, seat_workers] : workers_by_seat_) seat_workers.log().replace_pieces(replace);
  log_spiller_.note_spilled(spilled.seat);
}

void PodMember::receive(const input::StoreListed& spares) { term_->view_changer.receive(spares); }

// It had proposed something.
void PodMember::note_store_answered() {
  context_.directory.doubt(pod_);
  term_->view_changer.note_answer();
}

bool PodMember::is_empty_handed() const {
  return std::ranges::none_of(workers_by_seat_,
                              [](const auto& entry) { return entry.second.is_started(); }) &&
         image_store_.holdings(orders_.standing.base).empty();
}

bool PodMember::has_given_way() const {
  const bool is_swapped = view().leaving == context_.self && view().swap.is_for_its_link;
  return is_leaving() && (is_swapped || !link_judge_.sickness().empty());
}

bool PodMember::directs() const {
  return job_leader_ && term_->has_orders && context_.now >= context_.dazed_until;
}

// The next view may be long in coming, as while the store elects a leader.
bool PodMember::sees_a_fault() const {
  return triage_.has_a_symptom() || !term_->failure_detector.suspects().empty();
}

bool PodMember::is_protected() const {
  return term_->has_orders && orders_.standing.is_protected && !sees_a_fault() &&
         since_last_orders() <= context_.settings.dead_after + term_->ring.slack(context_.self.id);
}

void PodMember::deliver() {
  read_server_.work();
  while (auto said = observations_.release()) pass_on(said->rank, std::move(said->message));
  if (job_leader_ && job_leader_->is_outvoted()) return;  // and so all pods come to wait
  if (!printer_.is_backed_up()) {
    for (auto& [seat, seat_workers] : workers_by_seat_) seat_workers.deliver(orders_);
  }
  if (directs() && context_.sickness.empty()) print_lines();  // or the next root repeats them
}

// Of the slowest worker of the first seat. No report delays it.
Position PodMember::root_position() const {
  const SeatWorkers& workers = workers_by_seat_.at(Seat{0});
  return workers.is_started() ? workers.spread().slowest : orders_.standing.start->position;
}

void PodMember::print_lines() {
  Exchange& rounds = workers_by_seat_.at(Seat{0}).exchange(kJobLevel);
  // A stop's line goes by the workers, and in a replay the log is ahead of them.
  const auto is_held_by_a_stop = [&] {
    if (!context_.decisions.stopping) return false;
    const Position position = root_position();
    const Progress& own = position[kJobLevel];
    return printer_.handed_over() >= (context_.is_at_the_stop(position) ? own.passed : own.sent);
  };
  while (const Count* total = rounds.total(printer_.handed_over() + 1)) {
    if (is_held_by_a_stop()) return;
    if (!total->tally.lines.empty() && !causes_.allows_lines(printer_.handed_over() + 1)) return;
    context_.decisions.observes = context_.decisions.observes || context_.post.observes();
    printer_.print_next_round(total->tally.lines);
  }
}

void PodMember::note_printed() {
  printer_.note_printed();
  if (term_->leader) term_->leader->announce();
}

bool PodMember::start_workers() {
  bool all = true;
  for (auto& [seat, seat_workers] : workers_by_seat_) {
    if (seat_workers.is_started()) continue;
    std::optional<ObservedByRank> observed = causes_.recall(seat, *orders_.standing.start);
    if (observed && seat_workers.is_suspended()) end_suspension(seat, seat_workers);
    if (seat_workers.is_started()) continue;
    std::optional<Image> image =
        image_store_.fetch(seat, *orders_.standing.start, orders_.standing);
    if (image && observed) {
      seat_workers.start(std::move(*image), orders_, std::move(*observed));
    } else {
      all = false;
    }
  }
  const bool is_stuck = !all && !image_store_.is_fetching() && !observations_.is_arriving();
  if (term_->restoring.held(context_.now, is_stuck) > context_.settings.cut_off) {
    context_.time_out(fmt::format("no machine had the save that pod {} needs", index(pod_)));
  }
  return all;
}

void PodMember::detach(const Save& line) {
  for (const auto& [seat, seat_workers] : workers_by_seat_) {
    if (image_store_.holds(Item::image(seat, detached(line).point))) continue;
    const std::optional<Image> held = image_store_.image(Item::image(seat, line.point));
    if (const auto image = held ? seat_workers.detach(*held) : std::nullopt)
      image_store_.keep(seat, *image);
  }
}

void PodMember::think() {
  // The workers come first: other copies are fetched beside their replay, never before it.
  const bool is_idle = is_stranded(context_, view());
  if (term_->has_orders && (is_idle || start_workers())) {
    image_store_.follow(orders_.standing);
  }
  for (auto& [seat, timer] : term_->replay_timers) {
    if (term_->has_orders) timer.observe(workers_by_seat_.at(seat), orders_);
  }
  if (term_->has_orders && orders_.standing.detach) detach(*orders_.standing.detach);
  for (auto& [seat, seat_workers] : workers_by_seat_) seat_workers.chase();
  reads_.chase();
  if (!has_given_way()) observations_.think();
  causes_.think();
  context_.decisions.observes = context_.decisions.observes || context_.post.observes();
  if (failure_ && (context_.decisions.printed >= failure_->round ||
                   context_.now > failure_->since + kLongestWaitForLastLines)) {
    context_.conclude_failed(failure_->said);
  }
  if ((orders_.standing.all_running || is_idle) && term_->has_orders && !has_given_way())
    publication_store_.keep_mirrored();
  copier_.sweep();
  term_->ring.think();
  seat_lease_.think(view(), term_->ring);
  hang_watch_.think(orders_);
  take_figures();
  report();
  doubt_the_overdue();
  if (term_->leader) lead();
  change_view_if_needed();
  term_->view_changer.follow_up();
  keep_record();
}

bool PodMember::is_at_ease() const {
  const Orders::Standing& pod = orders_.standing;
  const bool is_whole = pod.all_running && (pod.copies_whole || !context_.settings.protect);
  const auto is_busy = [](const auto& entry) {
    const Condition condition = entry.second.condition();
    return condition.pressed || condition.done || entry.second.keeps_others_waiting();
  };
  return term_->has_orders && is_whole && !context_.draining_since && !triage_.has_a_symptom() &&
         reads_.is_idle() && causes_.is_at_ease() && term_->failure_detector.is_at_ease() &&
         term_->ring.is_at_ease() && std::ranges::none_of(workers_by_seat_, is_busy);
}

void PodMember::take_figures() {
  std::uint64_t passed = 0;
  bool waits = false;
  for (const auto& [seat, seat_workers] : workers_by_seat_ | std::views::take(1)) {
    for (const Level level : context_.settings.shape.levels()) {
      passed += index(seat_workers.exchange(level).delivered());
      waits = waits || seat_workers.exchange(level).outstanding();
    }
  }
  term_->link_gauge.think(passed);
  const Duration unchanged = term_->passing.age({passed, waits}, context_.now);
  term_->stuck_for = waits ? unchanged : Duration();
}

// Workers tell of a wait only once it is over.
MachineFigures PodMember::figures() const {
  MachineFigures figures = context_.figures;
  figures.link = term_->link_gauge.strain();
  if (term_->stuck_for > kFiguresSpan / 2) {
    const double share = std::min(1.0, seconds(term_->stuck_for) / seconds(kFiguresSpan));
    figures.waiting = std::max(figures.waiting, static_cast<float>(share));
  }
  return figures;
}

void PodMember::report() {
  Report report;
  Report::Standing& standing = report.standing;
  standing = {.view = view().number,
              .running = term_->has_orders,
              .draining = context_.draining_since.has_value(),
              .condition = image_store_.condition(),
              .images = image_store_.holdings(orders_.standing.base),
              .base = orders_.standing.base,
              .copied = orders_.standing.copied,
              .committed = context_.decisions.committed,
              .is_newcomer = is_newcomer_};
  if (has_given_way()) {
    std::erase_if(standing.images,
                  [&](const Holding& held) { return ordinal(held.save) > ordinal(standing.base); });
  }
  standing.has_changed_files = term_->had_changed_files;
  standing.has_an_error = triage_.has_an_error() && !context_.was_sick;
  standing.has_handed_on = term_->reported.has_handed_on ||
                           (publication_store_.has_handed_on() && observations_.is_whole());
  standing.has_files =
      term_->reported.has_files || (term_->has_orders && image_store_.has_its_files());
  for (const auto& [seat, seat_workers] : workers_by_seat_) {
    standing.running = standing.running && seat_workers.is_started();
    standing.is_suspended = standing.is_suspended || seat_workers.is_suspended();
    standing.condition.include(seat_workers.condition());
  }
  standing.condition.store = context_.store_health;
  disk_recorder_.report(standing.condition);
  if (!term_->report_timer.is_due(standing != term_->reported,
                                  standing.condition.pressed.has_value(),
                                  orders_.standing.any_log_full))
    return;
  term_->reported = standing;

  report.waits =
      std::ranges::all_of(workers_by_seat_, [](const auto& entry) { return entry.second.waits(); });
  report.decisions = context_.decisions;
  report.draining_for = context_.now - context_.draining_since.value_or(context_.now);
  report.has_an_idle_seat = hang_watch_.has_an_idle_seat();
  report.has_a_second_try = hang_watch_.has_a_second_try();
  report.figures = figures();
  report.beats = term_->report_timer.beats();
  if (report.beats > 0) report.sent_at = context_.now_with_pauses().time_since_epoch();
  report.logged.resize(orders_.limits.size());
  for (const Orders::Limits& limits : orders_.limits) report.floors.push_back(limits.floor);
  for (const auto& [seat, seat_workers] : workers_by_seat_) {
    for (std::size_t level = 0; level < report.logged.size(); ++level) {
      report.logged[level] = std::max(
          report.logged[level], seat_workers.exchange(static_cast<Level>(level)).last_logged());
    }
    if (!seat_workers.is_started()) continue;
    if (!report.spread) report.spread = seat_workers.spread();
    report.spread->include(seat_workers.spread());
    report.burden.include(seat_workers.burden());
  }
  std::uint64_t& largest = context_.decisions.seat_save_bytes;
  largest = std::max(largest, report.burden.save_bytes / kSaveSizeStepBytes * kSaveSizeStepBytes);
  // The leader may be a spare that has not heard of this view, and may never hear from the store.
  // The deputies tell it, and the ring only if that is in vain.
  const bool is_early = report.beats > 0 && context_.now - term_->began < 2 * repeat_gap(view());
  if (!term_->has_heard_its_leader && !term_->leader && !is_early)
    context_.post.send(leader_of(view()), ViewNews{pod_, view()});
  context_.post.send(leader_of(view()), std::move(report));
}

void PodMember::lead() {
  term_->leader->think(sees_a_fault());
  if (directs()) job_leader_->think(root_position()[kJobLevel]);
  term_->leader->send_orders();
  pod_summaries_.circulate();
}

// A crash keeps a save from counting, but not from being started from.
const Save& PodMember::likeliest_start(const std::vector<Member>& suspects) const {
  const auto has_a_sound_holder = [&](const auto& seat) {
    return std::ranges::any_of(seat.second, [&](MachineId id) { return !includes(suspects, id); });
  };
  for (const auto& [save, holders] : std::views::reverse(orders_.standing.stock)) {
    if (can_start_from(save, context_.decisions.committed) &&
        std::ranges::all_of(holders, has_a_sound_holder))
      return save;
  }
  return orders_.standing.base;
}

void PodMember::change_view_if_needed() {
  ViewChanger& view_changer = term_->view_changer;
  const Save& base = orders_.standing.base;
  if (is_leaving()) return;
  if (term_->has_orders && orders_.standing.released) view_changer.release_former_members();
  const bool is_starting = !term_->has_orders || position() == orders_.standing.start->position;
  const std::vector<Member> lost = term_->failure_detector.think(is_starting);
  if (!lost.empty()) {
    const std::string fault = fmt::format("lost {}", names_of(lost));
    if (context_.settings.protect)
      return view_changer.propose({.evicted = lost, .fault = fault}, base);
    return context_.conclude(Outcome::kHalted, fault + ", and protection is off");
  }
  view_changer.note_base(base);
  if (const std::vector<Member> suspects = term_->failure_detector.suspects(); !suspects.empty())
    view_changer.prepare_to_replace(suspects, likeliest_start(suspects));
  if (triage_.has_a_symptom()) {
    if (const std::optional<Change> cure = triage_.judge(view_changer))
      view_changer.propose(*cure, base);
    return;
  }
  if (!term_->lapse.empty()) return view_changer.propose({.fault = term_->lapse}, base);
  if (const std::optional<Change> remedy = link_judge_.remedy(pod_)) {
    view_changer.scout(kHeartbeat);
    if (view_changer.domains_after(*remedy) >= context_.copies_needed())
      return view_changer.propose(*remedy, base);
  }
  if (term_->needs_all_to_replay) return view_changer.propose({}, base);
  if (!term_->leader) return;
  const Orders::Standing& pod = orders_.standing;
  const bool may_lack_logs = term_->has_orders && !pod.all_running && !pod.dismissed;
  if (term_->leader->needs_another_start() || (may_lack_logs && observations_.has_lost_a_source()))
    return view_changer.propose({}, base);
  term_->rank_mover->think(base, printer_.is_idle());
}

// A machine that large frames cannot reach may not know of its seat, and still answer every call.
void PodMember::doubt_the_overdue() {
  if (term_->has_orders ||
      context_.now - term_->began < kShortestStall + wake_time(context_.settings))
    return;
  Waits& waits = context_.post.waits();
  if (!term_->has_heard_its_leader && !term_->leader) waits.doubt(leader_of(view()).id);
  for (const Member& member : view().seats) {
    if (term_->leader && !term_->leader->reports().reports().contains(member.id))
      waits.doubt(member.id);
  }
}

Position PodMember::position() const {
  const Position& base = orders_.standing.base.position;
  if (!term_->has_orders) return base;
  return term_->leader ? pod_summaries_.own().spread.slowest : orders_.slowest.value_or(base);
}

const Orders::Standing* PodMember::orders() const {
  return term_->has_orders ? &orders_.standing : nullptr;
}

DiskRecord PodMember::record() const {
  DiskRecord record = disk_recorder_.draft();
  for (const auto& [seat, seat_workers] : workers_by_seat_) record.seats.insert(seat);
  return record;
}

// The marks of what is shown move with every round, so they are written only when it matters, and
// never faster than the disk takes them: saves would queue behind the marks. The voters write them
// too, since a resume has most of their disks, and may lack the root's. But lines that only that
// disk has must then be printed again.
void PodMember::keep_record() {
  if (disk_recorder_.is_behind()) return disk_recorder_.write(record());
  const DiskRecord& last = disk_recorder_.record().value();
  const bool marks_lines = is_root() || !context_.decisions.has_kept_lines;
  const bool has_news = disk_recorder_.lacks_mark_of_causes() ||
                        (marks_lines && context_.decisions.last_line > last.last_line);
  if (!has_news || !(is_root() || context_.votes()) || disk_recorder_.is_writing_a_mark() ||
      !recording_.allows(context_.now, is_root() ? kPatience : kGapBetweenVotersMarks))
    return;
  DiskRecord next = record();
  if (!marks_lines) {
    next.printed = last.printed;
    next.last_line = last.last_line;
    next.printed_bytes = last.printed_bytes;
  }
  disk_recorder_.write(std::move(next));
}

void PodMember::stop_workers() {
  for (auto& [seat, seat_workers] : workers_by_seat_) seat_workers.stop();
  reads_.forget_all();
}

void PodMember::close(const Ending& ending) {
  const Outcome outcome = ending.outcome;
  stop_workers();
  const bool nothing_to_resume = context_.decisions.job_save == Superstep{} &&
                                 context_.plan->link.sources.empty() && !ending.was_alone;
  DiskRecord last = record();
  last.has_failed = outcome == Outcome::kFailed && !ending.awaits_mending;
  last.finished = outcome == Outcome::kFinished || (last.has_failed && nothing_to_resume);
  if (last.finished && last.has_failed) last.fingerprint.clear();
  last.was_stopped = ending.was_saved_first;
  last.printed_bytes = std::max(last.printed_bytes, ending.printed_bytes);
  disk_recorder_.write(std::move(last));
  if (outcome == Outcome::kFinished) image_store_.files().delete_all();
  if ((outcome == Outcome::kHalted || outcome == Outcome::kUnknown) && !ending.was_saved_first &&
      ending.times_back == 0)
    image_store_.write_own_saves(orders_.standing.base,
                                 !observations_.has_observed() && !context_.plan->causes);
}

std::optional<DiskRecord> PodMember::record_once_printed() const {
  if (printer_.is_idle()) return std::nullopt;
  DiskRecord last = disk_recorder_.record().value();
  last.printed = printer_.handed_over();
  last.last_line = printer_.last_line_handed_over();
  return last;
}

}  // namespace polder
