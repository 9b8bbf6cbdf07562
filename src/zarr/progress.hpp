// A pod may repeat a write long after the others have gone on to later ones. A mark in the array's
// folder says how far the writes have come, so that such a replay touches nothing.
//
// Readers are shown a write only once its causes are on disk. So a resume makes the same write
// again, unless it may differ from the last run. Then it drops what was written after its save.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "polder/job.hpp"
#include "zarr/files.hpp"

namespace polder::zarr {

// What a job writes to one folder of a store.
struct Series {
  enum Kind : std::uint8_t { kWholeArrays, kFrames, kMosaicFrames, kDrafts };

  core::Worker* worker;
  std::filesystem::path folder;
  State<Index> written;
  Kind kind;

  // Has the first member of the group take back the writes that an earlier run made beyond this
  // run's: at the job's end, and at once in a run that may differ.
  void settle(const Group& group) const;
};

std::string cannot_write(const std::filesystem::path& folder, const std::exception& error);

// For an error of the file system, which another machine may not have.
[[noreturn]] void give_up(const Step& step, const std::string& message);

// Where one member changes a store, on behalf of one write.
class Progress {
 public:
  // `write` is the number of earlier writes.
  Progress(Series series, Index write, int member);

  const std::filesystem::path& folder() const { return series_.folder; }
  Index write() const { return write_; }

  // Whether this write is over, so that the store is no longer its to change.
  bool is_past() const { return is_carried_off() || mark().count > 2 * place_; }
  // Whether this is a replay, and the job has since renamed or removed the store with its mark.
  bool is_carried_off() const;
  // Whether a later write has begun.
  bool is_overtaken() const { return is_carried_off() || mark().count > 2 * place_ + 1; }

  // The first member calls this in each superstep of a write, since a run may start in any.
  void require_earlier_writes(bool has_begun) const;
  // The others call this before they write. Or one that has lost its mount would fill the folder
  // beneath, and a sound machine would find the files missing.
  void require_shared_folder() const;
  bool does_without_lost_files() const;  // by the user's leave

  // The first member calls this a superstep before any other member changes a file. Unless this
  // run has already begun the write, it moves the mark, also backward, and hides what is about to
  // be overwritten. `check` comes before both.
  void begin(const std::function<void()>& check = [] {}) const;
  // The first member calls this before it shows the write.
  void await_causes() const;
  // The first member calls this last.
  void end() const;

  // Replaces any file of the store, unless the write is past. What this member has left half
  // written stays until `tidy`, which every replay comes to as well.
  void replace(const std::filesystem::path& path, std::string_view bytes) const;
  void replace(std::span<const std::filesystem::path> paths, const BytesOf& bytes_of,
               const ForEach& for_each) const;
  void tidy() const;
  // Whatever the mark says, for bytes that are the same in every replay.
  void put(const std::filesystem::path& path, std::string_view bytes) const;
  void put(std::span<const std::filesystem::path> paths, const BytesOf& bytes_of,
           const ForEach& for_each) const;

  // Hides this write and all later ones, if an earlier run made any.
  void take_back(core::Settling when) const;

 private:
  struct Mark {
    Index count = 0;  // twice the number of the last write, plus 1 once it is over
    std::optional<std::uint64_t> job;
    std::uint64_t run = 0;
    std::map<Index, std::uint64_t> authors;  // the run that has made the writes from each place on
  };

  Mark mark() const;
  std::string mark_text(const Mark& mark) const;
  void require_earlier_frames(const Mark& found) const;
  void require_own_history(const Mark& found, Index places) const;
  bool is_of_this_run(const Mark& mark) const;
  void withdraw() const;

  Series series_;
  std::filesystem::path mark_;
  std::filesystem::path half_written_;
  Index write_;
  Index place_;  // among the writes of all the folder's series, by which the mark goes
  int member_;
  mutable std::optional<bool> is_carried_off_;
};

}  // namespace polder::zarr
