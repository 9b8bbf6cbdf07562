#include "files/results/fates.hpp"

namespace polder::results {
namespace {

constexpr std::chrono::seconds kRemovalsKept{60};
constexpr std::size_t kMostRemovals = 20'000;

bool precedes(const Deed& earlier, const Deed& later) {
  const bool are_of_one_worker = earlier.machine == later.machine && earlier.start == later.start &&
                                 earlier.place.run == later.place.run;
  return are_of_one_worker && earlier.heard != FileTime() && later.heard != FileTime()
             ? earlier.heard < later.heard
             : precedes(earlier.place, later.place);
}

}  // namespace

void Fates::add(Deeds& deeds, const std::string& path, const Deed& deed) {
  Deed& known = deeds.try_emplace(path, deed).first->second;
  if (!precedes(deed, known)) known = deed;
}

void Fates::add(const Fates& other) {
  for (const auto& [path, deed] : other.writes) add(writes, path, deed);
  for (const auto& [path, deed] : other.removals) add(removals, path, deed);
}

const Deed* Fates::removal_of(std::string_view path, const Deed& write) const {
  for (; !removals.empty() && path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    const auto removal = removals.find(std::string(path));
    if (removal != removals.end() && !precedes(removal->second, write)) return &removal->second;
  }
  return nullptr;
}

void Fates::forget_old_removals(std::uint64_t run) {
  const FileTime oldest = FileTime::clock::now() - kRemovalsKept;
  std::erase_if(removals, [&](const auto& removal) {
    return removal.second.place.run == run && removal.second.heard < oldest;
  });
}

// The removal may also answer a write of another agent, so it goes only when there are too many.
void Fates::forget_removed_writes() {
  std::erase_if(writes, [&](const auto& write) {
    if (!removal_of(write.first, write.second)) return false;
    if (removals.size() > kMostRemovals) removals.erase(write.first);
    return true;
  });
}

}  // namespace polder::results
