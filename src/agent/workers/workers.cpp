#include "agent/workers/workers.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <asio/post.hpp>
#include <csignal>
#include <sstream>
#include <utility>

#include "model/environment.hpp"
#include "model/errors.hpp"
#include "model/unprotected.hpp"
#include "os/process/threads.hpp"

namespace polder {
namespace {

constexpr Duration kLeastTimeForPace = std::chrono::seconds(1);
// The pace is that of the last tenth of the run, within these bounds.
constexpr Duration kShortRecently = std::chrono::seconds(10);
constexpr Duration kLongRecently = std::chrono::minutes(10);

// An agent that waits for a core holds up all of its workers, and their peers. But workers yield to
// every other program too, so they yield much only where many of them crowd the agent.
constexpr int kNiceness = 3;
constexpr int kCrowdedNiceness = 10;

// A forced rollback waits so long for the save that it is meant to start from.
constexpr Duration kLongestDoom = std::chrono::seconds(5);

using Stream = OwnOutputRecorder::Stream;

constexpr std::size_t kErrorLinesKept = 5;
constexpr std::size_t kMaxHints = 16;

bool has_stepped_cells(const TimeSpent& spent) { return spent.effort.stepping > Duration(); }

}  // namespace

Workers::Workers(asio::io_context& loop, Arena& arena, const AgentOptions& options,
                 std::map<std::string, std::string> environment, Reporter& reporter,
                 std::function<void(Input)> on_input, std::function<void()> on_ring)
    : loop_(loop),
      arena_(arena),
      options_(options),
      environment_(std::move(environment)),
      reporter_(reporter),
      on_input_(std::move(on_input)),
      on_ring_(std::move(on_ring)),
      out_of_memory_kills_(out_of_memory_kills()) {
  if (options.settings.accept_incomplete_save) environment_[kAcceptOldSaveVariable] = "1";
  for (const std::string& glob : options.unprotected)
    environment_[kUnprotectedVariable] += glob + '\n';
  if (!options.settings.protect) environment_[kUnprotectedVariable] = "*";
  // Saved objects, such as Python's paths, may cache the hash of a text.
  if (const char* seed = std::getenv("PYTHONHASHSEED"); seed == nullptr || *seed == '\0')
    environment_.try_emplace("PYTHONHASHSEED", "0");
  if (const char* folder = std::getenv(kEvidenceVariable)) {
    const char* gap = std::getenv(kRollbackGapVariable);
    evidence_recorder_.emplace(std::filesystem::path(folder) / options.member.name,
                               options.settings.shape, gap ? std::stoull(gap) : 0);
    output_recorder_.emplace(folder, options.member.name);
  }
}

// A seat's workers start together, in the order of their ranks.
std::shared_ptr<SeatTable> Workers::table_for(Rank rank) {
  const Seat seat = seating_.seat_of(rank);
  if (rank != seating_.ranks(seat).first) return tables_[seat].lock();
  const auto listener = [this](Rank from, FromWorker message) {
    const auto found = running_.find(from);
    if (found != running_.end()) on_message(from, found->second, std::move(message));
  };
  auto table = std::make_shared<SeatTable>(loop_, seating_.ranks(seat), options_.settings.shape,
                                           arena_, listener);
  table->table().clock() = Time::clock::now();
  table->table().is_finishing() = is_finishing_;
  table->listen(on_ring_);
  tables_[seat] = table;
  return table;
}

const Table* Workers::table_of(Rank rank) const {
  const auto found = running_.find(rank);
  return found != running_.end() && found->second.table ? &found->second.table->table() : nullptr;
}

void Workers::start(Rank rank, std::map<std::string, std::string> variables) {
  stop(rank);
  std::erase_if(unprinted_, [&](const auto& one) { return !running_.contains(one.first); });
  variables["POLDER_RANK"] = std::to_string(index(rank));  // for a wrapper
  variables.insert(environment_.begin(), environment_.end());
  running_[rank].environment = std::move(variables);
  try {
    running_[rank].table = evidence_recorder_ ? nullptr : table_for(rank);
  } catch (const std::runtime_error& error) {
    return give_up(rank, error.what());
  }
  if (!is_launching_) launch_soon();
}

// One in each turn of the loop, as each is lent its whole state.
void Workers::launch_soon() {
  is_launching_ = true;
  asio::post(loop_, [this] {
    const auto next = std::ranges::find_if(running_, [](auto& one) { return !one.second.process; });
    is_launching_ = false;
    if (next == running_.end()) return;
    launch(next->first, next->second);
    launch_soon();
  });
}

void Workers::launch(Rank rank, Worker& worker) {
  const int niceness = options_.settings.crowded ? kCrowdedNiceness : kNiceness;
  try {
    worker.process = std::make_unique<WorkerProcess>(
        loop_, arena_,
        Command{.arguments = options_.program,
                .environment = worker.environment,
                .niceness = niceness,
                .starter = &starter_},
        [=, this, &worker](FromWorker message) {
          if (worker.table) worker.table->agent_side().note(rank, message);
          on_message(rank, worker, std::move(message));
        },
        Process::Handlers{
            .on_end = [=, this, &worker](ProcessEnd end) { on_end(rank, worker, end); },
            .on_output = [=, this,
                          &worker](auto line) { on_line(rank, worker, Stream::kOutput, line); },
            .on_error = [=, this,
                         &worker](auto line) { on_line(rank, worker, Stream::kError, line); },
            .is_backed_up = [this] { return reporter_.is_backed_up(); },
            .on_start = [=, this,
                         &worker](const auto& failure) { on_start(rank, worker, failure); }},
        worker.table ? &worker.table->table() : nullptr,
        worker.table && options_.settings.crowded ? std::optional(rank) : std::nullopt);
  } catch (const std::runtime_error& error) {
    return give_up(rank, error.what());
  }
  for (const ToWorker& message : std::exchange(worker.unsent, {})) worker.process->send(message);
}

void Workers::on_start(Rank rank, const Worker& worker, const std::string& failure) {
  failure.empty() ? offer_to_out_of_memory_killer(worker.process->pid()) : give_up(rank, failure);
}

bool Workers::is_launching() const {
  return std::ranges::any_of(running_, [](const auto& one) { return !one.second.has_started(); });
}

std::uint64_t Workers::memory_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, worker] : running_) {
    if (worker.has_started()) bytes += private_memory_bytes(worker.process->pid());
  }
  return bytes;
}

