// The worker that holds a team's cells, and takes them through one leg after another.
#pragma once

#include "stencil/cargo.hpp"
#include "stencil/census.hpp"
#include "stencil/rhythm.hpp"

namespace polder::stencil {

class Captain {
 public:
  Captain(core::Worker& worker, const Grid& grid, const Teams& teams, const Rhythm& rhythm,
          std::span<const core::FieldSpec> fields);

  core::RawSlice own();

  // All of a superstep, its boundary included. Afterwards it has the cells that `next` needs.
  void take(core::StepId step, const Leg& leg, const Leg& next, const core::RawRules& rules);

  // The bytes last until the packer's next use.
  std::vector<core::Bytes> save(Packer& packer, std::string& header);
  void load(core::Bytes saved);
  std::uint64_t digest_of_sample(std::uint64_t seed) const;

 private:
  // The other teams that an exchange has to do with, and their cells.
  struct Dealings {
    std::vector<std::size_t> teams;
    std::vector<Manifest> manifests;
  };

  struct Exchange {
    Dealings out;
    Dealings in;
    Box3 needed;  // by this team, afterwards
  };

  Exchange plan_exchange(const Leg& leg, const Leg& next, const Cuts& next_cuts) const;
  void send(core::StepId step, const Dealings& out, bool with_reports,
            std::vector<std::vector<core::Bytes>> cargo, const Dealings& in);
  void receive(const Dealings& in, bool with_reports, std::vector<core::Bytes> packets);
  void hold(const Box3& cells);
  Report observe_report(core::StepId step);

  core::Worker& worker_;
  Grid grid_;
  const Teams& teams_;
  std::size_t team_;
  Threads threads_;
  Cuts cuts_;
  Census census_;
  SpeedMeter meter_;
  Canvas canvas_;
  RestMap rest_map_;
  Packer packer_;
  Box3 valid_;  // the cells whose present values it has
};

}  // namespace polder::stencil
