#include "agent/driver.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include <asio/post.hpp>

#include <algorithm>
#include <future>

#include "agent/host.hpp"
#include "agent/outdated_jobs.hpp"
#include "agent/signals.hpp"
#include "agent/watches/hung_disks.hpp"
#include "model/codec.hpp"
#include "model/timeline.hpp"
#include "os/net/address.hpp"
#include "os/net/stripes.hpp"
#include "os/process/spawn.hpp"
#include "os/process/thread_time.hpp"
#include "protocol/lifecycle/one_time_flags.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/membership/storage_watch.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/seating.hpp"
#include "protocol/store/store_letters.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastReportGap = 20ms;
constexpr Duration kLeaderReportGap = 200ms;
constexpr Duration kMemberReportGap = 500ms;
constexpr Duration kLongestReportDelay = 1s;
constexpr Duration kTurnSlack = 1ms;  // not worth setting the timer again

// How long queued frames get to leave, and how long those who follow this machine get to hear of
// the ending.
constexpr Duration kLinger = 100ms;
constexpr Duration kLingerWithNews = 400ms;
constexpr Duration kKeeperHandover = 10s;

// The least there is. Every step waits for the agent, so it must not wait for a worker's turn to
// end.
constexpr Duration kTimeSlice = 100us;

constexpr std::size_t kMaxPeers = 16;
constexpr std::size_t kMostMachinesWithoutTurnWatch = 16;

// The cut that halted a job has already lasted for one cut-off time.
constexpr int kCutOffsInAnAttempt = 5;

// The founder that has claimed the archive may be of this very store, and its plan then comes soon.
constexpr Duration kWaitForAPlan = 5s;

Time clock() { return std::chrono::steady_clock::now(); }

std::optional<Archive> archive_of(const AgentOptions& options) {
  if (options.archive.empty()) return std::nullopt;
  return Archive(options.archive);
}

}  // namespace

Driver::Driver(AgentOptions& options, Volunteer self, std::optional<Eviction> evicted,
               Reporter& reporter, const CpuProbe* cpu_probe)
    : options_(options),
      self_(std::move(self)),
      evicted_(evicted),
      reporter_(reporter),
      cpu_probe_(cpu_probe),
      disk_(loop_, options.directory, arena_, std::bind_front(&Driver::on_input, this),
            archive_of(options)),
      causes_(loop_, options.directory, options.archive, self_.member.id,
              std::bind_front(&Driver::on_input, this)),
      output_(loop_, options, reporter, std::bind_front(&Driver::on_input, this)),
      inputs_(loop_, options, control_, std::bind_front(&Driver::on_input, this)),
      workers_(loop_, arena_, options, inputs_.environment(), reporter,
               std::bind_front(&inputs::Gate::pass, &inputs_),
               std::bind_front(&Driver::on_ring, this)) {
  if (const auto instructions = results::find_instructions(options.directory);
      instructions && options.job_directory == options.directory) {
    results_.emplace(loop_, options.directory, *instructions, options.settings.shape, self_.member,
                     std::bind_front(&Driver::on_input, this));
  }
  publish(clock());
  if (evicted) {
    self_.record = read_record(options.directory).record;  // for its votes
    disk_.set_files_aside();
  } else {
    disk_.offer_to(self_);
    read_causes(options.directory, self_.causes);
    mark_own_job_if_outdated(self_, options, reporter);
    const bool has_halted = !std::ranges::all_of(self_.files, is_line, &SaveFile::save);
    self_.has_nothing_to_accept =
        has_halted && self_.record && has_nothing_to_accept(*self_.record, options);
  }
  connect();
}

