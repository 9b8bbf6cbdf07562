#include "check/stalls.hpp"

#include "check/violation.hpp"

namespace polder::sim {
namespace {

// Less than it takes to notice a silent crash, so no read may wait for a recovery.
constexpr Duration kLongestRead = 600ms;

}  // namespace

StallCheck::StallCheck(World& world, const Ledger& ledger, bool within_promise)
    : world_(world), ledger_(ledger) {
  const Weather& weather = world.weather;
  is_excused_ = !within_promise ||
                weather.loss_percent + weather.truncate_percent + weather.store_mishap_percent > 0;
}

void StallCheck::on_input(Agent&, Input& input) {
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  if (said && std::holds_alternative<from_worker::Read>(said->message)) {
    reading_since_[said->rank] = world_.clock.now();
  }
}

void StallCheck::on_effect(Agent&, Effect& effect) {
  const auto* tell = std::get_if<effect::TellWorker>(&effect);
  if (!tell || !std::holds_alternative<to_worker::Found>(tell->message) || is_excused_) return;
  const Duration waited = world_.clock.now() - reading_since_.at(tell->rank);
  require(waited <= kLongestRead || ledger_.was_hurt(world_.settings.shape.pod_of(tell->rank)),
          "rank {} waited {} ms for a read, although no fault hit its pod", index(tell->rank),
          waited / 1ms);
}

}  // namespace polder::sim
