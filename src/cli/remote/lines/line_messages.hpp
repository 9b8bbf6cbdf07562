// What a relay and its stand-in tell each other of an agent's lines.
#pragma once

#include <array>

#include "agent/output/kept_lines.hpp"
#include "agent/output/reporter.hpp"

namespace polder::remote {

// The files of an agent's folder that the relay passes on as they grow.
enum class Stream : std::uint8_t { kOutput, kMessages, kEvents };
inline constexpr std::array kStreamFiles{kOutputFile, "messages", kHistoryFile};

// To the relay, as lines are written, and every second. It sends only so much beyond `handled`.
struct Delivery {
  std::array<std::uint64_t, kStreamFiles.size()> handled{};
  std::uint64_t printed_bytes = 0;  // as in Receipt
  int error = 0;

  bool operator==(const Delivery&) const = default;
  POLDER_FIELDS(handled, printed_bytes, error)
};

struct Lines {
  Stream stream{};
  std::string text;
  LinePlace place;                          // only of the program's lines
  bool is_kept = false;                     // or else they are of the agent that runs now
  std::uint64_t skipped = 0;                // bytes before the text that the file no longer has
  std::optional<std::uint64_t> first_kept;  // byte of that run, which no launcher may have heard of
  std::uint64_t delivered = 0;              // bytes from that one on, which a launcher did get
  POLDER_FIELDS(stream, text, place, is_kept, skipped, first_kept, delivered)
};

}  // namespace polder::remote