void Driver::connect() {
  ControlHandlers handlers{
      .joined = [this](bool founder) { on_joined(founder); },
      .changed = std::bind_front(&Driver::hear, this),
      .waiting =
          [this](std::string reason) {
            holdup_ = std::move(reason);
            reporter_.say(holdup_);
          },
      .failed =
          [this](std::string message) {
            perform(effect::Exit{Ending{Outcome::kRefused, std::move(message)}});
          },
      .called = [this](CallingHost host) { self_.callers[host.id] = host.has_job_save; },
      .transmit =
          [this](const std::string& address, Lane lane, Frame frame) {
            perform(effect::Transmit{address, lane, std::move(frame)});
          },
      .abandoned =
          [this] {
            was_abandoned_ = true;
            perform(effect::Exit{Ending{.outcome = Outcome::kHalted,
                                        .reason = "its machines had not all found each other yet",
                                        .was_before_a_run = true}});
          }};

  const HostPort address = parse_address(self_.member.address).value();
  const bool loopback = is_loopback(address.host);
  const std::string every_interface =
      address.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
  // Half of the cores are left to the workers, which may be stepping meanwhile.
  const auto stripes = std::clamp<std::size_t>(usable_cores() / 2, 1, kMaxStripes);
  network_.emplace(
      loop_, JobKey::load(options_.key_file),
      Network::Options{
          {loopback ? address.host : every_interface, address.port}, address.host, stripes},
      arena_,
      Network::Handlers{
          .on_frame = std::bind_front(&Driver::on_frame, this),
          .on_refused = std::bind_front(&Driver::on_refused, this),
          .on_flow = [this](const std::string& peer) { on_input(input::Flowing{peer}); }});

  if (const char* file = std::getenv(kNetworkFaultsVariable)) {
    network_faults_.emplace(loop_, file, self_.member, std::bind_front(&Driver::transmit, this));
  }

  // The launcher of a job on one host has locked all its disks.
  const bool is_first_run = options_.settings.has_every_disk && options_.job_directory &&
                            options_.hints.empty() && !evicted_ && !options_.is_resume_attempt &&
                            options_.ended_stores.empty();
  control_ =
      options_.join.empty()
          ? make_memory_control(loop_, std::move(handlers))
          : make_etcd_control(
                loop_,
                {self_.member, options_.join, options_.hints, options_.directory, options_.key_file,
                 loopback, options_.settings.machines, job_save_known_to(self_) > Superstep{},
                 options_.block, options_.ended_stores, elders(), is_first_run,
                 !options_.archive.empty(), options_.settings.shape.pod_count()},
                std::move(handlers));
}

// A machine that was evicted looks only for the run that goes on.
std::vector<std::string> Driver::elders() const {
  const bool resumes =
      self_.record && !self_.record->finished && !evicted_ &&
      (!options_.settings.start_over || options_.settings.own_job == self_.record->job);
  return resumes ? self_.record->elders : std::vector<std::string>();
}

std::optional<Ending> Driver::run() {
  asio::post(loop_, [this] { on_turn(); });
  set_time_slice(0, kTimeSlice);
  timeline::open("agent");
  loop_.run();
  if (once_printed_ && output_.has_printed_all()) perform(effect::WriteRecord{*once_printed_});
  // A launcher takes a machine for lost if its reports stop.
  std::atomic<bool> has_noted_lines = false;
  const auto writing = std::async(std::launch::async, [&] {
    disk_.note_printed(output_.stop());  // first, as a second Ctrl-C waits for nothing else
    has_noted_lines = true;
    causes_.finish();
    disk_.finish();
  });
  while (writing.wait_for(kMemberReportGap) != std::future_status::ready) {
    has_written_all_ = has_noted_lines && signals().kill;
    publish(clock());
    if (const auto hang = describe_hang(options_, disk_standstill(), options_.settings.cut_off))
      abandon_disk(*hang);
  }
  if (const auto why = disk_.failure_to_save();
      why && ending_ && ending_->in_memory > ending_->job_save) {
    reporter_.say(
        fmt::format("{} could not write the saves in its memory: {}", self_.member.name, *why));
    ending_->in_memory = {};
  }
  has_written_all_ = true;
  publish(clock());
  return ending_;
}

Duration Driver::disk_standstill() {
  const Time now = clock();
  return std::max({disk_.standstill(now), causes_.standstill(now), inputs_.disk_standstill(now)});
}

void Driver::watch_disk() {
  const Duration standstill = disk_standstill();
  const bool stands = standstill > kDiskStandsAfter;
  if (machine_ && std::exchange(does_disk_stand_, stands) != stands)
    on_input(input::DiskStands{stands});
  if (const auto hang = describe_hang(options_, standstill, {}))
    on_input(input::DiskFailed{*hang, disk_.is_in_archive() || causes_.is_in_archive(), true});
}

