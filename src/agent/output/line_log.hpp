// A job's lines may come from one root after another, and those that a host has kept may come in a
// later run, twice, or to another kind of launcher. All who print such lines do so through this.
// It puts them in order by their places, and holds what comes before its turn.
// See journal/one-log-of-lines.md. All calls block.
#pragma once

#include "agent/output/held_lines.hpp"
#include "agent/output/printed_mark.hpp"
#include "os/descriptor.hpp"
#include "os/files/line_sink.hpp"

namespace polder {

// The mark is in the archive, which every launcher sees, and in the printer's folder.
struct LineFolders {
  std::filesystem::path own;
  std::filesystem::path archive;  // empty for none
};

class LineLog {
 public:
  static constexpr std::uint64_t kAllRuns = ~std::uint64_t{0};

  LineLog(LineFolders folders, JobId job) : folders_(std::move(folders)), job_(job) {}

  // The run's lines are due from that byte. Those of any other begin with the first at hand.
  // So many after it are known to be `delivered`, which only a mark that was lost does not tell.
  void begin(std::uint64_t run, std::uint64_t byte = 0, std::uint64_t delivered = 0);

  // After old disks were put back, runs that were given up may have higher ids than this one.
  void set_present_run(std::uint64_t run) { present_run_ = run == 0 ? kAllRuns : run; }

  // Writes those that are new, or holds them. False if neither can be done.
  bool print(LinePlace place, std::string_view lines, const WriteLines& write);

  // Holds them even if it is their turn. With no lines, it notes that the run printed so many.
  bool hold(LinePlace place, std::string_view lines);

  // Writes the held lines whose turn has come. Those of the runs before `run` do not wait for a
  // gap. What comes after later lines were printed goes to `unread-output`.
  void catch_up(const WriteLines& write, std::uint64_t run = 0);

  bool holds_lines(std::uint64_t before_run = kAllRuns) const;

  // Whether some gap was given up since the last call.
  bool take_gaps();

  // Moves the lines of all other jobs to `unread-output`. False if there were none.
  bool set_other_jobs_aside() const;

  void forget_mark() const;

 private:
  class Turn;

  std::vector<std::filesystem::path> mark_paths() const;
  std::vector<HeldLines> held() const;
  void note(bool syncs);
  bool write_new(LinePlace place, std::string_view lines, const WriteLines& write);
  bool write_file(const HeldLines& held, const WriteLines& write);
  void write_held(const WriteLines& write, std::uint64_t run);

  LineFolders folders_;
  JobId job_;
  std::uint64_t present_run_ = kAllRuns;
  std::vector<Descriptor> files_;  // the first has the lock
  PrintedMark mark_;               // as of the last turn. It has what the disk may have refused
};

}  // namespace polder
