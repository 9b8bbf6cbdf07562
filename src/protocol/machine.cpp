// A machine's life: it offers itself, waits as a spare or works at a pod member, and ends.
#include "protocol/machine.hpp"

#include <algorithm>

#include "model/codec.hpp"
#include "protocol/leaders/pod_tree.hpp"
#include "protocol/lifecycle/applicant.hpp"
#include "protocol/lifecycle/ending_broadcast.hpp"
#include "protocol/lifecycle/ending_proposal.hpp"
#include "protocol/lifecycle/going_back.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/lifecycle/spare_file_server.hpp"
#include "protocol/membership/departure.hpp"
#include "protocol/membership/link_judge.hpp"
#include "protocol/membership/loss_watch.hpp"
#include "protocol/membership/offices.hpp"
#include "protocol/membership/spare_contacts.hpp"
#include "protocol/membership/storage_watch.hpp"
#include "protocol/membership/store_watch.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/observations/cause_holder.hpp"
#include "protocol/observations/footprint_trails.hpp"
#include "protocol/pod_member.hpp"
#include "protocol/saves/prefetcher.hpp"

namespace polder {
namespace {

// A longer gap between two calls, beyond a rest that was planned, means that this machine was
// paused.
constexpr Duration kLongestTurn = 100ms;

// What follows from news, such as passing it on, may be held back for a few milliseconds.
constexpr Duration kAlertAfterNews = 10ms;

constexpr Duration kMemoryOfStarving = 60s;

constexpr Duration kDaze = 3 * kHeartbeat;

}  // namespace

class Machine::Parts {
 public:
  Parts(Settings settings, Volunteer self, Time now, Allocator& allocator, TableFinder table_of)
      : context_(std::move(settings), self.member, now, allocator),
        self_(std::move(self)),
        real_now_(now) {
    self_.machines = context_.settings.machines;
    self_.start_over = context_.settings.start_over;
    self_.resume_from = context_.settings.resume_from;
    self_.own_job = context_.settings.own_job;
    self_.former_job = context_.settings.former_job;
    context_.table_of = std::move(table_of);
    context_.was_sick = self_.exclusion.has_value();
    if (self_.exclusion) context_.post.keep_out_until(now + self_.exclusion->left);
  }

  void handle(Input input, Time now);
  std::vector<Effect> advance(Time now);
  Time next_turn() const;
  Status status(Status::Scope scope) const {
    Status status = status_of(context_, pod_member_ ? &*pod_member_ : nullptr, scope);
    if (const Duration left = context_.post.exclusion_left(); left > 0s && !pod_member_)
      status.exclusion = {self_.exclusion.value().reason, left};
    status.storage_stalls = context_.storage_stalls;
    return status;
  }

 private:
  void keep_time(Time now);
  void open(const Frame& frame, const std::optional<Endpoint>& last_hop);
  void receive(Letter letter);
  void take(input::WorkerSaid said);
  bool has_view(Pod pod) const { return context_.roster && context_.roster->has(pod); }
  void compare_views(const Letter& letter);
  void learn(const StoreEntry& entry);
  void begin(Plan plan);
  void install(Pod pod, PodView view);
  void take_seat();
  void choose_keepers();
  void receive(const input::StoreListed& listing);
  void note_failure(const input::DiskFailed& failed);
  void drain();
  void leave_if_it_may();

  Duration choose_turn() const;
  void think();
  void check_silence();
  void check_links();
  void check_waits(const std::vector<Waits::Stall>& stalls);
  void check_answers();
  bool is_seated(MachineId id) const;
  std::string name_of(const Endpoint& machine) const;
  void propose_verdict();
  void end(Ending ending);
  void leave(std::optional<Ending> ending);

