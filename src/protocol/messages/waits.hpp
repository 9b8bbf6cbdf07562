// Judges what machines wait for from each other by its progress. Whatever is lost is asked for or
// sent again, so a wait is known by its repeats.
#pragma once

#include <array>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/messages/letter.hpp"

namespace polder {

// Shorter ones are everyday delays.
inline constexpr Duration kShortestStall = std::chrono::seconds(1);
// After this, the link is dialled again.
inline constexpr Duration kLongestStall = std::chrono::seconds(5);

// Something that is ready at one end of a link, and wanted at the other. No wait for a worker is
// one.
struct Wait {
  enum class Kind : std::uint8_t {
    kBatch,
    kCount,
    kRead,
    kOffer,
    kPieces,
    kLog,
    kStanding,
    kPulse
  };

  Kind kind{};
  std::array<std::uint64_t, 5> name{};  // a wait that has come further has another

  static Wait for_round(Kind kind, const RoundMessage& question);
  static Wait for_copy(Kind kind, const Item& item, std::size_t pieces_held = 0);

  auto operator<=>(const Wait&) const = default;
};

std::string_view name_of(Wait::Kind kind);  // for people

class Waits {
 public:
  struct Stall {
    Endpoint peer;
    Wait::Kind kind{};
    Duration length{};
  };

  explicit Waits(const Time& now) : now_(now) {}

  // A wait that is not repeated lapses, so most need no settling.
  void repeat(const Endpoint& peer, const Wait& wait);
  void settle(MachineId peer, const Wait& wait) { waits_.erase({peer, wait}); }
  void forget(MachineId peer);

  // For a long wait of which the link is only one possible cause. It is sounded, and halts no job.
  void doubt(MachineId peer) { doubts_[peer] = now_; }
  std::vector<MachineId> doubted();

  // Bytes of large frames are getting through. Anything else may be queued behind them, so that is
  // progress for every wait on the link.
  void note_inflow(const std::string& address);
  void note_outflow(MachineId peer);
  bool has_flow(const Endpoint& peer) const;  // either way
  bool has_inflow(const std::string& address) const;

  // The waits that have been repeated for a while without progress.
  std::vector<Stall> stalls(Duration cut_off);
  // Those of kPulse are not among them. Their peers hear nothing at all from this machine.
  std::vector<MachineId> deaf_for(Duration span) const;

 private:
  struct Repeats {
    Endpoint peer;
    Time first;  // since the last progress
    Time last;
  };

  const Time& now_;
  std::map<std::pair<MachineId, Wait>, Repeats> waits_;
  std::map<MachineId, Time> doubts_;
  std::map<MachineId, Time> outflows_;
  std::unordered_map<std::string, Time> inflows_;  // by address
};

}  // namespace polder
