// A pod may repeat a write long after the others have gone on to later ones. A mark in the array's
// folder says how far the writes have come, so that such a replay touches nothing.
#pragma once

#include <filesystem>
#include <functional>

#include "polder/job.hpp"

namespace polder::zarr {

// What a job writes to one folder of a store.
struct Series {
  enum Kind : std::uint8_t { kWholeArrays, kFrames, kDrafts };

  core::Worker* worker;
  std::filesystem::path folder;
  State<Index> written;
  Kind kind;

  // Has the first member of the group put the store back to the job's last write, at the job's end.
  void settle_at_finish(const Group& group) const;
};

std::string cannot_write(const std::filesystem::path& folder, const std::exception& error);

// Where one member changes a store, on behalf of one write.
class Progress {
 public:
  // `write` is the number of earlier writes.
  Progress(Series series, Index write, int member);

  const std::filesystem::path& folder() const { return series_.folder; }
  Index write() const { return write_; }

  // Whether this write is over, so that the store is no longer its to change.
  bool is_past() const { return mark() > 2 * place_; }
  // Whether a later write has begun.
  bool is_overtaken() const { return mark() > 2 * place_ + 1; }

  bool is_marked_by_another_job() const;

  // The first member calls this a superstep before any other member changes a file. It moves
  // the mark, also backward, and runs `withdraw`, but only in an execution that is no replay.
  // `check` comes before both.
  void begin(
      const Step& step, const std::function<void()>& withdraw,
      const std::function<void()>& check = [] {}) const;
  // The first member calls this last.
  void end() const;

  // Replaces any file of the store, unless the write is past. What this member has left half
  // written stays until `tidy`, which every replay comes to as well.
  void replace(const std::filesystem::path& path, std::string_view bytes) const;
  void tidy() const;
  // The same for the first member, and a file that tells readers what the store holds.
  void describe(const std::filesystem::path& path, std::string_view bytes) const;
  // Whatever the mark says, for bytes that are the same in every replay.
  void put(const std::filesystem::path& path, std::string_view bytes) const;

  // The job has ended before this write. Undoes it and all later ones, if an earlier run made any.
  void take_back() const;

 private:
  Index mark() const;
  std::string mark_text(Index mark) const;
  bool follows_the_mark() const { return mark() == 2 * place_ - 1; }
  void keep_write_before(const core::Saves& saves) const;

  Series series_;
  // Holds twice the number of the last write, plus 1 once it is over, and then the job's id.
  std::filesystem::path mark_;
  std::filesystem::path half_written_;
  Index write_;
  Index place_;  // among the writes of all the folder's series, by which the mark goes
};

}  // namespace polder::zarr