// The disk's thread cannot be ended, and may yet wake, so nothing that it uses may be destroyed.
void Driver::abandon_disk(const std::string& why) {
  reporter_.say(fmt::format("{} gives up on its disk: {}", self_.member.name, why));
  if (ending_) ending_->in_memory = {};
  has_written_all_ = true;
  publish(clock());
  control_.reset();
  std::this_thread::sleep_for(kMemberReportGap);  // for those two, which may hang as well
  const bool has_finished = ending_ && ending_->outcome == Outcome::kFinished &&
                            output_.has_printed_all() && !output_.was_diverted();
  const bool was_let_go = !ending_ && drain_was_asked_;
  std::_Exit(has_finished || was_let_go ? EX_OK : EX_TEMPFAIL);
}

std::vector<std::string> Driver::peers() const {
  std::vector<std::string> addresses = options_.hints;
  for (const PodStatus& pod : machine_ ? machine_->status().pods : std::vector<PodStatus>()) {
    for (const Member& member : pod.view.seats) addresses.push_back(member.address);
  }
  std::ranges::reverse(addresses);
  addresses.resize(std::min(addresses.size(), kMaxPeers));
  return addresses;
}

std::optional<JobId> Driver::job() const {
  return machine_ ? machine_->status(Status::Scope::kMachine).job : std::nullopt;
}

std::uint64_t Driver::run_id() const {
  return machine_.value().status(Status::Scope::kMachine).run;
}

bool Driver::was_seated() const {
  return machine_ && machine_->status(Status::Scope::kMachine).pod;
}

Eviction Driver::eviction() const { return {machine_.value().status().job_save}; }

void Driver::on_joined(bool founder) {
  holdup_.clear();
  self_.founder = founder;
  self_.is_unchartered = !control_->is_chartered();
  if (founder) disk_.offer_archive_to(self_);
  if (founder && !options_.archive.empty()) read_causes(options_.archive, self_.causes);
  mark_archived_job_if_outdated(self_, options_, reporter_);
  if (!founder) self_.callers.clear();
  machine_.emplace(options_.settings, self_, clock(), arena_,
                   std::bind_front(&Workers::table_of, &workers_));
  self_.causes.clear();
  advance();
}

void Driver::hear(StoreEntry entry) {
  if (entry.key == keys::kPlan && has_one_time_flags(options_.settings)) {
    const auto plan = decode<Plan>(entry.value);
    has_unused_flags_ = !are_flags_used(options_.settings, plan.job, plan.entries);
    if (!has_unused_flags_) drop_one_time_flags(options_.settings);
  }
  has_news_ = true;
  has_run_ended_ |= entry.key == keys::kEnding;
  inputs_.hear(entry);
  on_input(input::StoreChanged{std::move(entry)});
}

void Driver::on_frame(Frame frame) {
  turn_watch_.count(frame);
  if (store::is_store_letter(frame)) return control_->receive(frame);
  on_input(input::Received{std::move(frame)});
}

void Driver::on_refused(const std::string& peer) {
  control_->note_refused(peer);
  on_input(input::Refused{peer});
}

void Driver::on_input(Input input) {
  if (!machine_ || exit_began_) return;
  // A worker that sends a round has taken up its save, with all that was accepted.
  if (const auto* said = has_unused_flags_ ? std::get_if<input::WorkerSaid>(&input) : nullptr;
      said && std::holds_alternative<from_worker::Send>(said->message)) {
    has_unused_flags_ = false;
    machine_->handle(input::EntrySet{kFlagsUsedEntry, {run_id()}}, clock());
  }
  machine_->handle(std::move(input), clock());
  advance_soon();
}

// The posted call queues behind every event that is ready now, so all of them share one advance.
void Driver::advance_soon() {
  if (!std::exchange(advance_is_due_, true)) asio::post(loop_, [this] { advance(); });
}

void Driver::advance() {
  advance_is_due_ = true;  // and this is it, for whatever is collected
  workers_.collect();
  advance_is_due_ = false;
  if (!machine_ || exit_began_) return;
  if (const std::optional<StoreHealth> health = store_examiner_.examine(*control_)) {
    has_news_ = true;
    machine_->handle(input::StoreExamined{*health}, clock());
  }
  for (Effect& effect : machine_->advance(clock())) {
    std::visit([this](auto& one) { perform(std::move(one)); }, effect);
  }
  if (workers_.is_behind()) advance_soon();
  if (const Time due = next_turn(); due + kTurnSlack < turn_.expiry()) await_turn(due);
}

