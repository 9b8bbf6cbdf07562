#include "cli/remote/results/coverage.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>
#include <optional>

namespace polder::remote {
namespace {

using results::Span;
using results::Stay;

constexpr std::uint64_t kEnd = std::numeric_limits<std::uint64_t>::max();

// One pod in one run.
struct Leg {
  std::optional<std::uint64_t> start;
  std::map<Rank, std::vector<std::pair<Span, const Stay*>>> spans;  // the furthest first
  std::set<std::string> unheard;  // hosts that had a seat, and have delivered no stay
};

std::map<std::pair<Pod, std::uint64_t>, Leg> legs_of(const Shape& shape,
                                                     const std::vector<Stay>& stays) {
  std::map<std::pair<Pod, std::uint64_t>, Leg> legs;
  for (const Stay& stay : stays) {
    if (stay.spans.empty()) legs[{stay.pod, stay.run}].unheard.insert(stay.host);
    for (const Span& span : stay.spans) {
      Leg& leg = legs[{shape.pod_of(span.rank), stay.run}];
      if (span.begins_run) leg.start = span.from;
      auto& spans = leg.spans[span.rank];
      const auto is_further = [&](const auto& other) {
        return std::tie(other.first.ends_run, other.first.to) > std::tie(span.ends_run, span.to);
      };
      spans.emplace(std::ranges::partition_point(spans, is_further), span, &stay);
    }
  }
  return legs;
}

// Follows one rank back from the job's end. A later run takes back all that an earlier one did
// beyond its start.
class WayBack {
 public:
  explicit WayBack(Rank rank) : rank_(rank) {}

  void pass(Leg& leg) {
    if (leg.start >= reached_) return;
    const Stay* last_short = nullptr;
    for (const auto& [span, stay] : leg.spans[rank_]) {
      if (span.to >= reached_ || (span.ends_run && is_between_runs_)) {
        reached_ = std::min(reached_, span.from);
      } else if (!last_short) {
        last_short = stay;
      }
    }
    if (!has_doubt()) suspects_.clear();
    // Whoever came nearest, unless it had handed the rank on by then.
    if (last_short && !last_short->is_over) {
      suspects_.insert(last_short->host);
    } else {
      suspects_.insert(leg.unheard.begin(), leg.unheard.end());
    }
    is_between_runs_ = leg.start.has_value();
    if (!leg.start) return;  // it may have got nowhere, if the run before reaches as far
    if (reached_ > *leg.start) note_gap();
    reached_ = *leg.start;
  }

  void finish() {
    if (has_doubt()) note_gap();
  }

  bool has_gap = false;
  std::set<std::string> owing;

 private:
  bool has_doubt() const { return !is_between_runs_ && reached_ > 0; }
  void note_gap() {
    has_gap = true;
    owing.merge(suspects_);
  }

  Rank rank_;
  std::uint64_t reached_ = kEnd;
  bool is_between_runs_ = true;  // so what came just before may have run in the launcher's folder
  std::set<std::string> suspects_;
};

}  // namespace

std::set<std::string> hosts_that_owe(const Shape& shape, const std::set<std::uint64_t>& runs,
                                     const std::vector<Stay>& stays) {
  auto legs = legs_of(shape, stays);
  std::set<std::string> hosts;
  std::optional<Pod> nameless;
  for (const Rank rank : Range<Rank>{{}, shape.rank_count()}) {
    WayBack way(rank);
    for (auto run = runs.rbegin(); run != runs.rend(); ++run)
      way.pass(legs[{shape.pod_of(rank), *run}]);
    way.finish();
    if (way.has_gap && way.owing.empty() && !nameless) nameless = shape.pod_of(rank);
    hosts.merge(way.owing);
  }
  if (nameless) hosts.insert(fmt::format("a former host of pod {}", index(*nameless)));
  return hosts;
}

}  // namespace polder::remote
