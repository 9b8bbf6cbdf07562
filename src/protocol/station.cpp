#include "protocol/station.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/coroner.hpp"
#include "protocol/pod_tree.hpp"

namespace polder {
namespace {

std::string names_of(const std::vector<Member>& members) {
  std::vector<std::string> names;
  std::ranges::transform(members, std::back_inserter(names), &Member::name);
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

Station::Station(Context& context, Registrar& registrar, Pod pod,
                 const std::vector<SaveFile>& files)
    : context_(context), registrar_(registrar), pod_(pod), vault_(context, courier_, pod, files) {
  orders_.standing.base = context.directory.origin(pod);
  orders_.limits.resize(context.settings.shape.depth());
  enter_view();
}

void Station::note_new_view(Pod pod) {
  vault_.note_new_view();
  if (pod == pod_) return enter_view();
  // Or each member would ask the store.
  if (term_->leader && !context_.directory.watches(pod) &&
      surroundings(pod_, context_.settings.shape).contains(pod)) {
    for (const Member& member : machines_of(view())) {
      context_.post.send(member, ViewNews{pod, context_.roster->view(pod)});
    }
  }
}

void Station::enter_view() {
  context_.post.set_postmark({pod_, view().number});
  stop_workers();
  for (const Seat seat : context_.seating.seats(pod_)) {
    if (context_.roster->occupant(seat).id == context_.self.id) {
      crews_.try_emplace(seat, context_, library_, spillway_, seat);
    } else {
      crews_.erase(seat);
    }
  }
  orders_.limits.back() = {};  // the pod's own rounds start afresh
  term_.emplace(context_, pod_);
  library_.note_new_view();
  observations_.enter_view();
  registrar_.write(record());

  const bool leads = view().seats.front().id == context_.self.id;
  if (!leads || pod_ != Pod{0}) {
    director_.reset();
  } else if (!director_) {
    director_.emplace(context_, board_);
  }
  if (!leads) return;
  board_.take_the_lead();
  term_->leader.emplace(context_, board_, pod_);
  term_->mover.emplace(context_, view(), *term_->leader, term_->steward);
  const auto number = static_cast<std::int64_t>(index(view().number));
  if (!view().fault.empty()) context_.emit(effect::Note{"fault", view().fault, pod_});
  if (!view().swap.reason.empty()) context_.emit(effect::Note{"slow", view().swap.reason, pod_});
  context_.emit(effect::Note{"view",
                             fmt::format("pod {} runs on {}", index(pod_), names_of(view().seats)),
                             pod_,
                             {{"view", number}}});
}

void Station::receive(Letter letter) {
  const Contact& from = letter.from;
  const auto learn = [&](const Directions& directions) {
    const Directions before = context_.directions;
    context_.directions.merge(directions);
    context_.stirred = context_.stirred || context_.directions != before;
  };
  std::visit(
      Overloaded{[&](RoundMessage& message) { route(std::move(message)); },
                 [&](Query& query) { read_server_.receive(from, std::move(query)); },
                 [&](Answer& answer) { reads_.receive(std::move(answer)); },
                 [&](WantImage& want) { vault_.serve(from, want.item); },
                 [&](Offer& offer) {
                   if (term_->has_orders && letter.postmark.view == view().number)
                     vault_.expect(offer.item, from.id);
                   intake_.receive(from, std::move(offer));
                 },
                 [&](Fetch& fetch) {
                   vault_.note_use(fetch.item);
                   courier_.serve(from, fetch);
                 },
                 [&](Pieces& pieces) { intake_.receive(from, pieces); },
                 [&](Mirrored& mirrored) { library_.note_mirrored(mirrored.item, from.id); },
                 [&](ObservationMessage& word) { observations_.receive(from, std::move(word)); },
                 [&](Report& report) {
                   learn(report.directions);
                   if (term_->leader && context_.post.is_newest(letter)) {
                     term_->leader->receive(from.id, std::move(report));
                   }
                 },
                 [&](Orders& orders) {
                   learn(orders.directions);
                   if (orders.standing.view == view().number && context_.post.is_newest(letter)) {
                     obey(std::move(orders));
                   }
                 },
                 [&](Bulletin& bulletin) {
                   learn(bulletin.directions);
                   board_.learn(std::move(bulletin));
                 },
                 [&](AlsoSilent& word) {
                   term_->watch.confirm(word);
                   context_.stirred = true;
                 },
                 [](auto&) {}},
      letter.message);
}

void Station::route(RoundMessage message) {
  const auto crew = crews_.find(message.to);
  const bool in_pod = message.level == context_.settings.shape.pod_level();
  if (crew == crews_.end() || (in_pod && message.view != view().number)) return;
  Exchange& exchange = crew->second.exchange(message.level);
  exchange.receive(std::move(message));
}

void Station::obey(Orders orders) {
  board_.learn(std::exchange(orders.summaries, {}));
  // Until the leader has heard from all, it knows less than this machine does.
  if (!orders.standing.start) return;
  context_.stirred = context_.stirred || orders.standing != orders_.standing;
  orders_ = std::move(orders);
  if (!std::exchange(term_->has_orders, true)) {
    vault_.drop_torn(orders_.standing);
    voucher_.note_first_orders(orders_.standing);
  }
  for (auto& [seat, crew] : crews_) crew.obey(orders_);
  observations_.trim(orders_.standing.base, orders_.standing.copies_whole);
  for (const Level level : context_.settings.shape.levels()) {
    for (const Seat seat : context_.seating.seats(pod_)) {
      library_.trim(seat, level, orders_.limits.at(index(level)).floor);
    }
  }
}

// A worker may speak between the input that stops it and the effect that kills it.
bool Station::is_running(Rank rank) const {
  const auto crew = crews_.find(context_.seating.seat_of(rank));
  return crew != crews_.end() && crew->second.is_started();
}

void Station::take(Rank rank, FromWorker message) {
  if (is_running(rank) && !observations_.takes(rank, message)) pass_on(rank, std::move(message));
}

void Station::pass_on(Rank rank, FromWorker message) {
  const Seat seat = context_.seating.seat_of(rank);
  if (!is_running(rank)) return;
  if (auto* read = std::get_if<from_worker::Read>(&message)) {
    reads_.begin(rank, std::move(*read));
  } else if (auto* reveal = std::get_if<from_worker::Reveal>(&message)) {
    read_server_.receive(rank, std::move(*reveal));
  } else if (const std::optional<Image> image = crews_.at(seat).take(rank, std::move(message))) {
    vault_.keep(seat, *image);
  }
}

void Station::note_end(const input::WorkerEnded& ended) {
  if (!is_running(ended.rank)) return;
  const std::optional<Position> position =
      crews_.at(context_.seating.seat_of(ended.rank)).note_end(ended);
  if (!position || term_->casualty) return;
  term_->casualty = judge_death(context_, view(), ended, *position);
}

void Station::note_spilled(const input::Spilled& spilled) {
  const Replacer replace(spilled);
  library_.replace_pieces(replace);
  for (auto& [seat, crew] : crews_) crew.replace_pieces(replace);
  spillway_.note_spilled(spilled.seat);
}

void Station::receive(const input::StoreListed& spares) { term_->steward.receive(spares); }

bool Station::directs() const {
  return director_ && term_->has_orders && context_.now >= context_.dazed_until;
}

void Station::deliver() {
  read_server_.work();
  while (auto said = observations_.release()) pass_on(said->rank, std::move(said->message));
  if (!printer_.is_backed_up()) {
    for (auto& [seat, crew] : crews_) crew.deliver(orders_);
  }
  if (directs()) print_lines();
}

void Station::print_lines() {
  Exchange& rounds = crews_.at(Seat{0}).exchange(kJobLevel);
  while (const Count* total = rounds.total(printer_.handed_over() + 1)) {
    printer_.print_next_round(total->tally.lines);
  }
}

void Station::note_printed() {
  printer_.note_printed();
  if (term_->leader) term_->leader->announce();
  unrecorded_lines_ = true;
}

bool Station::start_crews() {
  // Otherwise a resume could find a save's files, and no disk that claims their seats.
  if (ordinal(*orders_.standing.start) == 0 && !registrar_.has_synced()) return false;
  bool all = true;
  for (auto& [seat, crew] : crews_) {
    if (crew.is_started()) continue;
    std::optional<Image> image = vault_.fetch(seat, *orders_.standing.start, orders_.standing);
    std::optional<ObservedByRank> observed = observations_.recall(seat, *orders_.standing.start);
    if (image && observed) {
      crew.start(std::move(*image), orders_, std::move(*observed));
    } else {
      all = false;
    }
  }
  const bool is_stuck = !all && !vault_.is_fetching();
  if (term_->restoring.held(context_.now, is_stuck) > context_.settings.cut_off) {
    context_.conclude(Outcome::kHalted,
                      fmt::format("no machine had the save that pod {} needs", index(pod_)));
  }
  return all;
}

void Station::detach(const Save& line) {
  for (const auto& [seat, crew] : crews_) {
    if (vault_.holds(Item::image(seat, detached(line).point))) continue;
    const std::optional<Image> held = vault_.image(Item::image(seat, line.point));
    if (const auto image = held ? crew.detach(*held) : std::nullopt) vault_.keep(seat, *image);
  }
}

void Station::think() {
  // The workers come first: other copies are fetched beside their replay, never before it.
  const bool is_idle = is_stranded(context_, view());
  if (term_->has_orders && (is_idle || start_crews())) {
    // Two disks still have each file, and the whole job would wait while a third took the replay's
    // cores.
    const auto replays = [](const auto& entry) { return entry.second.keeps_others_waiting(); };
    if (std::ranges::none_of(crews_, replays)) vault_.repair_files(orders_.standing);
    vault_.follow(orders_.standing);
  }
  if (term_->has_orders && orders_.standing.detach) detach(*orders_.standing.detach);
  for (auto& [seat, crew] : crews_) crew.chase();
  reads_.chase();
  observations_.think();
  context_.directions.observes = context_.directions.observes || observations_.has_observed();
  if ((orders_.standing.all_running || is_idle) && term_->has_orders) library_.keep_mirrored();
  courier_.sweep();
  report();
  if (term_->leader) lead();
  change_view_if_needed();
  term_->steward.follow_up();
  keep_record();
}

bool Station::is_at_ease() const {
  const Orders::Standing& pod = orders_.standing;
  const bool is_whole = pod.all_running && (pod.copies_whole || !context_.settings.protect);
  const auto is_busy = [](const auto& entry) {
    const Condition condition = entry.second.condition();
    return condition.pressed || condition.done || entry.second.keeps_others_waiting();
  };
  return term_->has_orders && is_whole && !draining_ && !term_->casualty && reads_.is_idle() &&
         term_->watch.is_at_ease() && std::ranges::none_of(crews_, is_busy);
}

void Station::report() {
  Report report{.standing = {view().number, term_->has_orders, draining_, vault_.condition(),
                             vault_.holdings(orders_.standing.base)}};
  Report::Standing& standing = report.standing;
  standing.base = orders_.standing.base;
  standing.has_handed_on =
      term_->reported.has_handed_on || (library_.has_handed_on() && observations_.is_whole());
  for (const auto& [seat, crew] : crews_) {
    standing.running = standing.running && crew.is_started();
    standing.condition.include(crew.condition());
  }
  standing.condition.recorded = registrar_.recorded();
  // A full log holds the workers up, and only fresh positions can free it.
  const Duration period = standing.condition.pressed ? kHeartbeat / 10 : kHeartbeat;
  if (!term_->heartbeat.allows(context_.now, period) && standing == term_->reported) return;
  term_->reported = standing;

  report.vouched = voucher_.vouch();
  report.waits =
      std::ranges::all_of(crews_, [](const auto& entry) { return entry.second.waits(); });
  report.directions = context_.directions;
  report.logged.resize(orders_.limits.size());
  for (const Orders::Limits& limits : orders_.limits) report.floors.push_back(limits.floor);
  for (const auto& [seat, crew] : crews_) {
    for (std::size_t level = 0; level + 1 < report.logged.size(); ++level) {
      report.logged[level] =
          std::max(report.logged[level], crew.exchange(static_cast<Level>(level)).last_logged());
    }
    if (!crew.is_started()) continue;
    if (!report.spread) report.spread = crew.spread();
    report.spread->include(crew.spread());
    report.burden.include(crew.burden());
  }
  // The leader may be a spare that has not heard of this view, and may never hear from the store.
  if (!term_->has_orders && !term_->leader)
    context_.post.send(view().seats.front(), ViewNews{pod_, view()});
  context_.post.send(view().seats.front(), std::move(report));
}

void Station::lead() {
  term_->leader->think();
  if (directs()) director_->think();
  term_->leader->send_orders();
  board_.circulate();
}

void Station::change_view_if_needed() {
  Steward& steward = term_->steward;
  const Save& base = orders_.standing.base;
  if (is_leaving()) return;
  if (term_->has_orders && orders_.standing.copies_whole) steward.note_copies_whole();
  const std::vector<Member> lost = term_->watch.think();
  if (!lost.empty()) {
    const std::string fault = fmt::format("lost {}", names_of(lost));
    if (context_.settings.protect) return steward.propose({.evicted = lost, .fault = fault}, base);
    return context_.conclude(Outcome::kHalted, fault + ", and protection is off");
  }
  if (term_->watch.suspects_anybody()) steward.scout(kHeartbeat);
  if (term_->casualty) return steward.propose(*term_->casualty, base);
  if (!term_->leader) return;
  if (term_->leader->must_jump_ahead() || term_->leader->has_lost_its_start())
    return steward.propose({}, base);
  term_->mover->think(base, printer_.is_idle());
}

Position Station::position() const {
  const Position& base = orders_.standing.base.position;
  if (!term_->has_orders) return base;
  return term_->leader ? board_.own().spread.slowest : orders_.slowest.value_or(base);
}

bool Station::has_left() const {
  return is_leaving() && term_->has_orders && orders_.standing.dismissed;
}

DiskRecord Station::record() const {
  DiskRecord record = registrar_.draft();
  for (const auto& [seat, crew] : crews_) record.seats.insert(seat);
  return record;
}

// The mark of what is printed moves with every round, so it is written only when it matters.
void Station::keep_record() {
  const bool due = context_.directions.job_save != registrar_.record()->job_save ||
                   (unrecorded_lines_ && recording_.allows(context_.now, kPatience));
  if (!due) return;
  unrecorded_lines_ = false;
  registrar_.write(record());
}

void Station::stop_workers() {
  for (auto& [seat, crew] : crews_) crew.stop();
  reads_.forget_all();
}

void Station::resign() { registrar_.write(registrar_.draft()); }

void Station::close(const Ending& ending) {
  const Outcome outcome = ending.outcome;
  stop_workers();
  const bool nothing_to_resume = context_.directions.job_save == Superstep{};
  DiskRecord last = record();
  last.finished =
      outcome == Outcome::kFinished || (outcome == Outcome::kFailed && nothing_to_resume);
  if (last.finished && outcome == Outcome::kFailed) last.fingerprint.clear();
  registrar_.write(std::move(last));
  if (outcome == Outcome::kFinished) vault_.delete_files();
  if (outcome == Outcome::kHalted && !ending.was_asked)
    vault_.write_own_saves(orders_.standing.base, !observations_.has_observed());
}

std::optional<DiskRecord> Station::record_once_printed() const {
  if (printer_.is_idle()) return std::nullopt;
  DiskRecord last = registrar_.record().value();
  last.printed = printer_.handed_over();
  return last;
}

}  // namespace polder