// The cause may be this machine's alone, so it is judged as a crash is.
void Workers::give_up(Rank rank, std::string_view why) {
  const input::WorkerEnded ended{.rank = rank, .how = fmt::format("could not be started: {}", why)};
  running_.erase(rank);
  asio::post(loop_, [=, this] {
    if (!running_.contains(rank)) on_input_(ended);
  });
}

void Workers::stop(Rank rank) {
  const auto ended = running_.extract(rank);
  if (!ended) return;
  if (ended.mapped().process) ended.mapped().process->flush_lines();
  if (output_recorder_) output_recorder_->note_kill(rank);
  stacks_.forget(rank);
  held_saves_.release(rank);
  gauge_.forget(rank);
  add(spent_by_ended_[rank], ended.mapped().spent);
}

void Workers::stop_all() {
  while (!running_.empty()) stop(running_.begin()->first);
}

pid_t Workers::process_of(Rank rank) const {
  const auto found = running_.find(rank);
  return found != running_.end() && found->second.process ? found->second.process->pid() : 0;
}

void Workers::examine(Rank rank) {
  const pid_t process = process_of(rank);
  if (process == 0) return;
  if (!is_held_by_a_debugger(process)) return stacks_.ask(rank, process);
  asio::post(loop_, [=, this] {
    if (process_of(rank) == process)
      on_input_(input::WorkerSaid{rank, from_worker::AwaitsCommand{}});
  });
}

void Workers::show_unprinted() {
  for (const auto& [rank, text] : std::exchange(unprinted_, {})) {
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);)
      reporter_.relay(options_.settings.shape.pod_of(rank), rank, line);
  }
}

void Workers::tell(Rank rank, ToWorker message) {
  const auto found = running_.find(rank);
  if (found == running_.end()) return;
  Worker& worker = found->second;
  auto* const start = std::get_if<to_worker::Start>(&message);
  if (start != nullptr && evidence_recorder_) evidence_recorder_->amend(*start);
  if (start != nullptr) start->wants_addenda = !evidence_recorder_;  // which compares all itself
  if (worker.table && worker.table->agent_side().carry(rank, message)) return;
  worker.process ? worker.process->send(message) : worker.unsent.push_back(message);
}

void Workers::collect() {
  for (auto& [rank, worker] : running_) {
    if (worker.process) worker.process->collect();
  }
  for (const auto& [seat, weak] : tables_) {
    const auto table = weak.lock();
    if (table && table->agent_side().is_due()) table->agent_side().collect();
  }
}

bool Workers::is_behind() const {
  return std::ranges::any_of(tables_, [](const auto& entry) {
    const auto table = entry.second.lock();
    return table && table->agent_side().is_behind();
  });
}

