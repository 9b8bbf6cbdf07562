// A pod may repeat a write long after the others have gone on to later ones. A mark in the array's
// folder says how far the writes have come, so that such a replay touches nothing.
#pragma once

#include <filesystem>
#include <functional>

#include "polder/job.hpp"

namespace polder::zarr {

// Where one member changes a store, on behalf of one write.
class Progress {
 public:
  // `write` is the number of earlier writes. Drafts are counted apart from frames.
  Progress(std::filesystem::path folder, Index write, bool of_drafts, int member);

  const std::filesystem::path& folder() const { return folder_; }
  Index write() const { return write_; }

  // Whether this write is over, so that the store is no longer its to change.
  bool is_past() const { return mark() > 2 * write_; }
  // Whether a later write has begun.
  bool is_overtaken() const { return mark() > 2 * write_ + 1; }

  // The first member calls this a superstep before any other member changes a file. It moves
  // the mark, also backward, and runs `withdraw`, but only in an execution that is no replay.
  void begin(const Step& step, const std::function<void()>& withdraw) const;
  // The first member calls this last.
  void end() const;

  // Replaces any file of the store, unless the write is past. What this member has left half
  // written stays until `tidy`, which every replay comes to as well.
  void replace(const std::filesystem::path& path, std::string_view bytes) const;
  void tidy() const;

 private:
  Index mark() const;

  std::filesystem::path folder_;
  std::filesystem::path mark_;  // holds twice the number of the last write, plus 1 once it is over
  std::filesystem::path half_written_;
  Index write_;
};

}  // namespace polder::zarr
