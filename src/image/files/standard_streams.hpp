// Standard input, output and error of the program in an image.
#pragma once

#include <utility>

#include "image/job/observed_log.hpp"

namespace polder::image {

class StandardStreams {
 public:
  StandardStreams(core::Worker& worker, ObservedLog& log, int rank)
      : worker_(worker), log_(log), rank_(rank) {}

  // All of the launcher's standard input for rank 0, and nothing for others. Throws UsageError.
  std::string read_input();

  void write_output(std::string_view text);
  void write_error(std::string_view text);  // at once, unless this is a replay

  bool has_much_output() const;
  // The whole lines so far, without the last newline. None if there are none.
  std::optional<std::string> take_lines();
  void begin_superstep();  // the lines that were taken are now the job's to print
  void end_last_line();
  void end_output();  // the last line is then printed as it is
  void spill();       // to standard error, when the job cannot print any more

  POLDER_FIELDS(output_)

 private:
  core::Worker& worker_;
  ObservedLog& log_;
  int rank_;
  std::string output_;
  std::size_t told_bytes_ = 0;  // that the agent keeps
};

}  // namespace polder::image
