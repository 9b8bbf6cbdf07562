#include "cli/remote/relay.hpp"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/disk/lock.hpp"
#include "agent/host.hpp"
#include "agent/output/history_file.hpp"
#include "agent/output/receipt.hpp"
#include "agent/signals.hpp"
#include "cli/launch/detach.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/remote/file_courier.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/remote/stay.hpp"
#include "cli/remote/streams.hpp"
#include "cli/remote/wire.hpp"
#include "cli/status/job_status.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"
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
constexpr Duration kSendingLookGap = 1ms;
constexpr std::size_t kMaxLinesBytes = std::size_t{256} << 10;
constexpr std::uint64_t kMaxUnhandledBytes = 8 * kMaxLinesBytes;

class Relay {
 public:
  Relay(Wire& wire, Order order) : wire_(wire), order_(std::move(order)) {}

  void run();

 private:
  std::string open_ledger();
  void mention_other_saves(int messages) const;
  void start_agent();
  void find_agent();
  bool agent_is_alive();
  void heed_requests(Duration patience);
  void take(const Signal& signal);
  void take(const Delivery& delivery);
  void take(const PartReceipt& receipt) { files_.value().take(receipt); }
  void take(const HostRoster& roster);
  void take(const Farewell&) { is_dismissed_ = true; }
  void kill_if_due() const;
  bool is_backed_up(Stream stream) const;
  void show_life(Duration patience);
  bool pass_on_lines(Stream stream, bool to_the_end);
  void pass_on_end_of_lines();
  void pass_on_report();
  Duration pass_on_files();
  std::optional<JobId> job_found_finished() const;
  std::string pass_on_last_files();
  void pass_on_the_rest();
  bool is_unheard() const { return Time::clock::now() > heard_.load() + kOrphanSilence; }
  void outlive_agent();
  bool has_seen_the_job_end() const;
  void release_allocation(const std::stop_token& stop) const;
  void take_leave();

  Wire& wire_;
  Order order_;
  fs::path disk_;
  pid_t agent_ = 0;  // zero once it has ended
  std::optional<ReceiptFile> receipts_;
  Delivery delivery_;
  std::optional<FileCourier> files_;
  std::optional<HostRoster> roster_;
  std::string report_;
  bool has_started_ = false;  // the agent's run
  bool is_dismissed_ = false;
  std::atomic<Time> heard_ = Time::clock::now();
  Time report_due_;
  std::optional<Time> kill_due_;  // at the latest
};

// It lists the whole folder, which may take long. A signal is left unread, for the agent.
std::string Relay::open_ledger() {
  if (order_.collect.empty() || fs::exists(fs::path(order_.collect) / order_.marker)) return "";
  auto opening = std::async(std::launch::async, &FileCourier::open_ledger, &files_.emplace(order_));
  while (opening.wait_for(kReportGap) != std::future_status::ready) {
    wire_.send(News(Lines{Stream::kMessages, ""}));
  }
  return opening.get();
}

// The user may have meant to resume one of them. The line is no reason to give up the run.
void Relay::mention_other_saves(int messages) const {
  if (order_.new_job || fs::exists(disk_ / kRecordFile)) return;
  for (const fs::path& job : other_saved_jobs(order_.scratch, order_.owner)) {
    std::ignore =
        write_fully(messages, fmt::format("polder: {} holds an unfinished save of --dir {}, which "
                                          "only a run with that --dir resumes\n",
                                          order_.name, job.string()));
  }
}

void Relay::start_agent() {
  std::error_code error;
  fs::current_path(order_.working_directory, error);
  if (error) {
    throw UsageError(fmt::format("cannot enter {}: {}. Start from a folder that every host has",
                                 order_.working_directory, error.message()));
  }
  if (!order_.saved_file.empty() && !fs::exists(fs::path(order_.scratch) / order_.saved_file)) {
    throw UsageError(
        "it does not see the save that the job made on one host. Resume it there, or with a --dir "
        "that all hosts share and no --scratch, or pass --start-over");
  }
  const std::string ledger = open_ledger();
  disk_ = claim_disk(order_.scratch, {order_.owner, order_.run, order_.name, order_.job,
                                      order_.discarded, order_.command, order_.former_owner});
  remove_report(disk_);
  write_durably(disk_ / kKeyFile, order_.key);
  const std::vector<Descriptor> streams = begin_streams(disk_, order_);
  mention_other_saves(streams[index(Stream::kMessages)].get());
  receipts_.emplace(disk_);
  ResultsRequestFile::renew(disk_, files_.has_value());
  for (const auto& [name, value] : order_.environment) ::setenv(name.c_str(), value.c_str(), 1);

  std::vector<std::string> command{own_program(),
                                   "run",
                                   "--name=" + order_.name,
                                   "--dir=" + disk_.string(),
                                   "--job-dir=" + disk_.string(),
                                   "--key=" + (disk_ / kKeyFile).string()};
  if (order_.workers_on_host > usable_cores()) command.emplace_back("--crowded");
  command.insert(command.end(), order_.flags.begin(), order_.flags.end());
  command.emplace_back("--");
  command.insert(command.end(), order_.program.begin(), order_.program.end());
  wire_.send(News(Placed{disk_, ledger, read_roster(order_)}));
  pass_on_end_of_lines();
  agent_ = detach(command, {.output = streams[index(Stream::kOutput)].get(),
                            .error = streams[index(Stream::kMessages)].get()});
}

