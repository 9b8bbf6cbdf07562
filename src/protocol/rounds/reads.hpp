// Carries out this machine's workers' reads: one query for each seat that they touch, to the seat's
// occupant, or to its partner if the occupant is silent or is still replaying.
#pragma once

#include "protocol/context.hpp"
#include "protocol/rounds/query_batcher.hpp"

namespace polder {

class Reads {
 public:
  explicit Reads(Context& context) : context_(context) {}

  void begin(Rank reader, from_worker::Read read);
  void receive(MachineId from, Answer answer);
  void chase();
  void forget_all();
  bool awaits(std::uint64_t ticket) const { return parts_.contains(ticket); }
  bool is_idle() const { return pending_.empty(); }
  bool holds_up(Rank reader) const { return pending_.contains(reader); }

 private:
  // Where the answer to a lookup belongs.
  struct Place {
    Rank reader{};
    std::size_t size = 0;
    std::size_t at = 0;  // as from an AnswerCursor
  };

  struct Part {
    Seat seat{};
    Query query;
    std::vector<Place> places;
    AnswerCursor end;  // of its answer
    Endpoint occupant;
    std::string asked_at;  // the address of the last try
    std::size_t tries = 0;
    bool is_with_partner = false;  // tries alternate between the occupant and its partner
    bool is_routed = false;
    Time began;
    Time due;
  };

  struct Pending {
    to_worker::Found found;
    std::size_t missing = 0;  // lookups
  };

  std::optional<Duration> wait_for_company(Rank reader, std::size_t seats);
  void send_gathered();
  void try_next_holder(Part& part);
  Duration patience_for(const Part& part) const;
  bool is_arriving(const Part& part) const;
  void finish_if_whole(Rank reader);

  Context& context_;
  QueryBatcher query_batcher_;
  std::map<Seat, Part> gathered_;  // not sent yet, so that other workers' lookups can join them
  Time gathered_until_;
  std::uint64_t ticket_ = 0;
  std::map<std::uint64_t, Part> parts_;
  std::map<Rank, Pending> pending_;
  Duration usual_delay_{};  // of a routed answer
};

}  // namespace polder