bool Workers::are_all_waiting() const {
  return std::ranges::all_of(tables_, [](const auto& entry) {
    const auto table = entry.second.lock();
    return !table || table->agent_side().keeps_all_waiting();
  });
}

void Workers::tick(Time now) {
  if (const StackRequest request = signals().stack;
      std::exchange(stack_request_, request) != request) {
    const Rank rank{rank_in(request)};
    if (const pid_t process = process_of(rank)) stacks_.ask(rank, process, request);
  }
  stacks_.tick(Time::clock::now());
  for (const auto& [seat, weak] : tables_) {
    const auto table = weak.lock();
    if (!table) continue;
    table->table().clock() = now;
    table->table().is_finishing() = is_finishing_;
    table->agent_side().tell_lead();
  }
}

void Workers::follow(const Status& status, Time now) {
  is_finishing_ = status.finishing.is_asked;
  held_saves_.set_hurried(status.is_hurried, now);
  while (const std::optional<Rank> rank = held_saves_.find_overdue(now)) release_save(*rank);
  const auto due = std::ranges::find_if(running_, [&](const auto& one) {
    const Worker& worker = one.second;
    return worker.doom &&
           (status.base_ordinal >= worker.doom->once_saved || now - worker.doomed > kLongestDoom);
  });
  if (due != running_.end()) force_rollback(due->first);
}

void Workers::release_save(Rank rank, from_worker::Addendum addendum) {
  if (auto saved = held_saves_.release(rank, std::move(addendum)))
    on_input_(input::WorkerSaid{rank, std::move(*saved)});
}

void Workers::force_rollback(Rank rank) {
  stop(rank);
  on_input_(input::WorkerEnded{rank, false, true, "was killed to force a rollback"});
}

void Workers::fail(from_worker::Fail failure) {
  if (running_.empty()) return;
  on_input_(input::WorkerSaid{running_.begin()->first, std::move(failure)});
}

void Workers::on_message(Rank rank, Worker& worker, FromWorker message) {
  if (const auto* send = std::get_if<from_worker::Send>(&message)) {
    const std::uint64_t ordinal = send->position.ordinal();
    for (const Rank sender : Range<Rank>{rank, 1 + send->followers}) {
      if (const auto found = running_.find(sender); found != running_.end()) {
        found->second.ordinal = ordinal;
      }
    }
  } else if (const auto* account = std::get_if<from_worker::Account>(&message)) {
    worker.spent = account->spent;
    gauge_.note(rank, worker.process->pid(), worker.spent);
    worker.private_bytes = account->private_bytes;
    note_progress(*account);
    return;
  } else if (evidence_recorder_ && std::holds_alternative<from_worker::Footprint>(message)) {
    evidence_recorder_->examine(rank, message);
    return;
  } else if (const auto* unprinted = std::get_if<from_worker::Unprinted>(&message)) {
    if (unprinted->is_all) unprinted_.erase(rank);
    unprinted_[rank] += unprinted->text;
    return;
  } else if (const auto* hint = std::get_if<from_worker::Hint>(&message)) {
    if (hints_.size() < kMaxHints) hints_.insert(hint->text);
    return;
  } else if (auto* saved = std::get_if<from_worker::Saved>(&message); saved && saved->pace) {
    return held_saves_.hold(rank, std::move(*saved), Time::clock::now());
  } else if (auto* addendum = std::get_if<from_worker::Addendum>(&message)) {
    return release_save(rank, std::move(*addendum));
  }
  const auto doom = evidence_recorder_ ? evidence_recorder_->examine(rank, message) : std::nullopt;
  if (doom && doom->once_saved == 0) return force_rollback(rank);
  if (doom) std::tie(worker.doom, worker.doomed) = std::pair(doom, Time::clock::now());
  if (!doom || std::holds_alternative<from_worker::Saved>(message))
    on_input_(input::WorkerSaid{rank, std::move(message)});
}

void Workers::on_line(Rank rank, Worker& worker, Stream stream, std::string_view line) {
  const std::optional<std::string_view> rest = stacks_.sift(rank, line);
  if (!rest) return;
  line = *rest;
  if (output_recorder_ && !output_recorder_->take(rank, stream, line)) return;
  reporter_.relay(options_.settings.shape.pod_of(rank), rank, line);
  if (stream == Stream::kOutput) return;
  worker.last_errors.emplace_back(line);
  if (worker.last_errors.size() > kErrorLinesKept) worker.last_errors.pop_front();
}

