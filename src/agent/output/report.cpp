#include "agent/output/report.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "agent/disk/folder.hpp"
#include "model/codec.hpp"
#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "protocol/membership/roster.hpp"

namespace polder {

template <class Archive>
void serialize(Archive& archive, PodStatus& pod) {
  archive(pod.view, pod.position, pod.saved, pod.is_protected, pod.recovering, pod.start);
}

template <class Archive>
void serialize(Archive& archive, Status& status) {
  archive(status.started, status.pod, status.is_root, status.resumed_from, status.saved,
          status.job_save, status.pods, status.log_bytes, status.log_memory_bytes,
          status.log_budget_bytes, status.exclusion, status.job, status.run, status.finishing,
          status.figures, status.straggler, status.base_ordinal);
}

namespace {

std::string checksum_of(std::string_view content) {
  return encode(digest_of(std::as_bytes(std::span(content)))).header;
}

// None if the file is damaged, as after a power cut.
std::optional<std::string_view> content_of(std::string_view file) {
  const auto content = file.substr(std::min(file.size(), sizeof(Digest)));
  return file.starts_with(checksum_of(content)) ? std::optional(content) : std::nullopt;
}

}  // namespace

bool AgentReport::leads_a_pod() const {
  if (!status.pod || index(*status.pod) >= status.pods.size()) return false;
  const PodView& view = status.pods[index(*status.pod)].view;
  return !view.seats.empty() && leader_of(view).id == member.id;
}

std::string format_report(const AgentReport& report) {
  const std::string content = encode(report).header;
  return checksum_of(content) + content;
}

bool write_report(const std::filesystem::path& directory, const AgentReport& report) {
  const std::filesystem::path draft = directory / kReportDraftFile;
  std::ofstream file(draft, std::ios::binary);
  file << format_report(report);
  file.close();
  if (!file.fail()) return std::rename(draft.c_str(), (directory / kReportFile).c_str()) == 0;
  // A full disk is itself a reason to end.
  return report.ending && overwrite_report(directory, report);
}

bool overwrite_report(const std::filesystem::path& directory, const AgentReport& report) {
  const std::string content = format_report(report);
  const Descriptor file(::open((directory / kReportFile).c_str(), O_RDWR | O_CLOEXEC));
  return ::posix_fallocate(file.get(), 0, std::ssize(content)) == 0 &&
         ::pwrite(file.get(), content.data(), content.size(), 0) == std::ssize(content) &&
         ::ftruncate(file.get(), std::ssize(content)) == 0;
}

std::string read_report_file(const std::filesystem::path& directory) {
  try {
    return read_file(directory / kReportFile);
  } catch (const std::system_error&) {
    return "";
  }
}

std::optional<AgentReport> read_report(const std::filesystem::path& directory) {
  return parse_report(read_report_file(directory));
}

std::optional<AgentReport> parse_report(std::string_view file) {
  try {
    const std::optional<std::string_view> content = content_of(file);
    return content ? std::optional(decode<AgentReport>(*content)) : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;  // of another version
  }
}

void remove_report(const std::filesystem::path& directory) {
  std::error_code ignored;
  if (content_of(read_report_file(directory)))
    std::filesystem::remove(directory / kReportFile, ignored);
}

bool has_report_of_another_version(const std::filesystem::path& directory) {
  const std::string file = read_report_file(directory);
  return content_of(file) && !parse_report(file);
}

void add(TimeSpent& sum, const TimeSpent& more, int times) {
  sum.waiting.resize(std::max(sum.waiting.size(), more.waiting.size()));
  for (std::size_t level = 0; level < more.waiting.size(); ++level) {
    sum.waiting[level] += times * more.waiting[level];
  }
  sum.reading += times * more.reading;
  sum.saving += times * more.saving;
  sum.restoring += times * more.restoring;
  sum.total += times * more.total;
  sum.effort.useful_cells += times * more.effort.useful_cells;
  sum.effort.repeated_cells += times * more.effort.repeated_cells;
  sum.effort.stepping += times * more.effort.stepping;
  sum.effort.stepping_cores += times * more.effort.stepping_cores;
  sum.effort.stepping_cpu += times * more.effort.stepping_cpu;
  sum.effort.packing += times * more.effort.packing;
  sum.effort.planning += times * more.effort.planning;
  sum.effort.waiting += times * more.effort.waiting;
}

bool is_resumable(const Ending& ending) {
  if (ending.outcome == Outcome::kRefused) return ending.may_pass && !ending.was_asked;
  return (ending.outcome == Outcome::kHalted || ending.outcome == Outcome::kUnknown) &&
         !ending.was_asked;
}

}  // namespace polder
