#include "cli/remote/transport/relay.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/host.hpp"
#include "agent/signals.hpp"
#include "cli/launch/detach.hpp"
#include "cli/launch/network_choice.hpp"
#include "cli/remote/lines/relay_lines.hpp"
#include "cli/remote/relay_disk.hpp"
#include "cli/remote/results/relay_results.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/report_pacer.hpp"
#include "cli/remote/transport/sole_relay.hpp"
#include "cli/remote/transport/wire.hpp"
#include "cli/status/job_status.hpp"
#include "files/results/request_file.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// No save counts before the lines ahead of it are passed on, so this is short.
constexpr Duration kLookGap = 10ms;
constexpr Duration kReportGap = 100ms;
constexpr Duration kOrphanSilence = 3s;  // a stand-in speaks every second
constexpr Duration kSlurmGap = 10s;

// A host's own idea of a name comes first, as it may lead to a faster network than the launcher's.
std::string join_flag(const std::vector<Founder>& founders) {
  std::vector<std::string> addresses;
  for (const auto& [host, ip, port] : founders)
    addresses.push_back(format_address({local_ip_towards(host) ? host : ip, port}));
  return fmt::format("--join={}", fmt::join(addresses, ","));
}

template <typename Message>
Message understand(const std::string& bytes) {
  try {
    return decode<Message>(bytes);
  } catch (const Malformed&) {
    throw UsageError("it has another version of Polder");
  }
}

void enter_surroundings(const Order& order) {
  std::error_code error;
  fs::current_path(order.working_directory, error);
  if (error) {
    throw UsageError(fmt::format("cannot enter {}: {}. Start from a folder that every host has",
                                 order.working_directory, error.message()));
  }
  for (const auto& [name, value] : order.environment) ::setenv(name.c_str(), value.c_str(), 1);
}

Survey survey_for(const Order& order) {
  Survey survey = survey_scratch(order.scratch);
  try {
    if (!order.program.empty()) {
      enter_surroundings(order);
      find_program(order.program.front());
    }
    survey.addresses[order.host] = order.network.empty() ? "" : own_ip_on(order.network);
  } catch (const UsageError& error) {
    survey.obstacles[order.host] = error.what();
  }
  return survey;
}

class Relay {
 public:
  Relay(Wire& wire, Order order) : wire_(wire), order_(std::move(order)) {}

  void run();

 private:
  void start_agent();
  void find_agent();
  bool agent_is_alive();
  void heed_requests(Duration patience);
  void take(const Signal& signal);
  void take(StackRequest request) const {
    if (agent_ != 0) ask_for_stack(agent_, request);
  }
  void take(const Delivery& delivery) { lines_.take(delivery); }
  void take(const ResultsOrder& order) { results_.take(order); }
  void take(const Farewell&) { is_dismissed_ = true; }
  void kill_if_due() const;
  void show_life(Duration patience);
  void pass_on_report(Time now);
  bool is_unheard() const { return Time::clock::now() > heard_.load() + kOrphanSilence; }
  void outlive_agent();
  bool has_seen_the_job_end() const;
  void release_allocation(const std::stop_token& stop) const;
  void take_leave();

  Wire& wire_;
  Order order_;
  fs::path disk_;
  pid_t agent_ = 0;  // zero once it has ended
  FolderWatch watch_;
  RelayLines lines_{wire_, order_};
  RelayResults results_{wire_, order_};
  ReportPacer pacer_;
  std::string report_;        // the last that was passed on
  bool has_started_ = false;  // the agent's run
  bool is_dismissed_ = false;
  std::atomic<Time> heard_ = Time::clock::now();
  Time report_due_;
  std::optional<Time> kill_due_;  // at the latest
};

void Relay::start_agent() {
  enter_surroundings(order_);
  require_saved_file(order_);
  results_.open_folder();
  disk_ = claim_disk_for(order_);
  remove_report(disk_);
  write_durably(disk_ / kKeyFile, order_.key);
  gather_kept_lines(order_, disk_);
  const std::vector<Descriptor> streams = lines_.begin(disk_);
  mention_other_saves(order_, disk_, streams[index(Stream::kMessages)].get());
  results_.instruct(disk_);

  std::vector<std::string> command{own_program(),
                                   "run",
                                   "--name=" + order_.name,
                                   "--dir=" + disk_.string(),
                                   "--job-dir=" + disk_.string(),
                                   "--key=" + (disk_ / kKeyFile).string()};
  if (order_.workers_on_host > usable_cores()) command.emplace_back("--crowded");
  command.insert(command.end(), order_.flags.begin(), order_.flags.end());
  if (!order_.founders.empty()) command.push_back(join_flag(order_.founders));
  command.emplace_back("--");
  command.insert(command.end(), order_.program.begin(), order_.program.end());
  wire_.send(News(Placed{disk_, results_.greeting()}));
  lines_.pass_on_end();
  agent_ = detach(command, {.output = streams[index(Stream::kOutput)].get(),
                            .error = streams[index(Stream::kMessages)].get()});
}

void Relay::find_agent() {
  disk_ = order_.disk;
  const std::optional<AgentReport> report = read_report(disk_);
  if (report && report->member.name != order_.name) {
    throw UsageError("it was lost, and its folder is in other use");
  }
  lines_.find_again(disk_, report.has_value());
  if (report && DirectoryLock::is_held(disk_)) agent_ = report->pid;
}

bool Relay::agent_is_alive() {
  if (agent_ == 0) return false;
  kill_if_due();
  const bool is_child = order_.disk.empty();
  if (is_child ? ::waitpid(agent_, nullptr, WNOHANG) == 0
               : !watch_.may_have_changed(kLockFile) || DirectoryLock::is_held(disk_)) {
    return true;
  }
  ::killpg(std::exchange(agent_, 0), SIGKILL);  // its program's children
  return false;
}

