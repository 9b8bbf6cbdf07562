// A run's lines may come from one root after another, each through its own stand-in, and those that
// a host has kept may come in a later run. So each run has a mark of how much is printed. What
// comes before its turn is held in the launcher's folder.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "model/ids.hpp"
#include "os/descriptor.hpp"
#include "os/files/line_sink.hpp"
#include "protocol/identity.hpp"

namespace polder::remote {

class LineOrder {
 public:
  // If the run has no mark, its output counts as printed up to `start`. If that is unknown, it is
  // where the first lines are that get written. Any that come from before go to `unread-output`.
  static constexpr std::uint64_t kUnknownStart = ~std::uint64_t{0};
  LineOrder(const std::filesystem::path& job, std::string run, std::uint64_t start = 0);

  static std::set<std::string> runs_in(const std::filesystem::path& job);

  // Writes those that are new, or holds them. False if neither can be done. Even no lines are held,
  // and then show that those before their place are missing.
  bool print(std::uint64_t place, std::string_view lines, const WriteLines& write);

  // Holds them even if it is their turn. False as above.
  bool hold(std::uint64_t place, std::string_view lines);

  // Writes the held lines whose turn has come, or all of them and counts the gaps.
  enum class Gaps : std::uint8_t { kAwait, kGiveUp };
  void catch_up(const WriteLines& write, Gaps gaps);

  bool holds_lines() const;
  bool awaits_its_start() const { return read().start == kUnknownStart; }
  std::uint64_t printed_bytes() const { return read().printed_bytes; }

  // Whose run it was, if that is known. The first word stands, until another job disowns the run.
  static constexpr JobId kDisowned{~std::uint64_t{0}};
  JobId owner() const { return read().owner; }
  void note_owner(JobId job);

  // Whether some gap was given up since the last call.
  bool take_gaps();
  void forget();

 private:
  struct Mark {
    std::uint64_t printed_bytes = 0;
    std::uint64_t gaps = 0;
    std::uint64_t reported_gaps = 0;
    std::uint64_t start = 0;
    JobId owner{};
  };

  Mark read() const;
  void note(const Mark& mark);
  void keep(const Mark& mark);
  bool write_new(std::uint64_t place, std::string_view lines, const WriteLines& write);
  void write_held(const WriteLines& write, Gaps gaps);

  std::filesystem::path job_;
  std::string run_;
  Descriptor file_;
  Mark own_;  // in case the disk has refused it
};

}  // namespace polder::remote
