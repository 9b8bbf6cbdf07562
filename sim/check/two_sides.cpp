#include "check/two_sides.hpp"

#include "check/violation.hpp"
#include "protocol/lifecycle/planner.hpp"

namespace polder::sim {
namespace {

constexpr int kPartings = 24;

// A new job, or one that is not protected, has no voters here and may begin anywhere.
std::optional<JobId> resumed_by(std::vector<Volunteer> side, Settings settings) {
  settings.start_over = settings.without_majority = settings.protect = false;
  settings.accept_older_save = true;
  side.resize(std::max(side.size(), settings.machines), offer_of(Host()));
  for (std::size_t number = 0; Volunteer & machine : side)
    machine.member.address += std::to_string(++number);
  const auto drawn = draw_up_plan(settings, std::move(side), settings.cut_off, 0);
  const auto* plan = std::get_if<Plan>(&drawn);
  return plan && !plan->voters.present.empty() ? std::optional(plan->job) : std::nullopt;
}

}  // namespace

void require_one_side_at_most(const World& world, Random random) {
  std::vector<Volunteer> disks;
  for (const Host& host : world.hosts) disks.push_back(offer_of(host));
  for (const Host& host : world.wrecks) disks.push_back(offer_of(host));
  for (int parting = 0; parting < kPartings; ++parting) {
    std::array<std::vector<Volunteer>, 2> sides;
    for (const Volunteer& disk : disks) sides.at(random.below(2)).push_back(disk);
    const std::optional<JobId> job = resumed_by(sides[0], world.settings);
    require(!job || job != resumed_by(sides[1], world.settings), "two sides could both resume");
  }
}

}  // namespace polder::sim
