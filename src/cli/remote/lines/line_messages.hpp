// What a relay and its stand-in tell each other of an agent's lines.
#pragma once

#include <array>

#include "agent/output/reporter.hpp"

namespace polder::remote {

// The files of an agent's folder that the relay passes on as they grow.
enum class Stream : std::uint8_t { kOutput, kMessages, kEvents };
inline constexpr std::array kStreamFiles{"output", "messages", kHistoryFile};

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
  std::string run;            // that printed them, if that is known
  std::uint64_t place = 0;    // in its output
  std::uint64_t skipped = 0;  // bytes before the text that the file no longer has
  JobId job{};                // of that run, if this tells it
  POLDER_FIELDS(stream, text, run, place, skipped, job)
};

}  // namespace polder::remote