Time Driver::next_turn() const {
  const Time soon = clock() + Machine::turn_of(options_.settings);
  if (!machine_ || exit_began_) return soon;
  return has_news_ ? std::min(soon, machine_->next_turn()) : machine_->next_turn();
}

void Driver::await_turn(Time due) {
  turn_.expires_at(due);
  turn_due_ = std::max(due, clock());
  turn_.async_wait([this](std::error_code moved) {
    if (moved) return;
    watch_turn();
    on_turn();
  });
}

void Driver::watch_turn() {
  const Duration late = clock() - turn_due_;
  const Duration cpu = thread_cpu_time();
  gauge_.note_turn(late, cpu);
  if (exit_began_ || options_.settings.machines <= kMostMachinesWithoutTurnWatch) return;
  if (core_watch_.is_starved(clock())) on_input(input::Starved{});
  if (auto note = turn_watch_.begin_turn(late, cpu))
    reporter_.record(std::move(*note), self_.member.name);
}

void Driver::take_figures() {
  if (!gauge_.is_due(clock())) return;
  MachineFigures figures = workers_.figures();
  if (cpu_probe_) figures.work.cost = static_cast<float>(seconds(cpu_probe_->probe_time()));
  std::uint64_t bytes = 0;
  for (const Lane lane : {Lane::kStep, Lane::kBulk}) {
    const Network::Traffic traffic = network_.value().traffic(lane);
    bytes += traffic.bytes_sent + traffic.bytes_received;
  }
  gauge_.complete(figures, clock(), disk_.use(), bytes);
  on_input(input::Gauged{figures});
}

void Driver::on_ring() {
  advance_soon();
  // There, a core that this machine's workers leave is wanted by those of another.
  if (options_.job_directory && options_.settings.crowded) return;
  busy_wait_.begin();
}

void Driver::on_turn() {
  heed_signals();
  give_up_if_the_run_is_gone();
  take_figures();
  if (const auto bytes = machine_ ? memory_watch_.weigh(*machine_, clock()) : std::nullopt)
    on_input(input::Weighed{*bytes});
  watch_disk();
  workers_.tick(clock());
  if (machine_) {
    const Status status = machine_->status(Status::Scope::kMachine);
    inputs_.renew(status.lease);
    workers_.follow(status, clock());
    Finishing finishing{.is_heeded = workers_.heed_finish(), .is_asked = signals().finish};
    finishing.merge(status.finishing);
    if (finishing != status.finishing) on_input(input::FinishNoted{finishing});
  }
  inputs_.tell_of_changes();
  if (inputs_.failure()) workers_.fail(*inputs_.failure());
  if (!advance_is_due_) advance();
  const Time now = clock();
  if (may_exit(now)) return loop_.stop();

  const bool is_report_due = now >= (has_news_ ? published_ + kLeastReportGap : report_due_);
  const bool waits_for_workers = workers_.is_launching() && now < report_due_ + kLongestReportDelay;
  if (is_report_due && !waits_for_workers) publish(now);
  if (auto shortage = memory_watch_.tend(now)) on_input(std::move(*shortage));
  await_turn(advance_is_due_ ? now + kTurnAtEase : next_turn());  // the advance brings it forward
}

void Driver::heed_signals() {
  // The only machine of a job has nowhere to move its ranks to.
  const bool drain = signals().terminate && !options_.settings.lone;
  const bool stop = signals().stop || (signals().terminate && !drain);
  if (exit_began_ || (!stop && !drain)) return;

  if (signals().kill || !machine_) {
    return perform(effect::Exit{stop ? Ending{Outcome::kHalted, "it was interrupted"}
                                     : Ending{Outcome::kUnknown, kDrainedBeforeARun}});
  }
  if (stop && !std::exchange(stop_was_asked_, true)) on_input(input::StopAsked{});
  if (drain && !std::exchange(drain_was_asked_, true)) on_input(input::DrainAsked{});
}

