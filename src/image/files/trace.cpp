#include "image/files/trace.hpp"

#include <fmt/core.h>

#include "image/files/real_file.hpp"
#include "model/codec.hpp"

namespace polder::image {

// The text begins so that a later batch's is the greater.
void add_to(Traces& traces, const Trace& trace) {
  traces[fmt::format("{:016x}", trace.notebook ^ short_digest(trace.folder))] =
      fmt::format("{:016x}{:016x} {}", trace.timeline, trace.superstep, encode(trace).header);
}

std::vector<Trace> read_traces(const Traces& traces) {
  std::vector<Trace> read;
  for (const auto& [name, text] : traces)
    read.push_back(decode<Trace>(std::string_view(text).substr(text.find(' ') + 1)));
  return read;
}

}  // namespace polder::image
