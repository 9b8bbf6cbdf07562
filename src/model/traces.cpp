#include "model/traces.hpp"

#include "model/codec.hpp"

namespace polder {
namespace {

constexpr std::string_view kMark = "\x89polder traces\x1a\n";

}  // namespace

std::string as_observed_value(const Traces& traces) {
  return std::string(kMark) + encode(traces).header;
}

Traces traces_in(std::string_view observed_value) try {
  if (!observed_value.starts_with(kMark)) return {};
  return decode<Traces>(observed_value.substr(kMark.size()));
} catch (const Malformed&) {
  return {};
}

}  // namespace polder