// A machine that the user starts waits for a run to begin. One that comes back by itself, or that a
// launcher has sent to a running job, would wait for ever if the job had ended without it.
void Driver::give_up_if_the_run_is_gone() {
  const bool returns = evicted_ || (!options_.hints.empty() && !options_.is_resume_attempt);
  if ((!returns && !options_.is_resume_attempt) || machine_ || exit_began_) return;
  unjoined_ += Machine::turn_of(options_.settings);
  if (unjoined_ <= options_.settings.cut_off * (evicted_ ? 1 : kCutOffsInAnAttempt)) return;
  perform(effect::Exit{Ending{Outcome::kUnknown,
                              returns ? "this machine was replaced, and found no job to return to"
                                      : "this machine found no others to resume the job with",
                              evicted_ ? evicted_->job_save : Superstep{}}});
}

bool Driver::may_exit(Time now) const {
  if (!exit_began_ || (output_.is_busy() && !signals().kill)) return false;
  if (options_.join.empty()) return true;
  // An overload can get two live keepers evicted, and the store must outlast both.
  const bool may_go_on = !ending_ || ending_->outcome == Outcome::kUnknown;
  const bool hands_over = may_go_on && (drain_was_asked_ || !signals().terminate);
  Duration linger = control_->owes_news() ? kLingerWithNews : kLinger;
  if (control_->keeps_store() && hands_over) linger = kKeeperHandover;
  if (control_->is_needed_as_a_keeper() && !ending_ && !has_run_ended_ && !signals().ask_to_end())
    linger = std::max(linger, options_.settings.cut_off);
  return now >= *exit_began_ + linger;
}

void Driver::publish(Time now) {
  const bool is_local = options_.job_directory.has_value();
  AgentReport report{
      .shape = options_.settings.shape,
      .member = self_.member,
      .host = host_name(),
      .pid = ::getpid(),
      .group = is_local ? ::getpgrp() : ::getpid(),
      .written = std::chrono::system_clock::now(),
      .holdup = holdup_,
      .keeper = control_ && control_->keeps_store(),
      .agent_cpu = process_cpu_time(),
      .left = exit_began_.has_value(),
      .ending = ending_,
      .seats = Seating(options_.settings.shape, options_.settings.machines).seats().count,
      .archive_folder = options_.archive};
  report.has_lines_to_write = output_.is_busy() || reporter_.has_lines_to_write();
  report.has_files_to_write = exit_began_ && !has_written_all_;
  if (machine_) report.status = machine_->status();
  report.pod_save_age = pod_save_.age({report.status.started, report.status.base_ordinal}, now);
  report.job_save_age = job_save_.age({report.status.started, report.status.job_save}, now);
  if (report.status.storage_stalls) report.holdup = kStorageStalls;
  if (report.status.job && !exit_began_) output_.note_start(*report.status.job, false);
  if (results_) results_->follow(report.status);
  for (const Lane lane : {Lane::kStep, Lane::kBulk}) {
    if (network_) report.bytes_sent += network_->traffic(lane).bytes_sent;
  }
  workers_.describe(report, now);
  report.hints.insert(inputs_.hints().begin(), inputs_.hints().end());

  const bool is_main_source = !is_local || report.leads_a_pod();
  has_news_ = false;
  published_ = now;
  const Duration gap = is_main_source ? kLeaderReportGap : kMemberReportGap;
  report_due_ = now + gap * options_.settings.overload;
  reporter_.publish(std::move(report));
}

void Driver::perform(effect::Transmit effect) {
  network_faults_ ? network_faults_->send(std::move(effect)) : transmit(std::move(effect));
}

void Driver::perform(const effect::Redial& effect) {
  const std::string state = network_->redial(effect.address, effect.with_bulk_lane);
  perform(effect::Note{"redial", "nothing got further with " + effect.address + ": " + state});
}

void Driver::transmit(effect::Transmit effect) {
  turn_watch_.count(effect.frame);
  network_->send(effect.address, effect.lane, std::move(effect.frame));
}

// The process needs its save's list of files from its first call on, so it waits for its Start.
void Driver::perform(effect::StartWorker /*effect*/) { memory_watch_.make_room_for_workers(); }

void Driver::start_worker(to_worker::Start& start) {
  has_news_ = true;
  const Seat seat =
      Seating(options_.settings.shape, options_.settings.machines).seat_of(start.rank);
  const Status status = machine_->status();
  std::map<std::string, std::string> variables;
  if (results_) variables = results_->admit(start.rank, seat, status);
  inputs_.admit(start, status, variables);
  workers_.start(start.rank, std::move(variables));
  if (start.rank == Rank{0}) output_.note_start(job().value(), true);
}