void Relay::find_agent() {
  disk_ = order_.disk;
  if (!order_.collect.empty()) files_.emplace(order_);
  const std::optional<AgentReport> report = read_report(disk_);
  if (report && report->member.name != order_.name) {
    throw UsageError("it was lost, and its folder is in other use");
  }
  if (!report) return;
  receipts_.emplace(disk_);
  if (DirectoryLock::is_held(disk_)) agent_ = report->pid;
}

bool Relay::agent_is_alive() {
  if (agent_ == 0) return false;
  kill_if_due();
  const bool is_child = order_.disk.empty();
  if (is_child ? ::waitpid(agent_, nullptr, WNOHANG) == 0 : DirectoryLock::is_held(disk_)) {
    return true;
  }
  ::killpg(std::exchange(agent_, 0), SIGKILL);  // its program's children
  return false;
}

void Relay::heed_requests(Duration patience) {
  for (const std::string& message : wire_.receive(patience).messages) {
    std::visit([this](const auto& request) { take(request); }, decode<Request>(message));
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

void Relay::take(const Delivery& delivery) {
  delivery_ = delivery;
  if (receipts_)
    receipts_->write({delivery.printed_bytes, delivery.error, Time::clock::now(),
                      delivery.handled.at(index(Stream::kMessages))});
}

void Relay::take(const HostRoster& roster) {
  roster_ = roster;
  keep_roster(order_, roster);
}

bool Relay::is_backed_up(Stream stream) const {
  return order_.offsets.at(index(stream)) >
         delivery_.handled.at(index(stream)) + kMaxUnhandledBytes;
}

void Relay::show_life(Duration patience) {
  wire_.send(News(Lines{Stream::kMessages, ""}));
  heed_requests(patience);
}

// Whole lines, if it can, so that those of several machines never mix. False if there were none.
bool Relay::pass_on_lines(Stream stream, bool to_the_end) {
  std::uint64_t& offset = order_.offsets.at(index(stream));
  const fs::path path = disk_ / kStreamFiles.at(index(stream));
  std::error_code missing;
  std::uint64_t size = fs::file_size(path, missing);
  if (missing) return false;
  std::ifstream file(path);
  std::uint64_t skipped = 0;
  if (stream == Stream::kEvents) {
    skipped = seek_in_history(file, offset) - offset;
    size += offset - file.tellg();
  } else {
    skipped = size > offset ? released_bytes(path, offset) : 0;
    file.seekg(static_cast<std::streamoff>(offset + skipped));
    size -= std::min(size, skipped);
  }
  if (size <= offset) return false;
  LineOrigin from;
  if (stream == Stream::kOutput && receipts_) {
    const std::uint64_t start = offset + skipped;
    for (const LineOrigin& origin : origins_of_output(disk_)) {
      if (origin.offset <= start) from = {start, origin.run, origin.place + start - origin.offset};
      if (origin.offset > start) size = std::min(size, origin.offset - skipped);
    }
  }
  std::string text(std::min<std::uint64_t>(size - offset, kMaxLinesBytes), '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (stream != Stream::kEvents && released_bytes(path, offset) != skipped) return true;
  const std::size_t whole = text.rfind('\n') + 1;
  if (whole > 0 || (!to_the_end && text.size() < kMaxLinesBytes)) text.resize(whole);
  if (text.empty()) return false;
  offset += skipped + text.size();
  wire_.send(News(Lines{stream, std::move(text), from.run, from.place, skipped}));
  return true;
}

void Relay::pass_on_end_of_lines() {
  if (const std::optional<Lines> end = end_of_recorded_lines(disk_)) wire_.send(News(*end));
}

void Relay::pass_on_report() {
  report_due_ = Time::clock::now() + kReportGap;
  std::string report = read_report_file(disk_);
  if (report.empty() || report == report_) return;
  report_ = std::move(report);
  const auto parsed = files_ || !has_started_ ? parse_report(report_) : std::nullopt;
  const std::optional<JobId> job = parsed ? parsed->status.job : std::nullopt;
  if (job && !std::exchange(has_started_, true)) {
    give_to_owner(disk_, order_.owner);
    note_circumstances(disk_, order_.circumstances);
    // The key was written as the agent was started, perhaps by another relay.
    note_arrival(order_, *job, stamp_of(disk_ / kKeyFile).value_or(FileStamp()).modified);
    if (roster_) keep_roster(order_, *roster_);
  }
  wire_.send(News(Report{report_}));
  if (job && files_) files_->note_agent(*job, parsed->member.id);
}

// One part at a time, so that a large file holds up neither lines nor reports. Returns how long the
// next can wait.
Duration Relay::pass_on_files() {
  const std::optional<News> news = files_ ? files_->next_message() : std::nullopt;
  if (!news) return files_ && files_->is_in_round() ? kSendingLookGap : kLookGap;
  wire_.send(*news);
  return 0ms;
}

// No report names a job that had already finished. This host may last have had an earlier one.
std::optional<JobId> Relay::job_found_finished() const {
  const std::optional<Stay> stay = read_stay(order_);
  if (has_started_ || !roster_ || !stay || stay->job != roster_->job) return std::nullopt;
  const std::optional<Ending> ending = read_report(disk_).value_or(AgentReport()).ending;
  const bool is_finished =
      roster_->is_finished || (ending && ending->outcome == Outcome::kFinished);
  return is_finished ? std::optional(stay->job) : std::nullopt;
}

// Returns why some file has no receipt.
std::string Relay::pass_on_last_files() {
  if (!files_) return "";
  if (const std::optional<JobId> job = job_found_finished()) files_->note_agent(*job, {});
  files_->note_end_of_agent();
  for (Time sign_due; !wire_.is_closed(); heed_requests(pass_on_files())) {
    if (const std::optional<std::string> failure = files_->outcome()) return *failure;
    if (Time::clock::now() < sign_due) continue;
    show_life(0ms);
    sign_due = Time::clock::now() + kReportGap;
  }
  return "its connection has ended";
}

void Relay::pass_on_the_rest() {
  for (const Stream stream : Range<Stream>{{}, kStreamFiles.size()}) {
    while (!wire_.is_closed() && (is_backed_up(stream) || pass_on_lines(stream, true))) {
      if (is_backed_up(stream)) show_life(kReportGap);
    }
  }
  // Or the next relay would pass the kept lines on again.
  while (!wire_.is_closed() && receipts_ && delivery_.error == 0 &&
         delivery_.printed_bytes <
             std::min(receipts_->kept_bytes(), order_.offsets.at(index(Stream::kOutput)))) {
    show_life(kReportGap);
  }
  pass_on_end_of_lines();
  pass_on_report();
}

// Slurm kills what is left of a step whose task has ended, and an agent needs no connection.
void Relay::outlive_agent() {
  if (wire_.is_closed()) files_.reset();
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
    if (Time::clock::now() < due || !is_unheard()) continue;
    release_if_orphaned(may_requeue);
    due = Time::clock::now() + kSlurmGap;
  }
}

void Relay::take_leave() {
  if (wire_.is_closed() || (signals().terminate && is_unheard())) return;
  pass_on_the_rest();
  note_departure(order_, has_started_);
  wire_.send(News(Ended{.left_behind = pass_on_last_files()}));
}

void Relay::run() {
  if (order_.only_surveys) return wire_.send(survey_scratch(order_.scratch));
  order_.disk.empty() ? start_agent() : find_agent();
  if (files_) files_->start(disk_);
  while (agent_is_alive() && !wire_.is_closed()) {
    bool is_busy = false;
    for (const Stream stream : Range<Stream>{{}, kStreamFiles.size()}) {
      is_busy |= !is_backed_up(stream) && pass_on_lines(stream, false);
    }
    if (Time::clock::now() >= report_due_) pass_on_report();
    const Duration patience = pass_on_files();
    heed_requests(is_busy ? 0ms : patience);
  }
  if (is_in_a_step() || kill_due_) outlive_agent();
  if (!was_launched_from_a_node() || !has_seen_the_job_end()) return take_leave();
  const std::jthread releaser(std::bind_front(&Relay::release_allocation, this));
  take_leave();
  while (!is_dismissed_ && !signals().terminate)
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
    Relay(wire, decode<Order>(messages.front())).run();
  } catch (const Malformed&) {
    wire.send(News(Ended{"it has another version of Polder"}));
  } catch (const std::runtime_error& error) {
    wire.send(News(Ended{error.what()}));
  }
  return 0;
}

}  // namespace polder::remote
