#include "protocol/leaders/member_reports.hpp"

namespace polder {

void MemberReports::receive(MachineId from, Report report) {
  Report& known = reports_[from];
  if (report.standing != known.standing || report.standing.condition.pressed)
    context_.stirred = true;
  known = std::move(report);
}

bool MemberReports::is_complete() const {
  return std::ranges::all_of(machines_, [&](const Member& m) { return reports_.contains(m.id); });
}

std::map<std::uint64_t, Stock> MemberReports::holdings(const Save& base) const {
  std::map<std::uint64_t, Stock> found;
  for (const auto& [id, report] : reports_) {
    for (const Holding& holding : report.standing.images) {
      if (!context_.must_keep(holding.save, base)) continue;
      Stock& stock = found[ordinal(holding.save)];
      stock.save = holding.save;
      stock.holders[holding.seat].insert(id);
    }
  }
  return found;
}

std::set<std::uint64_t> MemberReports::copied() const {
  std::set<std::uint64_t> copied;
  for (const auto& [id, report] : reports_) {
    copied.insert(report.standing.copied.begin(), report.standing.copied.end());
  }
  return copied;
}

Condition MemberReports::condition() const {
  Condition condition = of(machines_.front()).standing.condition;
  for (const Member& machine : machines_) condition.include(of(machine).standing.condition);
  if (context_.decisions.job_save > Superstep{} && !agree_on_placement())
    condition.files_whole = false;
  return condition;
}

bool MemberReports::agree_on_placement() const {
  return all([&](const Report& report) {
    return report.standing.condition.placement ==
           of(machines_.front()).standing.condition.placement;
  });
}

Burden MemberReports::burden() const {
  Burden burden;
  for (const auto& [id, report] : reports_) burden.include(report.burden);
  return burden;
}

bool MemberReports::do_all_wait() const {
  return std::ranges::all_of(reports_, [](const auto& entry) { return entry.second.waits; });
}

std::vector<Member> MemberReports::members_that_say(bool Report::Standing::*word) const {
  std::vector<Member> found;
  for (const Member& machine : machines_) {
    const auto report = reports_.find(machine.id);
    if (report != reports_.end() && report->second.standing.*word) found.push_back(machine);
  }
  return found;
}

}  // namespace polder
