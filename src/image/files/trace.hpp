// What the job's own record says of a notebook (model/traces.hpp): the last batch that was to be
// noted in it. So a resume knows each notebook that it needs, and can tell if one is missing.
#pragma once

#include "model/ids.hpp"
#include "model/traces.hpp"

#include <vector>

namespace polder::image {

struct Trace {
  std::uint64_t timeline = 0;
  std::int64_t superstep = 0;  // of the job
  int rank = 0;
  std::uint64_t notebook = 0;
  std::string folder;
  std::string deed;  // for the user, as in "changed /out/log"
  POLDER_FIELDS(timeline, superstep, rank, notebook, folder, deed)
};

void add_to(Traces& traces, const Trace& trace);
std::vector<Trace> read_traces(const Traces& traces);

}  // namespace polder::image