void Driver::perform(effect::StopWorker effect) {
  has_news_ = true;
  workers_.stop(effect.rank);
  inputs_.forget(effect.rank);
}

void Driver::perform(effect::TellWorker effect) {
  if (auto* start = std::get_if<to_worker::Start>(&effect.message)) start_worker(*start);
  workers_.tell(effect.rank, std::move(effect.message));
}

void Driver::perform(effect::WriteCauses effect) {
  if (effect.is_for_archive && effect.mode != effect::WriteCauses::Mode::kAppend) {
    const Status status = machine_->status();
    if (!status.pods.empty()) causes_.note_root_view(status.pods.front().view.number);
  }
  causes_.perform(std::move(effect));
}

void Driver::perform(effect::Transact effect) {
  const auto plan = effect.transaction.put.find(keys::kPlan);
  if (plan == effect.transaction.put.end()) return transact(std::move(effect.transaction));
  inputs_.complete_plan(plan->second);
  if (options_.archive.empty()) return transact(std::move(effect.transaction));
  if (!std::exchange(is_claiming_, true))
    disk_.claim_archive(std::bind_front(&Driver::on_claim, this, std::move(effect.transaction)));
}

void Driver::on_claim(Transaction plan, bool is_taken) {
  is_claiming_ = false;
  if (exit_began_ || job()) return;
  if (!is_taken) {
    outbid_since_ = outbid_since_.value_or(clock());
    if (clock() < *outbid_since_ + kWaitForAPlan) return;
    const Ending halt{
        .outcome = Outcome::kHalted,
        .reason = fmt::format("another run has taken over --archive {}", options_.archive.string()),
        .was_before_a_run = true};
    plan.put = {{keys::kEnding, encode(halt).header}};
  }
  transact(std::move(plan));
}

void Driver::transact(Transaction transaction) {
  control_->transact(std::move(transaction), [this](bool) { on_input(input::StoreAnswered{}); });
}

void Driver::perform(effect::ListStore effect) {
  control_->list(effect.prefix, [this, prefix = effect.prefix](std::vector<StoreEntry> entries) {
    on_input(input::StoreListed{prefix, std::move(entries)});
  });
}

void Driver::perform(effect::ChooseKeepers effect) {
  store_examiner_.note_choice(std::ranges::count(effect.keepers, self_.member) > 0);
  control_->choose_block(std::move(effect.block));
  control_->choose_keepers(std::move(effect.keepers));
}

void Driver::perform(effect::Note effect) {
  has_news_ = true;
  if (effect.kind == "fault" || effect.kind == "slow" || effect.kind == "rollback" ||
      effect.kind == "void" || effect.kind == "storage")
    reporter_.say(effect.text);
  reporter_.record(std::move(effect), self_.member.name);
}

void Driver::perform(effect::Exit effect) {
  exit_began_ = clock();
  ending_ = std::move(effect.ending);
  sickness_ = std::move(effect.sickness);
  if (ending_ && ending_->outcome != Outcome::kFinished) {
    self_.start_over = options_.settings.start_over;
    self_.own_job = options_.settings.own_job;
    self_.former_job = options_.settings.former_job;
    const Superstep known = job() ? machine_->status().job_save : job_save_known_to(self_);
    ending_->job_save = std::max(ending_->job_save, known);
    // What overtook the stop may be a cut, whose far side has not heard of it and resumes.
    const bool was_overtaken =
        ending_->outcome == Outcome::kHalted && ending_->was_asked && !ending_->was_saved_first;
    const bool resumes = options_.resume_attempts > 0 || options_.is_resume_attempt;
    if (was_overtaken && resumes) ending_->was_alone = true;
  }
  has_news_ = true;
  workers_.stop_all();
  if (ending_ && ending_->outcome == Outcome::kFailed) workers_.show_unprinted();
  if (results_) results_->close(ending_);
  if (ending_ && ending_->outcome == Outcome::kFinished) inputs_.note_finish();
  once_printed_ = std::move(effect.once_printed);
  if (!ending_) output_.abandon();  // the next root prints them
  if (ending_ && ending_->outcome != Outcome::kUnknown) control_->close_to_newcomers();
}

}  // namespace polder
