#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "model/frame.hpp"
#include "protocol/io.hpp"
#include "protocol/membership/quarantine.hpp"

namespace polder::sim {

class Agent;
class StorePort;

struct Disk {
  struct File {
    SaveFile name;
    Frame image;
    bool corrupt = false;
  };

  // Null if the file is missing or corrupt.
  const File* find(const SaveFile& name) const {
    const auto file = std::ranges::find(files, name, &File::name);
    return file == files.end() || file->corrupt ? nullptr : &*file;
  }
  // By what a real file's name holds.
  void erase(const SaveFile& name) {
    std::erase_if(files, [&](const File& file) {
      const SaveFile& other = file.name;
      return other.job == name.job && other.seat == name.seat && other.save == name.save &&
             other.run == name.run && other.seat_count == name.seat_count;
    });
  }

  // Until a job save has passed, a log of the same run may go further than the one that begins.
  // In the archive, a root leaves the logs of later views alone.
  void write(const effect::WriteCauses& write, ViewNumber view = {}) {
    using enum effect::WriteCauses::Mode;
    const CauseLog& log = write.log;
    const bool is_overtaken =
        std::pair(log.run, view) < last_writer && log.run == last_writer.first;
    if (!is_overtaken) last_writer = {log.run, view};
    std::erase_if(causes, [&](const CauseLog& other) {
      if (other.job != log.job || other.run < log.run) return write.mode != kAppend;
      return other.run == log.run &&
             ((write.mode == kReplace && !is_overtaken) || write.mode == kErase);
    });
    if (write.mode != kErase) add_to(causes, log);
  }

  std::vector<File> files;
  std::vector<CauseLog> causes;
  std::pair<std::uint64_t, ViewNumber> last_writer;  // of those
  std::optional<DiskRecord> record;
  bool full = false;
  Time hung_until;
  bool is_dead = false;  // it hangs until the next run
};

// What befalls every worker of a host as it computes.
enum class Ailment : std::uint8_t { kNone, kDies, kIsKilled, kHangs, kBadMount, kLowMemory };

// An address and a disk, which outlast the agents that come and go there.
struct Host {
  std::size_t number = 0;
  std::string address;
  std::string domain;
  Disk disk;
  int slowness = 1;    // of its cores, as its figures tell it
  Duration backlog{};  // by which all that it sends is late
  Ailment ailment{};
  Quarantine quarantine;
  Agent* agent = nullptr;           // while one runs
  StorePort* store_port = nullptr;  // of the last agent
  bool refuses = false;  // without an agent, it refuses connections and is not merely silent

  // Of a job whose sound machines wait for most of the time.
  MachineFigures figures() const {
    const float busy = std::min(1.0F, 0.25F * static_cast<float>(slowness));
    return {.waiting = 1 - busy, .work = {busy, 40e-6F * static_cast<float>(slowness)}};
  }
};

}  // namespace polder::sim
