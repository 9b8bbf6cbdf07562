#include "core/requirements.hpp"

#include <mutex>

#include "core/parallel.hpp"

namespace flood {
namespace {

// Calls `action(requirement, the least finding of each of its searches)`.
template <class Action>
void for_each_requirement(const Problem& problem, std::span<const Finding> findings,
                          Action action) {
  std::size_t count = 0;
  for (const Requirement& requirement : problem.requirements) count += requirement.searches.size();
  std::size_t search = 0;
  for (const Requirement& requirement : problem.requirements) {
    std::vector<Finding> least(requirement.searches.size());
    for (Finding& finding : least) {
      for (std::size_t at = search++; at < findings.size(); at += count)
        finding = std::min(finding, findings[at]);
    }
    action(requirement, least);
  }
}

}  // namespace

std::vector<Finding> search_cells(const Problem& problem, const Window& cells) {
  std::vector<const Requirement::Search*> searches;
  for (const Requirement& requirement : problem.requirements) {
    for (const Requirement::Search& search : requirement.searches) searches.push_back(&search);
  }
  std::vector<Finding> least(searches.size());
  std::mutex mutex;
  for_each_part(cells, [&](const Window& part) {
    for (std::size_t at = 0; at < searches.size(); ++at) {
      for (const Window& band : bands_of(part)) {
        if (const std::scoped_lock lock(mutex); least[at].value == Finding::kEnough) break;
        const Finding found = (*searches[at])(band);
        const std::scoped_lock lock(mutex);
        least[at] =
            std::min(least[at], found.value == Finding::kEnough ? Finding{found.value} : found);
      }
    }
  });
  return least;
}

void check_findings(const Problem& problem, std::span<const Finding> findings) {
  for_each_requirement(problem, findings,
                       [](const Requirement& one, const auto& least) { one.check(least); });
}

std::vector<std::string> remarks_on(const Problem& problem, std::span<const Finding> findings) {
  std::vector<std::string> remarks;
  for_each_requirement(problem, findings, [&](const Requirement& one, const auto& least) {
    if (one.remark) remarks.push_back(one.remark(least));
  });
  return remarks;
}

}  // namespace flood
