#include "protocol/observations/cause_log.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "model/shape.hpp"

#include "protocol/observations/trace_entries.hpp"

#include <utility>

namespace polder {

void PodCauses::add(Rank rank, const Position& position, std::string_view value) {
  ObservedAt& at = observed[position.ordinal()];
  at.position = position;
  at.values.add(rank, value);
}

std::size_t PodCauses::bytes() const {
  std::size_t sum = 0;
  for (const auto& [ordinal, at] : observed) sum += kPositionBytes + at.values.bytes();
  return sum;
}

PodCauses PodCauses::part(std::uint64_t begin, std::uint64_t end, std::size_t room_bytes) const {
  begin = std::min(std::max(begin, from), until);
  end = std::max(begin, std::min(end, until));
  PodCauses part{begin, end};
  std::size_t used = 0;
  for (auto at = observed.lower_bound(begin); at != observed.end() && at->first < end; ++at) {
    if (used >= room_bytes) {
      part.until = at->first;
      break;
    }
    part.observed.insert(part.observed.end(), *at);
    used += kPositionBytes + at->second.values.bytes();
  }
  return part;
}

void PodCauses::extend(const PodCauses& more) {
  if (more.from > until || more.until <= until) return;
  observed.insert(more.observed.lower_bound(until), more.observed.lower_bound(more.until));
  until = more.until;
}

void PodCauses::drop_before(std::uint64_t ordinal) {
  from = std::max(from, ordinal);
  until = std::max(until, from);
  observed.erase(observed.begin(), observed.lower_bound(from));
}

bool CauseExtent::has_values_of(const CauseExtent& other) const {
  return std::ranges::all_of(other.until,
                             [&](const auto& pod) { return of(pod.first) >= pod.second; });
}

NamedEntry CauseExtent::mark() const {
  std::uint64_t length = index(round);
  for (const auto& [pod, ordinal] : until) length += ordinal;
  return {author, fmt::format("{:020}", length)};
}

CauseExtent CauseLog::extent() const {
  CauseExtent extent{round, {}, author};
  for (const auto& [pod, causes] : pods) extent.until[pod] = causes.until;
  return extent;
}

CauseLog CauseLog::between(const CauseExtent& known, const CauseExtent& end,
                           std::size_t room_bytes) const {
  CauseLog rest{job, run, end.round, {}, end.author};
  for (const auto& [pod, causes] : pods) {
    rest.pods[pod] = causes.part(known.of(pod), end.of(pod), room_bytes);
    room_bytes -= std::min(room_bytes, rest.pods[pod].bytes());
  }
  return rest;
}

void CauseLog::extend(const CauseLog& more) {
  round = std::max(round, more.round);
  author = std::max(author, more.author);
  for (const auto& [pod, causes] : more.pods) {
    if (const auto [own, is_new] = pods.try_emplace(pod, causes); !is_new)
      own->second.extend(causes);
  }
}

bool CauseLog::trim(Superstep job_save) {
  bool has_dropped = false;
  for (auto& [pod, causes] : pods) {
    auto& observed = causes.observed;
    const auto kept = std::ranges::find_if(observed, [&](const auto& at) {
      return at.second.position[kJobLevel].superstep >= job_save;
    });
    has_dropped = has_dropped || kept != observed.begin();
    observed.erase(observed.begin(), kept);
  }
  return has_dropped;
}

CauseLog CauseLog::outline() const {
  CauseLog outline{job, run, round, {}, author};
  Traces traces = traces_among(trace_entries_of(*this));
  for (const auto& [pod, causes] : pods) {
    PodCauses& brief = outline.pods[pod] = {causes.from, causes.until};
    if (causes.observed.empty()) continue;
    const auto& [ordinal, last] = *causes.observed.rbegin();
    brief.observed[ordinal].position = last.position;
    if (!traces.empty())
      brief.add(Rank{}, last.position, as_observed_value(std::exchange(traces, {})));
  }
  return outline;
}

void add_to(std::vector<CauseLog>& logs, CauseLog log) {
  const auto same = std::ranges::find_if(
      logs, [&](const CauseLog& other) { return other.job == log.job && other.run == log.run; });
  same == logs.end() ? logs.push_back(std::move(log)) : same->extend(log);
}

}  // namespace polder
