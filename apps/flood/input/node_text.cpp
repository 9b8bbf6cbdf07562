#include "input/node_text.hpp"

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

namespace flood {
namespace {

using Json = nlohmann::json;

// In the order of a row of the text.
auto columns_of(NodeRecord& record) {
  auto& [said, heard, given, owed, since, flow, is_on] = record.state;
  return std::tie(record.node, record.age, said.taken, said.bed, said.depth, said.kind, heard.taken,
                  heard.bed, heard.depth, heard.kind, given, owed, since, flow, is_on, said.flow,
                  heard.flow);
}

constexpr std::size_t kKeyColumns = 2;

NodeRecord record_in(const Json& row) {
  NodeRecord record;
  std::size_t column = 0;
  const auto read = [&](auto& value) {
    if (column < row.size()) row.at(column++).get_to(value);
  };
  std::apply([&](auto&... values) { (read(values), ...); }, columns_of(record));
  return record;
}

// Release 0.4.0 laid the same strands with no regard for dikes.
Wiring wiring_of(const Json& parts, Problem problem) {
  const Wiring present(problem);
  for (Pipe& pipe : problem.pipes) pipe.strands = pipe.strands_of_0_4;
  return std::ranges::max(present, Wiring(problem), {}, [&](const Wiring& one) {
    return std::ranges::count_if(
        one.parts, [&](const Wiring::Part& part) { return parts.contains(part.identity); });
  });
}

// Earlier releases gave a breach fewer cells. All of today's learn when it began.
void add_earlier_breaches(const Json& parts, const Problem& problem,
                          std::vector<NodeRecord>& records) {
  Problem earlier = problem;
  for (Breach& breach : earlier.breaches) breach.set(breach.by_centres);
  Problem of_0_4 = problem;
  for (Breach& breach : of_0_4.breaches) breach.cells = breach.cells_of_0_4;
  const std::array wirings{Wiring(problem), Wiring(earlier), Wiring(of_0_4)};
  for (std::size_t number = 0; number < wirings[0].parts.size(); ++number) {
    const auto saved = std::ranges::find_if(wirings, [&](const Wiring& wiring) {
      return parts.contains(wiring.parts[number].identity);
    });
    if (saved == wirings.begin() || saved == wirings.end()) continue;
    double start = HUGE_VAL;
    for (const Json& row : parts.at(saved->parts[number].identity))
      start = std::min(start, record_in(row).state.since);
    const Wiring::Part& part = wirings[0].parts[number];
    for (std::size_t node = 0; node < part.nodes && start < HUGE_VAL; ++node)
      records.push_back({.node = part.first_node + node, .state = {.since = start, .is_on = 1}});
  }
}

}  // namespace

std::string describe_nodes(const Scenario& scenario, std::span<const NodeRecord> records) {
  const Wiring wiring(scenario.problem);
  Json parts = Json::object();
  for (NodeRecord record : records) {
    const auto& part =
        *--std::ranges::upper_bound(wiring.parts, record.node, {}, &Wiring::Part::first_node);
    record.node -= part.first_node;
    Json row = columns_of(record);
    while (row.size() > kKeyColumns && row.back() == 0) row.erase(row.size() - 1);
    if (row.size() > kKeyColumns) parts[part.identity].push_back(row);
  }
  return Json{{"datum", scenario.datum}, {"parts", parts}}.dump();
}

std::optional<std::vector<NodeRecord>> nodes_in(const std::string& text,
                                                const Scenario& scenario) try {
  const Json json = Json::parse(text);
  const auto shift = static_cast<float>(json.at("datum").get<double>() - scenario.datum);
  const Wiring wiring(scenario.problem);
  const Wiring saved = wiring_of(json.at("parts"), scenario.problem);
  std::vector<NodeRecord> records;
  for (const Wiring::Part& part : saved.parts) {
    for (const Json& row : json.at("parts").value(part.identity, Json::array())) {
      NodeRecord record = record_in(row);
      if (record.node >= part.nodes) return std::nullopt;
      record.node += part.first_node;
      const Index ages = record.node < saved.links.size() ? saved.links[record.node].delay : 0;
      if (record.age < NodeRecord::kOwn || record.age >= ages) return std::nullopt;
      for (Signal* signal : {&record.state.said, &record.state.heard}) signal->bed += shift;
      if (record.age == NodeRecord::kOwn) {
        records.push_back(record);
        continue;
      }
      // Signals hold totals, so a strand of another length may drop its oldest, or repeat it.
      const Index delay = wiring.links[record.node].delay;
      const Index end = record.age + 1 == ages ? delay : std::min<Index>(record.age + 1, delay);
      for (; record.age < end; ++record.age) records.push_back(record);
    }
  }
  add_earlier_breaches(json.at("parts"), scenario.problem, records);
  return records;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace flood
