// Takes a worker's part of a round to the others, and brings theirs: at the table for the pod's
// rounds, and over the line for outer ones and for whatever is large.
#pragma once

#include "worker/connection/agent_connection.hpp"
#include "worker/rounds/parcel_packer.hpp"

namespace polder::worker {

class RoundCarrier {
 public:
  // As from_worker::Send, without its parcels and its claim.
  struct Part {
    Level level{};
    const Position& position;
    std::optional<std::span<const Rank>> sources;
    Tally tally;
    Versions publication;
    std::uint64_t withheld_bytes = 0;
    bool may_lead = true;  // go on before the agent has delivered, if nothing is needed from it
  };

  // Parcels that are at the table are good until the next round there.
  struct Received {
    std::vector<OpenParcel> parcels;
    std::optional<Tally> total;  // of an open round
    std::vector<Parcel> bodies;  // of the parcels that came over the line
  };

  explicit RoundCarrier(AgentConnection& agent) : agent_(agent) {}

  // Returns the worker's parcel to itself, unless receive() will bring that too.
  Blob send(Part part, const std::string& doing, const ParcelPacker& parcels);
  void receive(Level level, Round round, const std::string& doing, Received& into);

 private:
  TableWorkerSide* table_for(Level level);
  static bool post(TableWorkerSide& table, const Part& part, const std::string& doing,
                   const ParcelPacker& parcels);
  Blob send_over_line(Part& part, const std::string& doing, const ParcelPacker& parcels);

  // These return false if the agent's delivery is needed.
  bool read_sources(TableWorkerSide& table, const std::string& doing, Received& into);
  bool read_all_mates(TableWorkerSide& table, const std::string& doing, Received& into);
  bool read_parcel_of(Rank mate, TableWorkerSide& table, const std::string& doing, Received& into);

  void read_delivery(TableWorkerSide& table, Round round, const std::string& doing, Received& into);
  void read_line(Level level, Round round, Received& into);

  AgentConnection& agent_;
  bool is_closed_ = false;  // like the next, of the round at the table, in which no save falls
  std::vector<Rank> sources_;
};

}  // namespace polder::worker
