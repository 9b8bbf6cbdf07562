#include "agent/output/reporter.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "agent/host.hpp"
#include "agent/output/history_file.hpp"
#include "agent/signals.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxUnwrittenBytes = std::size_t{256} << 10;
constexpr std::uint64_t kMaxUnshownBytes = std::uint64_t{16} << 20;
constexpr Duration kReceiptLookGap = std::chrono::milliseconds(10);

std::string history_line(const effect::Note& note, const std::string& machine, WallTime time) {
  nlohmann::ordered_json event{
      {"time", std::chrono::duration<double>(time.time_since_epoch()).count()},
      {"kind", note.kind},
      {"pod", nullptr},
      {"by", machine},
      {"text", note.text}};
  if (note.pod) event["pod"] = index(*note.pod);
  for (const auto& [name, number] : note.numbers) event[name] = number;
  return event.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

Reporter::Reporter(const AgentOptions& options)
    : directory_(options.directory),
      history_(options.job_directory.value_or(directory_) / kHistoryFile),
      messages_(STDERR_FILENO, history_.parent_path() / kUnreadMessagesFile,
                LineSink::Divert::kOnAnyFailure, [] { return signals().kill.load(); }) {
  if (options.job_directory == directory_) receipts_.emplace(directory_);
}

bool Reporter::is_backed_up() const { return unwritten_bytes_ > kMaxUnwrittenBytes; }

void Reporter::say(const std::string& message) { show("polder: " + message); }

void Reporter::relay(Pod pod, Rank rank, std::string_view line) {
  show(fmt::format("[pod {} rank {}] {}", index(pod), index(rank), line));
}

void Reporter::show(std::string line) {
  if (echoes_.admits(line, Time::clock::now())) write(std::move(line));
}

void Reporter::write(std::string line) {
  line.push_back('\n');
  unwritten_bytes_ += line.size();
  terminal_.add([this, line = std::move(line)] {
    messages_.write(line);
    if (receipts_) bound_relayed_messages();
    unwritten_bytes_ -= line.size();
  });
}

// A slow reader is waited for. With no launcher in reach, the oldest go.
void Reporter::bound_relayed_messages() const {
  const std::uint64_t size = std::max<off_t>(::lseek(STDERR_FILENO, 0, SEEK_CUR), 0);
  if (size <= kMaxUnshownBytes) return;
  const std::uint64_t excess = size - kMaxUnshownBytes;
  for (Receipt receipt = receipts_.value().read();
       receipt.shown_bytes < excess && !receipt.is_silent() && !signals().kill;
       receipt = receipts_->read()) {
    std::this_thread::sleep_for(kReceiptLookGap);
  }
  release_front(STDERR_FILENO, excess);
}

void Reporter::record(effect::Note note, std::string machine) {
  disk_.add([this, note = std::move(note), machine = std::move(machine),
             time = std::chrono::system_clock::now()] {
    append_to_history(history_, history_line(note, machine, time));
  });
}

void Reporter::publish(AgentReport report) {
  disk_.add([this, report = std::move(report), number = ++newest_report_] {
    if (number != newest_report_) return;
    if (!write_report(directory_, report) && report.ending) {
      write("polder: " + report.ending->reason);
    }
    memory_is_short_ = !report.workers.empty() && available_memory_bytes() < kMemoryReserveBytes;
  });
}

}  // namespace polder