void Workers::on_end(Rank rank, const Worker& worker, ProcessEnd end) {
  // The job may end with this worker.
  if (stacks_.print_last(rank, [=, this, &worker] { on_end(rank, worker, end); })) return;
  const bool killed = end.signal == SIGKILL || end.signal == SIGTERM || end.signal == SIGHUP;
  input::WorkerEnded ended{rank, end.success(), killed, end.describe()};
  if (end.signal == SIGKILL) {
    // The count is the whole host's, so the kernel may have killed another program.
    const std::uint64_t before = std::exchange(out_of_memory_kills_, out_of_memory_kills());
    if (out_of_memory_kills_ > before)
      ended.how += ", perhaps for lack of memory. If so, use more machines, or a smaller problem";
  } else if (!worker.last_errors.empty()) {
    ended.how += fmt::format(": {}", fmt::join(worker.last_errors, "\n"));
  }
  if (output_recorder_) output_recorder_->note_exit(rank);
  if (worker.table) worker.table->agent_side().dismiss(rank);
  if (!killed) unprinted_.erase(rank);  // it has shown that itself
  stop(rank);
  on_input_(std::move(ended));
}

// What the program shows counts above what its loops tell. A replay does not take it back.
void Workers::note_progress(const from_worker::Account& account) {
  if (const std::optional<ShownProgress>& shown = account.shown) {
    const bool is_same_way = shown_ && shown_->start == shown->start && shown_->end == shown->end &&
                             shown_->unit == shown->unit &&
                             shown_->work_done.has_value() == shown->work_done.has_value();
    if (!is_same_way) {
      first_.reset();
      recent_.clear();
      furthest_ = {};
    }
    if (!is_same_way || shown->fraction_done() > shown_->fraction_done()) shown_ = shown;
  }
  const double fraction_done = shown_ ? shown_->fraction_done() : account.fraction_done.value_or(0);
  if (fraction_done <= furthest_.fraction_done) return;
  furthest_ = {fraction_done, std::chrono::steady_clock::now()};
  if (!first_) first_ = furthest_;
  constexpr int kMostMilestones = 32;
  const Duration age = furthest_.time - first_->time;
  const Duration span = std::min(age / 2, std::clamp(age / 10, kShortRecently, kLongRecently));
  if (recent_.empty() || furthest_.time - recent_.back().time > span / kMostMilestones)
    recent_.push_back(furthest_);
  while (recent_.size() > 1 && furthest_.time - recent_[1].time > std::max(span, kLeastTimeForPace))
    recent_.pop_front();
}

// The recent pace includes the time lost to faults, as the time to come will.
std::optional<Forecast> Workers::forecast() const {
  if (!first_) return std::nullopt;
  Forecast forecast{furthest_.fraction_done};
  const Duration elapsed = furthest_.time - recent_.front().time;
  if (elapsed >= kLeastTimeForPace) {
    const double done = furthest_.fraction_done - recent_.front().fraction_done;
    const double times_longer = std::min((1 - furthest_.fraction_done) / done, 1e6);
    forecast.time_left = std::chrono::duration_cast<Duration>(elapsed * times_longer);
  }
  return forecast;
}

void Workers::measure_memory(AgentReport& report) const {
  report.shared_memory_bytes = backed_bytes(arena_.descriptor());
  for (const auto& [seat, weak] : tables_) {
    if (const auto table = weak.lock())
      report.shared_memory_bytes += backed_bytes(table->table().file());
  }
  report.memory_bytes = report.shared_memory_bytes + private_resident_bytes();
  for (const auto& [rank, worker] : running_) report.memory_bytes += worker.private_bytes;
}

bool Workers::heed_finish() const {
  return std::ranges::any_of(tables_, [](const auto& entry) {
    const auto table = entry.second.lock();
    return table && table->table().heeds_finish();
  });
}

void Workers::describe(AgentReport& report, Time now) {
  std::map<Rank, TimeSpent> spent = spent_by_ended_;
  for (auto& [rank, worker] : running_) {
    if (!worker.has_started()) continue;
    const bool has_moved = std::exchange(worker.reported_ordinal, worker.ordinal) != worker.ordinal;
    if (has_moved || worker.moved == Time()) worker.moved = now;
    add(spent[rank], worker.spent);
    report.workers.push_back({rank, worker.process->pid(), worker.ordinal, now - worker.moved});
  }
  const auto holds_cells = [](const auto& rank) { return has_stepped_cells(rank.second); };
  report.cell_holders = static_cast<std::uint32_t>(std::ranges::count_if(spent, holds_cells));
  for (const auto& rank : spent) {
    if (report.cell_holders == 0 || holds_cells(rank)) add(report.spent, rank.second);
  }
  measure_memory(report);
  report.forecast = forecast();
  report.shown = shown_;
  report.hints = hints_;
  report.stacks = stacks_.answers();
}

}  // namespace polder
