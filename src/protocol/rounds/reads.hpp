// Carries out this machine's workers' reads: one query for each seat that a read touches, to the
// seat's occupant, or to its partner if the occupant is silent or is still replaying.
#pragma once

#include "protocol/context.hpp"
#include "protocol/rounds/query_batcher.hpp"

namespace polder {

class Reads {
 public:
  explicit Reads(Context& context) : context_(context) {}

  void begin(Rank reader, from_worker::Read read);
  void receive(Answer answer);
  void chase();
  void forget_all();
  bool is_idle() const { return parts_.empty(); }

 private:
  struct Part {
    Rank reader{};
    Seat seat{};
    Query query;
    std::vector<std::size_t> places;  // of its answers in the read's
    std::size_t tries = 0;
    bool is_with_partner = false;  // tries alternate between the occupant and its partner
    Time due;
  };

  struct Pending {
    to_worker::Found found;
    std::size_t parts = 0;
  };

  void try_next_holder(Part& part);
  void finish_if_whole(Rank reader);

  Context& context_;
  QueryBatcher query_batcher_;
  std::uint64_t ticket_ = 0;
  std::map<std::uint64_t, Part> parts_;
  std::map<Rank, Pending> pending_;
};

}  // namespace polder
