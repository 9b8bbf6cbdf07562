// The files of an agent's folder that a relay passes on, as one agent leaves them to the next.
#pragma once

#include "agent/output/receipt.hpp"
#include "cli/remote/transport/messages.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

// Opens them for a new agent, by Stream. They are empty, but for lines that the last agent counted
// as printed and no launcher has had. Disowned ones go to `unread-output`.
std::vector<Descriptor> begin_streams(const std::filesystem::path& disk, const Order& order);

struct KeptLines {
  LineOrigin origin;
  std::string text;
};

// Those lines.
std::vector<KeptLines> kept_lines(const std::filesystem::path& disk);
void drop_kept_lines(const std::filesystem::path& disk);

// How many of the file's bytes from that offset on have been freed, as by release_front.
std::uint64_t released_bytes(const std::filesystem::path& path, std::uint64_t offset);

// Of all that `output` has, in order.
std::vector<LineOrigin> origins_of_output(const std::filesystem::path& disk);

// No text, at the place up to which the disk's record counts its run's lines as printed. Those may
// have been kept on another host, and so the launcher learns that it lacks them, and whose they
// are.
std::optional<Lines> end_of_recorded_lines(const std::filesystem::path& disk);

// Before an agent starts on the disk with no relay. What it records is not of the last relay's run.
void note_run_without_a_relay(const std::filesystem::path& disk);

// Once their job is discarded.
void disown_lines(const std::filesystem::path& disk);

}  // namespace polder::remote
