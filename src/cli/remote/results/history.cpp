#include "cli/remote/results/history.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace polder::remote {
namespace {

using State = results::Entry::State;

// Thousands of hosts may write one name. Those left out offer it again in their last round.
constexpr std::size_t kMostLeaders = 16;
constexpr std::size_t kMostEarlier = 4096;

// A folder has one file of a name, so its own order breaks a tie. It does no more than that, since
// a copy or a backup of the folder repeats its serials.
bool is_replaced_by(const Version& old, const Version& next) {
  if (precedes(old.place, next.place)) return true;
  if (old.folder != next.folder || precedes(next.place, old.place)) return false;
  return old.serial <= next.serial;
}

void remember(std::vector<std::uint64_t>& earlier, const Digest& digest) {
  if (std::ranges::count(earlier, digest.front()) == 0) earlier.push_back(digest.front());
  // A backup that is older still is known by the manifest inside it.
  if (earlier.size() > kMostEarlier) earlier.erase(earlier.begin());
}

void note_views(results::Place& newest, const results::Place& place) {
  if (place.run > newest.run) newest = {.run = place.run};
  if (place.run != newest.run || place.is_open_ended) return;
  for (const auto& [pod, view] : place.views) newest.views[pod] = std::max(newest.views[pod], view);
  newest.seat = place.started_alone ? place.seat : std::nullopt;
  newest.started_alone = place.started_alone;
}

}  // namespace

std::vector<std::string> History::add(const Version& version) {
  // A replay has written the name again, although another pod's version may have replaced that.
  const results::Place& place = version.place;
  const auto takes_it_back = [&](const results::Place& replay) {
    return place.is_open_ended && place.run == replay.run && precedes(place, replay);
  };
  if (takes_it_back(newest) ||
      std::ranges::any_of(newest_alone | std::views::values, takes_it_back))
    return {};
  note_views(place.started_alone && place.seat ? newest_alone[*place.seat] : newest, place);

  const auto makes_it_idle = [&](const Version& leader) {
    if (leader.folder != version.folder) return is_replaced_by(version, leader);
    return !is_replaced_by(leader, version) ||
           std::tie(leader.serial, leader.digest, leader.place) ==
               std::tie(version.serial, version.digest, version.place);
  };
  std::vector<std::string> needless;
  if (const auto better = std::ranges::find_if(leaders, makes_it_idle); better != leaders.end()) {
    // It may have overwritten the winner's copy, and must not pass for an edit of that.
    if (version.folder == Version::kInPlace && !place.is_open_ended &&
        better->digest != version.digest) {
      remember(earlier, version.digest);
    }
    if (better->run != version.run) left_by.try_emplace(version.run, version.digest);
    // Its notice may have been on its way when an earlier version of these bytes was entered.
    std::erase_if(leaders, [&](const Version& leader) {
      const bool is_settled = leader.place.is_open_ended && leader.run == version.run &&
                              is_replaced_by(leader, version) && !makes_it_idle(leader);
      if (is_settled && !leader.kept_as.empty()) needless.push_back(leader.kept_as);
      return is_settled;
    });
    return needless;
  }
  std::vector<Version> kept{version};
  for (Version& leader : leaders) {
    const bool is_replaced = is_replaced_by(leader, version);
    if (is_replaced && leader.run != version.run) left_by[leader.run] = leader.digest;
    if (!leader.kept_as.empty() && (is_replaced || leader.digest == version.digest))
      needless.push_back(std::exchange(leader.kept_as, {}));
    const bool is_plentiful = std::ranges::count(kept, leader.digest, &Version::digest) >= 2;
    if (!is_replaced && !is_plentiful && kept.size() < kMostLeaders)
      kept.push_back(std::move(leader));
  }
  leaders = std::move(kept);
  return needless;
}

void History::note_copy(const Version& version, std::optional<Digest> replaced) {
  for (const std::optional<Digest>& old : {copied, replaced}) {
    if (old && old != version.digest) remember(earlier, *old);
  }
  copied = version.digest;
  copied_rights = version.rights;
}

const Version* History::winner() const {
  const auto found = std::ranges::find_if(
      leaders, [](const Version& leader) { return leader.state != State::kRemoved; });
  return found == leaders.end() ? nullptr : &*found;
}

bool History::has_race() const {
  return std::ranges::any_of(leaders, [&](const Version& leader) {
    return leader.state != State::kRemoved && leader.digest != winner()->digest;
  });
}

Version* History::unkept_change(std::uint64_t folder) {
  const auto found = std::ranges::find_if(leaders, [&](const Version& leader) {
    return leader.folder == folder && leader.state == State::kChanged && leader.kept_as.empty();
  });
  return found == leaders.end() ? nullptr : &*found;
}

bool History::is_overwritten(const std::set<std::uint64_t>& chain) const {
  if (!winner() || chain.contains(winner()->run)) return false;
  const auto own = std::find_if(left_by.rbegin(), left_by.rend(),
                                [&](const auto& left) { return chain.contains(left.first); });
  return own != left_by.rend() && own->second != winner()->digest;
}

Finding History::judge(std::optional<Digest> file) const {
  if (!file) return Finding::kStale;
  if (*file == winner()->digest) return Finding::kCurrent;
  if (std::ranges::count(leaders, *file, &Version::digest) > 0) return Finding::kRival;
  if (file == copied || std::ranges::count(earlier, file->front()) > 0) return Finding::kStale;
  if (!copied) return Finding::kForeign;
  return copied == winner()->digest ? Finding::kEdited : Finding::kEditedStale;
}

bool History::lacks_rival(const Version& version, std::optional<Digest> file) const {
  if (version.state != State::kHeld || version.folder == Version::kInPlace || !winner() ||
      version.digest == winner()->digest || version.digest == file) {
    return false;
  }
  const auto is_kept = [&](const Version& leader) {
    return leader.digest == version.digest && !leader.kept_as.empty();
  };
  return std::ranges::count(leaders, version.digest, &Version::digest) > 0 &&
         std::ranges::none_of(leaders, is_kept);
}

bool History::wants(const Version& version, std::optional<Digest> file) const {
  if (version.state != State::kHeld || !winner() || version.digest != winner()->digest)
    return false;
  const Finding finding = judge(file);
  if (finding != Finding::kCurrent) return finding != Finding::kEdited;
  return winner()->folder == version.folder && copied && copied_rights != version.rights;
}

}  // namespace polder::remote
