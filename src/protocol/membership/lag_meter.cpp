#include "protocol/membership/lag_meter.hpp"

#include <fmt/core.h>

#include <functional>

#include "protocol/membership/ring.hpp"

namespace polder {
namespace {

constexpr Duration kLeastPause = 200ms;
constexpr Duration kLeastRoundTrip = 30ms;
constexpr Duration kLeastBacklog = 100ms;
constexpr int kFarWorse = 8;
constexpr int kScoreOfALaggard = 8;

}  // namespace

LagMeter::LagMeter(const Context& context, const std::vector<Member>& machines)
    : context_(context) {
  for (const Member& machine : machines) charts_[machine.id].member = machine;
}

void LagMeter::note(MachineId from, const Report& report) {
  const auto found = charts_.find(from);
  if (found == charts_.end()) return;
  Chart& chart = found->second;
  chart.reading.paused += report.paused_for - chart.paused_for.value_or(report.paused_for);
  chart.paused_for = report.paused_for;
  if (!report.echo) return;
  const Duration trip = std::max(context_.now.time_since_epoch() - *report.echo, Duration());
  if (from != context_.self.id) least_round_trip_ = std::min(least_round_trip_, trip);
  chart.reading.round_trips += trip;
  ++chart.reading.reports;
}

std::vector<Duration> LagMeter::sorted(auto measure) const {
  std::vector<Duration> values;
  for (const auto& [id, chart] : charts_) values.push_back(std::invoke(measure, chart.reading));
  std::ranges::sort(values);
  return values;
}

Duration LagMeter::median(auto measure) const { return sorted(measure)[charts_.size() / 2]; }

// A delay that even the quickest quarter of the members meet is at the leader's end.
Duration LagMeter::backlog() const {
  const Duration quick = sorted(&Reading::round_trip)[charts_.size() / 4];
  return quick - std::min(quick, least_round_trip_);
}

const std::optional<Laggard>& LagMeter::look() {
  if (!reading_.allows(context_.now_with_pauses(), 1s)) return laggard_;
  const Duration long_pause = std::max(kLeastPause, kFarWorse * median(&Reading::paused));
  const Duration long_trip = std::max(kLeastRoundTrip, kFarWorse * median(&Reading::round_trip));
  const Duration behind = charts_.size() > kLargestPodWithoutRing ? backlog() : Duration();
  if (laggard_ && charts_.at(laggard_->member.id).score < kScoreOfALaggard / 2) laggard_.reset();
  for (auto& [id, chart] : charts_) {
    const Reading reading = std::exchange(chart.reading, {});
    const bool stalls = reading.paused > long_pause;
    const bool is_behind = id == context_.self.id && behind > kLeastBacklog;
    const bool lags = is_behind || stalls || reading.round_trip() > long_trip;
    if (reading.reports > 0)
      chart.score = std::clamp(chart.score + (lags ? 1 : -1), 0, kScoreOfALaggard);
    if (laggard_ || chart.score < kScoreOfALaggard) continue;
    const std::string& name = chart.member.name;
    if (is_behind) {
      laggard_ = {chart.member,
                  fmt::format("{} was {} ms behind its pod's messages", name, behind / 1ms), true};
      continue;
    }
    laggard_ = {chart.member, stalls ? fmt::format("{} stalled again and again", name)
                                     : fmt::format("the link of {} took {} ms for a round trip",
                                                   name, reading.round_trip() / 1ms)};
  }
  return laggard_;
}

}  // namespace polder