void Relay::heed_requests(Duration patience) {
  for (const std::string& message : wire_.receive(patience).messages) {
    std::visit([this](const auto& request) { take(request); }, understand<Request>(message));
    heard_ = Time::clock::now();
  }
}

void Relay::take(const Signal& signal) {
  if (agent_ == 0) return;
  if (signal.number == SIGKILL) kill_due_ = kill_due_.value_or(Time::clock::now() + kLastWords);
  kill_if_due();
  ::kill(agent_, signal.number == SIGKILL ? SIGUSR2 : signal.number);
}

void Relay::kill_if_due() const {
  if (!kill_due_) return;
  const JobStatus job = read_job_status(disk_).value_or(JobStatus());
  if (Time::clock::now() > *kill_due_ || std::ranges::none_of(job.machines, has_lines_to_note))
    ::kill(-agent_, SIGKILL);
}

void Relay::show_life(Duration patience) {
  wire_.send(News(Lines{Stream::kMessages, ""}));
  heed_requests(patience);
}

void Relay::pass_on_report(Time now) {
  report_due_ = now + kReportGap;
  std::string report = read_report_file(disk_);
  if (report.empty() || report == report_) return;
  const std::optional<AgentReport> whole = parse_report(report);
  // Spares may make up for this host.
  if (whole && whole->ending && whole->ending->outcome == Outcome::kRefused &&
      whole->ending->was_alone)
    throw UsageError(whole->ending->reason);
  const auto picked = whole ? pacer_.pick(*whole, now) : std::nullopt;
  if (!picked) return;
  report_ = std::move(report);
  const bool had_started = has_started_;
  if (picked->status.job && !std::exchange(has_started_, true)) note_start_on(disk_, order_);
  wire_.send(News(Report{format_report(*picked)}));
  if (const auto found = had_started ? std::nullopt : job_in(*picked)) results_.take(*found);
}

// Slurm kills what is left of a step whose task has ended, and an agent needs no connection.
void Relay::outlive_agent() {
  if (wire_.is_closed()) results_.give_up();
  while (agent_is_alive()) std::this_thread::sleep_for(kReportGap);
}

bool Relay::has_seen_the_job_end() const {
  const std::optional<AgentReport> report = read_report(disk_);
  return report && report->status.pod && report->ending && !report->ending->was_alone &&
         report->ending->outcome != Outcome::kUnknown;
}

// On a thread of its own, since a dead launcher may block the wire. The first wait lets the other
// agents exit.
void Relay::release_allocation(const std::stop_token& stop) const {
  const bool may_requeue =
      !read_report(disk_).value_or(AgentReport()).ending.value_or(Ending()).was_asked;
  for (Time due = Time::clock::now() + kSlurmGap; !stop.stop_requested();) {
    std::this_thread::sleep_for(kLookGap);
    if (Time::clock::now() < due || !is_unheard() || has_stood_down()) continue;
    release_if_orphaned(may_requeue);
    due = Time::clock::now() + kSlurmGap;
  }
}

void Relay::take_leave() {
  if (wire_.is_closed() || (signals().terminate && is_unheard())) return;
  lines_.pass_on_the_rest([this] { show_life(kReportGap); });
  pacer_ = {};
  pass_on_report(Time::clock::now());
  wire_.send(News(
      Ended{.left_behind = results_.take_leave(std::bind_front(&Relay::heed_requests, this))}));
}

void Relay::run() {
  if (order_.only_surveys) return wire_.send(survey_for(order_));
  become_sole_relay(order_);
  if (const auto stop = order_.disk.empty() ? end_earlier_runs(order_) : std::nullopt) {
    wire_.send(News(Report{*stop}));
    return wire_.send(News(Ended{}));
  }
  order_.disk.empty() ? start_agent() : find_agent();
  watch_.begin(disk_);
  results_.start(disk_, agent_ != 0);
  while (agent_is_alive() && !wire_.is_closed()) {
    const bool is_busy = lines_.pass_on(watch_);
    if (const Time now = Time::clock::now();
        now >= report_due_ && watch_.may_have_changed(kReportFile))
      pass_on_report(now);
    if (watch_.may_have_changed(results::kRequestFile)) results_.note_request();
    const Duration patience = std::min(results_.pass_on(), kLookGap);
    heed_requests(is_busy ? 0ms : patience);
  }
  if (is_in_a_step() || kill_due_) outlive_agent();
  if (!was_launched_from_a_node() || has_stood_down() || !has_seen_the_job_end())
    return take_leave();
  const std::jthread releaser(std::bind_front(&Relay::release_allocation, this));
  take_leave();
  while (!is_dismissed_ && !signals().terminate && !has_stood_down())
    wire_.is_closed() ? std::this_thread::sleep_for(kReportGap) : heed_requests(kReportGap);
}

}  // namespace

int run_relay() {
  // Slurm signals every process of a step, and the agent's last lines and files are yet to come.
  catch_signals();
  Wire wire(STDIN_FILENO, STDOUT_FILENO);
  std::vector<std::string> messages;
  while (messages.empty() && !wire.is_closed()) messages = wire.receive(1s).messages;
  if (messages.empty()) throw UsageError("`polder relay` is for `polder run` to start");
  try {
    Relay(wire, understand<Order>(messages.front())).run();
  } catch (const std::runtime_error& error) {
    wire.send(News(Ended{error.what()}));
  }
  return 0;
}

}  // namespace polder::remote
