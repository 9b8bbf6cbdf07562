// The paths in a job's command, and what the program has found when it asked about one: whether it
// is there, and its kind and size. All calls block.
//
// A worker that starts again runs the code outside its loops again, and must then find what the job
// found at first, or what a worker has waited for: it saw the change before it ran a superstep with
// the earlier answer. A superstep may find anything, since it may be waiting for a file.
#pragma once

#include <set>
#include <vector>

#include "files/inputs/files/names.hpp"
#include "files/inputs/ledger/ledger.hpp"
#include "os/ipc/input_listener.hpp"

namespace polder::inputs {

// Each is followed by an argument, and the parts of its record are what has been found there. Hosts
// may have files of their own, so that can be several things. The first counts as written once the
// job has made, removed or observed the argument, and the second once workers have seen it change.
// The second counts as declared once a worker has asked in two supersteps. That program would see a
// change without a restart too, so nothing is held against one.
inline const std::string kStateOf = "the state of ";
inline const std::string kStateInLoopsOf = "the state, in a superstep, of ";

// Followed by a script or settings file among the arguments. It counts as written if the job began
// to write that file before it asked for it, and with no way to read what was in it.
inline const std::string kMakingOf = "the making of ";

// The numbers of those parts.
enum class Finding : std::uint8_t { kLink, kNoLink, kMissing, kFolder, kSpecial, kEmptyFile };
inline std::uint64_t number_of(Finding finding, std::uint64_t bytes = 0) {
  return static_cast<std::uint64_t>(finding) + bytes;
}

std::string argument_of(const std::string& state);
bool has_changed_state(const Ledger& ledger, const std::string& state);

class Arguments {
 public:
  Arguments(const std::vector<std::string>& program, Names& names);

  const std::set<std::string>& names() const { return arguments_; }
  bool contains(const std::string& name) const { return arguments_.contains(name); }
  bool may_be_one(const std::filesystem::path& path) const;  // by its last part alone
  // Also if a word leads there from where that process has moved its working directory.
  bool recognize(const std::string& name, pid_t process);

  // Those that come or go with this path, or are folders around it.
  std::vector<std::string> touched_by(const std::string& name, bool with_all_in_it) const;

  // `must_find_the_same` unless these are the first workers of a job, or of an acceptance.
  void note_worker_start(const Ledger& ledger, bool must_find_the_same);

  Ledger look(const Ledger& ledger, const std::string& name,
              const input_socket::Question& question);

  // A program may make a folder that it has missed. So what a worker has found is judged only
  // before it says anything. Throws Changed.
  bool has_doubts() const { return !doubts_.empty(); }
  void judge(const Ledger& ledger);

 private:
  struct FirstLook {
    std::uint64_t found = 0;
    pid_t process = 0;
    std::uint32_t moves = 0;
    // The workers that have found the same outside their loops, with their moves at the first time.
    std::map<std::uint32_t, std::uint32_t> askers;
  };

  Names& names_;
  std::multimap<std::string, std::string> words_;  // by their last part
  std::set<std::string> arguments_;
  std::set<std::string> binding_;  // states that the job knew when the workers started
  // Since then, by state, and by whether the look was at a link.
  std::map<std::pair<std::string, bool>, FirstLook> first_looks_;
  std::multimap<std::string, std::uint64_t> doubts_;  // findings, by state
};

}  // namespace polder::inputs
