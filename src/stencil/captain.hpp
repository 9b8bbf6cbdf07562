// The worker that holds a team's cells, and takes them through one leg after another.
#pragma once

#include "model/environment.hpp"
#include "stencil/cargo.hpp"
#include "stencil/census.hpp"
#include "stencil/rest_map.hpp"
#include "stencil/rhythm.hpp"

namespace polder::stencil {

class Captain {
 public:
  // It starts with an equal share among the `teams`, and a thread for each of `workers`.
  Captain(core::Worker& worker, const Grid& grid, const Teams& teams, int workers,
          const Rhythm& rhythm, std::span<const core::FieldSpec> fields);

  // Goes on as one of other teams. The cuts must give it the box that it holds.
  void join(const Teams& teams, Cuts cuts);

  core::RawSlice own();
  void load_constants() { canvas_.load_constants(); }

  // The next rules may see rest elsewhere.
  void forget_rest() { rest_map_.forget(canvas_.cells()); }

  // All of a superstep, its boundary included. It ends at the `goal`, if all teams are given one.
  void take(core::Iteration at, const Leg& leg, const core::RawRules& rules,
            const Cuts* goal = nullptr);

  // The bytes last until the packer's next use.
  std::vector<core::Bytes> save(Packer& packer, std::string& header);
  void load(core::Bytes saved);
  std::uint64_t digest_of_sample(std::uint64_t seed) const;

 private:
  // The other teams that a leg sends to, or hears from.
  struct Dealings {
    std::vector<std::size_t> teams;
    std::vector<Manifest> manifests;
    std::vector<Box3> boxes;  // that the senders of cells begin with
  };

  const Box3& box() const { return cuts_.box(team_); }
  std::array<Dealings, 2> plan_out_and_in(const Zones& zones, const Cuts& next) const;
  void send(core::StepId step, const Dealings& out, std::vector<std::vector<core::Bytes>> cargo,
            const Dealings& in);
  void receive(const Dealings& in, Index steps, std::span<const core::Packet> packets);
  void hold(const Box3& needed);
  void take_steps(core::Iteration at, const Leg& leg, const core::RawRules& rules,
                  const Cuts* goal);
  void refuse_overreach(const std::optional<Point3>& cell) const;
  void check_reach(const Leg& leg, const core::RawRules& rules, const Onsets& onsets) const;
  Report observe_report(core::StepId step, const Onsets& onsets);

  core::Worker& worker_;
  Grid grid_;
  const Teams* teams_;
  const Rhythm& rhythm_;
  std::size_t team_;
  Threads threads_;
  Cuts cuts_;
  Census census_;
  SpeedMeter meter_;
  Canvas canvas_;
  RestMap rest_map_;
  Packer packer_;
  bool watches_reach_ = is_set(kCheckReachVariable);
};

}  // namespace polder::stencil
