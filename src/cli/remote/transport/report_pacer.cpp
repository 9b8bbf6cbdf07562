#include "cli/remote/transport/report_pacer.hpp"

namespace polder::remote {
namespace {

constexpr Duration kFiguresGap = std::chrono::seconds(1);

// All that somebody may wait for.
auto standing_of(const AgentReport& report) {
  const Status& status = report.status;
  std::vector<pid_t> workers;
  for (const WorkerReport& worker : report.workers) workers.push_back(worker.pid);
  return std::tuple(report.member, report.holdup, report.keeper, status.started, status.run,
                    status.pod, status.exclusion.has_value(), workers);
}

}  // namespace

std::optional<AgentReport> ReportPacer::pick(AgentReport report, Time now) {
  const bool has_news = standing_of(std::exchange(last_, report)) != standing_of(report);
  if (report.leads_a_pod() || report.left || report.ending) return report;
  if (!has_news && now < figures_due_) return std::nullopt;
  figures_due_ = now + kFiguresGap;
  report.status.pods.clear();
  return report;
}

}  // namespace polder::remote
