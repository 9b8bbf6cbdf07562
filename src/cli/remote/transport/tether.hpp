// The socket between a launcher and one of its stand-ins. Neither ever waits for the other.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::remote {

// How a stand-in's work for one machine has ended.
enum class StandInExit : std::uint8_t {
  kEnded,       // the agent is gone, and all that it wrote has arrived
  kDrained,     // the same, and it left because the user said so
  kNotStarted,  // and the stand-in has said why
  kFilesLeft,   // the agent is gone and its lines have arrived, but some file could not be copied
  kIncomplete,  // some of what the agent wrote has not arrived
};

struct Note {
  enum class Kind : std::uint8_t {
    kAssigned,  // from the launcher: the machine's folder has an assignment
    kReported,  // it has a new report
    kEnded,     // it is free again
  };

  Kind kind{};
  StandInExit exit{};
  bool has_lost_host = false;  // for good: Slurm has taken it from the allocation
  std::uint32_t place = 0;     // of the machine, among the stand-in's

  bool operator==(const Note&) const = default;
};

class Tether {
 public:
  explicit Tether(Descriptor socket) : socket_(std::move(socket)) {}

  // One that is still waiting to be sent is not sent twice.
  void send(const Note& note);

  // Also sends what has had to wait.
  std::vector<Note> receive();

  bool is_closed() const { return !socket_; }
  int descriptor() const { return socket_.get(); }

 private:
  void flush();

  Descriptor socket_;
  std::deque<Note> unsent_;
};

}  // namespace polder::remote