  Context context_;
  Volunteer self_;
  Time real_now_;
  Witness witness_{context_};
  LinkJudge link_judge_{context_};
  CauseHolder cause_holder_{context_, self_};
  DiskRecorder disk_recorder_{context_, self_.record};
  Applicant applicant_{context_, self_, disk_recorder_};
  SpareContacts spare_contacts_{context_};
  OfficeBoard office_board_{context_};
  StoreWatch store_watch_;
  StorageWatch storage_watch_{context_};
  Copier copier_{context_};
  Prefetcher prefetcher_{context_, copier_};
  FootprintTrails footprint_trails_{context_};  // which may come before its seat does
  std::optional<PodMember> pod_member_;
  std::optional<SpareFileServer> spare_file_server_;  // while it is a spare in a run
  std::map<Pod, PodView> early_views_;                // that came before the plan
  effect::ChooseKeepers keepers_;                     // as last chosen
  std::set<MachineId> unfit_keepers_;                 // also those that came before the plan
  MachineId root_{};

  Departure departure_{context_, self_.files};
  std::optional<EndingProposal> proposal_;
  std::optional<EndingBroadcast> ending_broadcast_;  // once the job has ended
  bool has_disk_failed_ = false;
  bool exited_ = false;

  Duration turn_ = turn_of(context_.settings);
  Time thought_ = context_.now - turn_;  // when the last turn began
  Time alert_until_;
  Throttle checking_;
  Throttle comparing_views_;
};

void Machine::Parts::keep_time(Time now) {
  const Duration gap = now - std::exchange(real_now_, now);
  const Duration rest = turn_ - turn_of(context_.settings);
  const Duration awake = gap > rest + kLongestTurn ? rest + kTurn : gap;
  context_.now += awake;
  context_.paused_for += gap - awake;
  if (gap > context_.settings.dead_after / 2) context_.dazed_until = context_.now + kDaze;
}

void Machine::Parts::handle(Input input, Time now) {
  keep_time(now);
  if (std::holds_alternative<input::StoreAnswered>(input)) {
    applicant_.note_store_answered();
    if (pod_member_) pod_member_->note_store_answered();
  }
  const bool is_from_peer = std::holds_alternative<input::Received>(input) ||
                            std::holds_alternative<input::Refused>(input);
  if (exited_ || (ending_broadcast_ && !is_from_peer)) return;
  // A write may rest on an earlier one that has failed.
  const bool is_written = std::holds_alternative<input::FileWritten>(input) ||
                          std::holds_alternative<input::RecordWritten>(input) ||
                          std::holds_alternative<input::CausesWritten>(input);
  if (is_written && !context_.disk_failure.empty()) return;
  const bool is_step = std::holds_alternative<input::Received>(input) ||
                       std::holds_alternative<input::Flowing>(input) ||
                       std::holds_alternative<input::Gauged>(input) ||
                       std::holds_alternative<input::WorkerSaid>(input);
  context_.stirred = context_.stirred || !is_step;
  std::visit(
      Overloaded{
          [&](input::Received& received) { open(received.frame, std::nullopt); },
          [&](input::Refused& refused) { context_.post.mark_refused(refused.address); },
          [&](input::Flowing& flowing) { context_.post.note_inflow(flowing.address); },
          [&](input::Stalled& stalled) {
            context_.time_out(context_.self.name + " " + stalled.what);
          },
          [&](input::MustGoBack& cause) { go_back(context_, cause); },
          [&](input::WorkerSaid& said) { take(std::move(said)); },
          [&](input::WorkerEnded& ended) { pod_member_->note_end(ended); },
          [&](input::StoreChanged& changed) { learn(changed.entry); },
          [&](input::StoreListed& listed) { receive(listed); },
          [&](input::StoreAnswered&) {},
          [&](input::StoreExamined& examined) { context_.store_health = examined.health; },
          [&](input::FileWritten& written) {
            pod_member_->image_store().files().note_written(written.file);
          },
          [&](input::RecordWritten& written) {
            disk_recorder_.note_written(std::move(written));
            applicant_.note_recorded();
          },
          [&](input::CausesWritten&) { cause_holder_.note_written(); },
          [&](input::FileRead& read) {
            (pod_member_ ? pod_member_->image_store() : spare_file_server_->image_store())
                .note_read(std::move(read));
          },
          [&](input::Spilled& spilled) { pod_member_->note_spilled(spilled); },
          [&](input::FileChanged& change) {
            if (pod_member_) pod_member_->note_change(change);
          },
          [&](input::DiskFailed& failed) { note_failure(failed); },
          [&](input::DiskStands& disk) { context_.post.set_disk_stands(disk.stands); },
          [&](input::ShortOfMemory& shortage) {
            if (pod_member_) pod_member_->note_shortage(std::move(shortage));
          },
          [&](input::Printed& printed) {
            JobDecisions& decisions = context_.decisions;
            if (printed.is_only_kept && !std::exchange(decisions.has_kept_lines, true))
              decisions.first_kept_byte = decisions.printed_bytes;
            pod_member_->note_printed();
          },
          [&](input::PrintFailed& failed) { context_.conclude(Outcome::kHalted, failed.reason); },
          [&](input::ResultsDelivered& delivered) {
            pod_member_->image_store().release(delivered.point);
          },
          [&](input::Gauged& gauged) { context_.figures = gauged.figures; },
          [&](input::Starved&) { context_.starved_until = context_.now + kMemoryOfStarving; },
          [&](input::Weighed& weighed) {
            context_.decisions.merge({.seat_memory_bytes = weighed.bytes});
          },
          [&](input::EntrySet& set) {
            take_newer(context_.entries, {{set.name, set.entry}});
          },
          [&](input::StopAsked&) {
            context_.decisions.stopping = true;
            applicant_.note_stop();
          },
          [&](input::FinishNoted& noted) { context_.decisions.finishing.merge(noted.finishing); },
          [&](input::DrainAsked&) { drain(); }},
      input);
}

void Machine::Parts::take(input::WorkerSaid said) {
  if (auto* footprint = std::get_if<from_worker::Footprint>(&said.message)) {
    footprint_trails_.take(said.rank, std::move(*footprint));
  } else {
    pod_member_->take(said.rank, std::move(said.message));
  }
}

void Machine::Parts::open(const Frame& frame, const std::optional<Endpoint>& last_hop) {
  std::optional<Letter> letter;
  try {
    letter = unseal(frame);
    inspect(*letter, context_.settings.shape, context_.seating);
  } catch (const Malformed&) {
    return;
  }
  letter->from.via = last_hop;
  if (!context_.post.accept(*letter)) return;
  auto* bundle = std::get_if<Bundle>(&letter->message);
  if (bundle == nullptr) return receive(std::move(*letter));
  if (last_hop) return;  // no bundle holds another
  for (Enclosure& inner : bundle->letters) {
    if (inner.to.id == context_.self.id) {
      open({std::move(inner.header), std::move(inner.attachments)}, Endpoint(letter->from));
    } else {
      context_.post.forward(std::move(inner));
    }
  }
}

void Machine::Parts::receive(Letter letter) {
  const MachineId sender = letter.from.id;
  context_.directory.hear_of(letter.postmark.pod, letter.postmark.view);
  if (!ending_broadcast_) compare_views(letter);
  auto* const observation = std::get_if<ObservationMessage>(&letter.message);
  if (ending_broadcast_) {
    ending_broadcast_->receive(letter);
  } else if (auto* batch =
                 std::get_if<FootprintBatch>(observation ? &observation->body : nullptr)) {
    footprint_trails_.receive(std::move(*batch));
  } else if (auto* word = std::get_if<CauseMessage>(&letter.message);
             word && cause_holder_.takes(letter.from, *word)) {
    return;
  } else if (const auto* gone = std::get_if<Gone>(&letter.message)) {
    context_.post.mark_gone(gone->id);
    context_.stirred = true;
  } else if (const auto* probe = std::get_if<Probe>(&letter.message)) {
    witness_.receive(letter.from, *probe);
    context_.stirred = true;
  } else if (const auto* link_word = std::get_if<LinkWord>(&letter.message)) {
    link_judge_.receive(letter.from, *link_word);
  } else if (auto* news = std::get_if<ViewNews>(&letter.message)) {
    const bool is_old =
        has_view(news->pod) && news->view.number < context_.roster->view(news->pod).number;
    if (is_old)
      return context_.post.send(letter.from, ViewNews{news->pod, context_.roster->view(news->pod)});
    install(news->pod, std::move(news->view));
  } else if (const auto* spare = std::get_if<StandingBy>(&letter.message)) {
    spare_contacts_.receive(letter.from, *spare);
  } else if (auto* ending = std::get_if<Ending>(&letter.message)) {
    // A machine that was evicted for its silence has no say.
    const std::optional<Pod> pod = context_.roster ? context_.roster->pod_of(sender) : std::nullopt;
    if (context_.roster && (!pod || includes(context_.roster->view(*pod).evicted, sender))) return;
    end(*ending);
    ending_broadcast_->receive(letter);
  } else if (pod_member_) {
    pod_member_->receive(std::move(letter));
  } else if (const auto* bulletin = std::get_if<Bulletin>(&letter.message)) {
    context_.decisions.merge(bulletin->decisions);
  } else if (spare_file_server_) {
    spare_file_server_->receive(letter);
    prefetcher_.receive(letter);
  }
}

// The store may die before it has announced a view, and one that is looked up is never announced.
// So two machines that go by different views of a pod compare them, and the newer one spreads.
void Machine::Parts::compare_views(const Letter& letter) {
  const auto [pod, number] = letter.postmark;
  if (!has_view(pod)) return;
  const ViewNumber known = context_.roster->view(pod).number;
  if (number == known || (number < known && context_.directory.watches(pod))) return;
  if (comparing_views_.allows(context_.now, kHeartbeat)) {
    context_.post.send(letter.from, ViewNews{pod, context_.roster->view(pod)});
  }
}

void Machine::Parts::learn(const StoreEntry& entry) {
  if (entry.key == keys::kPlan) {
    if (!context_.plan) begin(decode<Plan>(entry.value));
  } else if (entry.key == keys::kEnding) {
    end(decode<Ending>(entry.value));
  } else if (entry.key.starts_with(keys::kUnfit)) {
    const MachineId id = keys::unfit_in(entry.key);
    if (unfit_keepers_.insert(id).second && id == context_.self.id)
      context_.emit(effect::Note{"unfit", entry.value});
    if (context_.roster) choose_keepers();
  } else if (entry.key == keys::kOffices && context_.plan) {
    if (auto news = office_board_.hear(entry)) install(news->pod, std::move(news->view));
    if (!exited_) choose_keepers();
  } else if (keys::is_view(entry.key)) {
    install(keys::pod_in(entry.key), decode<PodView>(entry.value));
  }
}

void Machine::Parts::begin(Plan plan) {
  if (const auto changed = difference(plan.fingerprint, without_files(self_.fingerprint))) {
    return leave(Ending{Outcome::kRefused, "this is not the job that is running: " + *changed});
  }
  if (plan.machines != self_.machines) {
    return leave(Ending{Outcome::kRefused, fmt::format("the job is running on {} machines, not {}",
                                                       plan.machines, self_.machines)});
  }
  if (const auto reason = reason_to_stay_out(plan, self_))
    return leave(Ending{Outcome::kRefused, *reason});
  const Superstep origin = plan.superstep;
  context_.decisions.merge({.next_line = {0, origin},
                            .committed = origin,
                            .storing = origin,
                            .job_save = origin,
                            .secured = plan.job_save,
                            .printed = plan.printed,
                            .last_line = plan.last_line,
                            .saved = origin,
                            .recorded = plan.archived_save.value_or(plan.job_save),
                            .voters = plan.voters,
                            .heirs = plan.heirs});
  take_newer(context_.entries, plan.entries);
  if (self_.record && self_.record->job == plan.job && self_.record->run == plan.run)
    take_newer(context_.entries, self_.record->entries);
  context_.decisions.needs_causes = context_.decisions.needs_causes || plan.needs_causes;
  if (plan.needs_causes) context_.post.note_observing();
  context_.directory.begin(plan, self_.host_number);
  context_.plan = std::move(plan);
  spare_file_server_.emplace(context_, copier_, self_.files);
  if (context_.roster->leader(Pod{0}).id == context_.self.id) {
    const std::uint64_t run = run_number(context_.plan->run);
    context_.emit(effect::Note{"plan",
                               fmt::format("run {} starts from superstep {}", run, index(origin)),
                               std::nullopt,
                               {{"run", run}, {"superstep", index(origin)}}});
  }
  choose_keepers();
  take_seat();
  for (auto& [pod, view] : std::exchange(early_views_, {})) install(pod, std::move(view));
}

void Machine::Parts::install(Pod pod, PodView view) {
  if (exited_ || index(pod) >= context_.seating.pods().count) return;
  if (!context_.roster) {
    PodView& early = early_views_.try_emplace(pod, view).first->second;
    if (view.number > early.number) early = std::move(view);
    return;
  }
  if (includes(view.seats, context_.self.id) || includes(former_members(view), context_.self.id))
    context_.directory.appoint(pod);
  if (context_.roster->install(pod, std::move(view))) {
    context_.stirred = true;
    // What they failed to send is now sought elsewhere.
    for (const Member& evicted : context_.roster->view(pod).evicted)
      context_.post.waits().forget(evicted.id);
    choose_keepers();
    if (pod_member_ && !context_.roster->pod_of(context_.self.id))
      return leave(departure_.farewell());
    if (pod_member_ && pod == pod_member_->pod()) footprint_trails_.note_new_view(pod);
    if (pod_member_) pod_member_->note_new_view(pod);
    // It had been replaced when it found that, and a later try would name the new view.
    if (pod_member_ && pod_member_->is_leaving() && context_.verdict &&
        context_.verdict->outcome == Outcome::kHalted) {
      context_.verdict.reset();
      proposal_.reset();
    }
  }
  take_seat();
}

void Machine::Parts::take_seat() {
  const std::optional<Pod> appointment = context_.directory.appointment();
  if (pod_member_ || exited_ || !appointment) return;
  bool knows_all = true;
  for (const Pod pod : surroundings(*appointment, context_.settings.shape)) {
    knows_all = context_.directory.knows(pod) && knows_all;
  }
  if (!knows_all) return;
  if (!context_.roster->pod_of(context_.self.id)) return leave(departure_.farewell());
  spare_file_server_.reset();
  pod_member_.emplace(context_, disk_recorder_, copier_, link_judge_, *appointment, self_.files);
  if (auto image = prefetcher_.take())
    pod_member_->copy_receiver().accept(context_.self, image->first, std::move(image->second));
}

void Machine::Parts::choose_keepers() {
  context_.roster->set_unfit_keepers(unfit_keepers_);
  effect::ChooseKeepers choice{context_.roster->keepers(), applicant_.block()};
  if (choice.keepers != keepers_.keepers || choice.block != keepers_.block) {
    keepers_ = choice;
    context_.emit(std::move(choice));
  }
  // A new root must learn of the spares.
  const MachineId root = context_.roster->leader(Pod{0}).id;
  if (std::exchange(root_, root) != root) applicant_.hurry();
}

void Machine::Parts::receive(const input::StoreListed& listing) {
  applicant_.receive(listing);
  if (pod_member_) pod_member_->receive(listing);
  const bool was_spare = context_.directory.is_spare();
  for (ViewNews& news : context_.directory.receive(listing)) {
    install(news.pod, std::move(news.view));
  }
  if (context_.directory.is_spare() && !was_spare) applicant_.hurry();
  if (context_.roster && !pod_member_) choose_keepers();
  take_seat();
}

void Machine::Parts::note_failure(const input::DiskFailed& failed) {
  if (failed.has_hung && context_.is_excused()) return;
  has_disk_failed_ = true;
  std::string what =
      fmt::format("{} cannot write to its disk: {}", context_.self.name, failed.reason);
  if (failed.is_of_archive) return context_.conclude(Outcome::kHalted, std::move(what));
  if (context_.disk_failure.empty()) context_.disk_failure = std::move(what);
}

void Machine::Parts::drain() {
  departure_.ask_to_drain();
  if (!pod_member_ && !departure_.awaits_a_plan()) applicant_.withdraw();
}

void Machine::Parts::leave_if_it_may() {
  if (!pod_member_) {
    // It comes back to be kept out, and tries its disk again.
    const bool is_unfit = !context_.disk_failure.empty() && context_.post.exclusion_left() == 0s;
    if (!is_unfit && !departure_.may_leave(applicant_.silence())) return;
    applicant_.withdraw();
    leave(departure_.farewell(applicant_.silence()));
  } else if (pod_member_->is_leaving()) {
    departure_.check_silence(pod_member_->since_last_orders());
    const Orders::Standing* orders = pod_member_->orders();
    if (orders && departure_.may_leave(context_.roster->view(pod_member_->pod()), *orders))
      leave(departure_.farewell());
  } else if (context_.draining_since && (!context_.settings.protect || context_.settings.lone)) {
    context_.decisions.stopping = true;  // its ranks have nowhere to go
  }
}

std::vector<Effect> Machine::Parts::advance(Time now) {
  keep_time(now);
  turn_ = std::min(turn_, choose_turn());
  bool is_due = context_.now >= thought_ + turn_;
  if (is_due) thought_ = context_.now;
  for (bool busy = true; busy && !ending_broadcast_ && !exited_;) {
    if (context_.stirred) alert_until_ = context_.now + kAlertAfterNews;
    const bool is_stirred = std::exchange(context_.stirred, false);
    if (std::exchange(is_due, false) || is_stirred) think();
    if (pod_member_ && !proposal_ && !exited_) pod_member_->deliver();
    busy = context_.stirred;
    while (std::optional<Letter> own = context_.post.take_own()) {
      if (!ending_broadcast_ && !exited_) receive(std::move(*own));
      busy = true;
    }
    if (context_.verdict && !proposal_ && !ending_broadcast_ && !exited_) propose_verdict();
  }
  if (proposal_ && !ending_broadcast_ && !exited_ && !proposal_->think()) {
    Ending unconfirmed = proposal_->ending();
    unconfirmed.was_alone =
        unconfirmed.outcome != Outcome::kFinished && !unconfirmed.was_saved_first;
    end(std::move(unconfirmed));
  }
  if (ending_broadcast_ && !exited_ && ending_broadcast_->think())
    leave(ending_broadcast_->ending());
  if (!exited_) context_.post.send_bundles();
  for (Effect& effect : context_.effects) {
    auto* const told = std::get_if<effect::TellWorker>(&effect);
    auto* const start = std::get_if<to_worker::Start>(told ? &told->message : nullptr);
    if (start != nullptr) footprint_trails_.hand_to(*start);
  }
  turn_ = choose_turn();
  return std::exchange(context_.effects, {});
}

Time Machine::Parts::next_turn() const {
  const std::optional<Time> bundles = exited_ ? std::nullopt : context_.post.next_bundles_due();
  return real_now_ + (std::min(thought_ + turn_, bundles.value_or(Time::max())) - context_.now);
}

Duration Machine::Parts::choose_turn() const {
  const bool is_at_ease = pod_member_ && !proposal_ && !ending_broadcast_ && !exited_ &&
                          context_.now >= alert_until_ && witness_.is_idle() &&
                          pod_member_->is_at_ease();
  return std::max(turn_of(context_.settings), is_at_ease ? kTurnAtEase : kTurn);
}

void Machine::Parts::think() {
  POLDER_ASSERT(context_.decisions.are_in_order());
  witness_.think();
  if (checking_.allows(context_.now, kHeartbeat)) check_silence();
  context_.directory.think();
  if (context_.plan) context_.decisions.heirs.merge(disk_recorder_.inheritance());
  if (proposal_) return;
  leave_if_it_may();
  if (exited_) return;
  prefetcher_.think();
  cause_holder_.think();
  disk_recorder_.await_archive();
  if (!pod_member_) return applicant_.think();
  pod_member_->think();
  if (pod_member_->is_leaving()) applicant_.vote_without_a_seat();
  for (const auto& [seat, workers] : pod_member_->workers_by_seat()) {
    if (workers.is_started()) footprint_trails_.settle(seat, workers.spread().slowest.ordinal());
  }
  spare_contacts_.tell_of_job_save();
}

// As far as this machine has to know.
bool Machine::Parts::is_seated(MachineId id) const {
  const std::optional<Pod> pod = pod_member_ ? context_.roster->pod_of(id) : std::nullopt;
  return pod && includes(context_.roster->view(*pod).seats, id);
}

std::string Machine::Parts::name_of(const Endpoint& machine) const {
  if (!is_seated(machine.id)) return machine.address;
  const PodView& view = context_.roster->view(*context_.roster->pod_of(machine.id));
  return std::ranges::find(view.seats, machine.id, &Member::id)->name;
}

void Machine::Parts::check_links() {
  Post& post = context_.post;
  const std::vector<Waits::Stall> stalls = post.waits().stalls(context_.settings.cut_off);
  std::vector<MachineId> troubles = post.unanswered_for(kShortestStall);
  // Silence on a link that has yet to wake says nothing.
  std::erase_if(troubles, [&](MachineId id) {
    return !post.last_heard(id) && post.unanswered(id) < wake_time(context_.settings);
  });
  for (const Waits::Stall& stall : stalls) {
    troubles.push_back(stall.peer.id);
    if (stall.length > kLongestStall && post.heard_within(stall.peer.id, kShortestStall))
      link_judge_.redial(stall.peer);
  }
  std::ranges::copy(post.waits().doubted(), std::back_inserter(troubles));
  link_judge_.think(troubles, !pod_member_ || pod_member_->is_empty_handed());
  if (link_judge_.is_mending()) return;
  check_answers();
  if (pod_member_ && !pod_member_->is_leaving()) watch_for_losses(context_);
  check_waits(stalls);
}

// The job does not wait for a machine without a seat, except for a save that it hands out. A peer
// that does not answer at all is left to the rule for silence.
void Machine::Parts::check_waits(const std::vector<Waits::Stall>& stalls) {
  const Duration cut_off = context_.settings.cut_off;
  for (const auto& [peer, kind, length] : stalls) {
    if (!is_seated(kind == Wait::Kind::kPieces ? context_.self.id : peer.id)) continue;
    if (length > cut_off && context_.post.heard_within(peer.id, 2 * kHeartbeat)) {
      context_.time_out(
          fmt::format("for {:g} s the link between {} and {} carried small messages, but not {}. "
                      "Check its MTU",
                      seconds(cut_off), context_.self.name, name_of(peer), polder::name_of(kind)));
    }
    context_.post.ask(Contact(peer), Pulse{});
  }
}

void Machine::Parts::check_answers() {
  const Duration cut_off = context_.settings.cut_off;
  for (const MachineId id : context_.post.unanswered_for(cut_off)) {
    if (!is_seated(id)) continue;
    context_.time_out(fmt::format("part of pod {} was silent for {:g} s: {} did not answer {}",
                                  index(*context_.roster->pod_of(id)), seconds(cut_off),
                                  name_of({id}), context_.self.name));
  }
}

void Machine::Parts::check_silence() {
  storage_watch_.think(pod_member_ && pod_member_->is_root());
  const Duration cut_off = context_.settings.cut_off;
  if (!pod_member_ && applicant_.silence() > (context_.plan ? context_.patience() : cut_off) + 1s) {
    return context_.time_out("this machine was cut off from the others");
  }
  context_.post.follow_up(std::bind_front(&Parts::is_seated, this));
  check_links();
  if (pod_member_ && !pod_member_->is_leaving()) {
    store_watch_.think(context_);
    if (pod_member_->is_root()) office_board_.announce_changes();
  }
  // Nobody tells a machine that is leaving of the next view.
  if (pod_member_ && (context_.draining_since || pod_member_->is_leaving()))
    context_.directory.doubt(pod_member_->pod());
  spare_contacts_.forget_silent();
  context_.post.forget_idle_peers();
}

void Machine::Parts::propose_verdict() {
  Ending ending = *context_.verdict;
  ending.job_save = context_.decisions.named_by_a_halt();
  // Where one disk takes no writes, its partner's may not either.
  if (pod_member_ && !ending.was_saved_first && ending.times_back == 0 && !has_disk_failed_)
    ending.in_memory = context_.decisions.in_memory();
  ending.was_asked = ending.was_asked || context_.decisions.stopping;
  // A run goes on without a machine that has no seat in it.
  const bool is_seated = pod_member_ && !pod_member_->is_leaving();
  if (context_.plan && !is_seated && ending.outcome == Outcome::kHalted)
    ending.outcome = Outcome::kUnknown;
  // A machine that hears nobody is the one at fault. It goes quietly, so that it can be replaced.
  const bool deaf = context_.settings.machines > 1 && ending.outcome == Outcome::kHalted &&
                    context_.now - context_.post.last_heard_anybody() > context_.patience() / 2;
  // So does one that was to give way, and may not have heard that it has.
  const bool gives_way = ending.outcome == Outcome::kHalted && !link_judge_.sickness().empty();
  if (deaf || gives_way || !is_seated) {
    ending.was_alone = is_seated || ending.outcome == Outcome::kFailed;
    if (pod_member_) pod_member_->close(ending);
    if (!pod_member_) ending.remains = Remains::kUnseen;
    return leave(ending);
  }

  pod_member_->stop_workers();
  proposal_.emplace(context_, pod_member_->pod(), std::move(ending));
}

void Machine::Parts::end(Ending ending) {
  if (proposal_ && proposal_->ending().reason == ending.reason) {
    const char* kind = ending.outcome == Outcome::kFinished ? "finish"
                       : ending.outcome == Outcome::kFailed ? "fail"
                       : resumes_at_once(ending)            ? "go_back"
                                                            : "halt";
    context_.emit(effect::Note{kind, ending.reason, {}, {{"job_save", index(ending.job_save)}}});
  }
  ending.job_save = std::max(ending.job_save, context_.decisions.named_by_a_halt());
  ending.was_asked = ending.was_asked || context_.decisions.stopping;
  context_.decisions.merge({.job_save = ending.job_save, .secured = ending.job_save});
  if (ending.outcome == Outcome::kFinished) cause_holder_.note_finish();
  record_going_back(context_, ending);
  ending_broadcast_.emplace(context_, ending);
  for (const Contact& spare : spare_contacts_.spares()) ending_broadcast_->tell(spare);
  if (!pod_member_) return applicant_.close(ending);
  ending_broadcast_->tell_pods(pod_member_->pod(), pod_member_->pod_summaries().neighbours());
  pod_member_->close(ending);
}

void Machine::Parts::leave(std::optional<Ending> ending) {
  if (pod_member_) pod_member_->stop_workers();
  const auto once_printed =
      pod_member_ && ending ? pod_member_->record_once_printed() : std::nullopt;
  if (context_.sickness.empty()) context_.sickness = link_judge_.sickness();
  context_.emit(
      effect::Exit{std::move(ending), once_printed,
                   context_.sickness.empty() ? context_.disk_failure : context_.sickness});
  exited_ = true;
}

Machine::Machine(Settings settings, Volunteer self, Time now, Allocator& allocator,
                 TableFinder table_of)
    : parts_(std::make_unique<Parts>(std::move(settings), std::move(self), now, allocator,
                                     std::move(table_of))) {}

Machine::~Machine() = default;

void Machine::handle(Input input, Time now) { parts_->handle(std::move(input), now); }

std::vector<Effect> Machine::advance(Time now) { return parts_->advance(now); }

Time Machine::next_turn() const { return parts_->next_turn(); }

Status Machine::status(Status::Scope scope) const { return parts_->status(scope); }

}  // namespace polder
