#include "protocol/membership/storage_watch.hpp"

#include "protocol/status.hpp"

namespace polder {
namespace {

constexpr Duration kGapBetweenTries = 5s;

// A spare and its leader talk once a second.
constexpr Duration kRecent = 3s;

}  // namespace

void StorageWatch::think(bool is_root) {
  const Post::Census peers = context_.post.census(kRecent);
  const bool stands = context_.post.does_disk_stand();
  if (!stands && peers.standing > 0 && trying_.allows(context_.now, kGapBetweenTries))
    context_.emit(effect::TryDisk{});

  // One whose leader has crashed meanwhile hears nobody, and stays of the same mind.
  const bool stalls = stands && (peers.heard == 0 ? context_.storage_stalls
                                                  : 2 * (peers.standing + 1) > peers.heard + 1);
  context_.storage_stalls = stalls;
  if (stalls) context_.excused_until = context_.now + context_.settings.cut_off;
  if (!is_root || has_said_so_ == stalls || (!stalls && stands)) return;
  has_said_so_ = stalls;
  context_.emit(
      effect::Note{"storage", stalls ? kStorageStalls : "the machines' storage answers again"});
}

}  // namespace polder
