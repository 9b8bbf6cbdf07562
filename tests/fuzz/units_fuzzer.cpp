// Any text is read as a unit, a zone and a date, or refused. A second line is the date's format.
#include "core/problem.hpp"
#include "harness.hpp"
#include "input/dates.hpp"
#include "input/units.hpp"
#include "input/zones.hpp"

using namespace flood;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view lines = polder::fuzz::text_of(data, size);
  const std::string text(lines.substr(0, lines.find('\n')));
  const std::string format(lines.substr(std::min(text.size() + 1, size)));
  const Measure& measure = *kValueMeasures.at(size % kValueMeasures.size());
  for (const Measure& each : {measure, kTimes}) {
    if (const auto unit = unit_size(text, each))
      POLDER_ASSERT(*unit > each.least / 2 && *unit < each.most * 2);
  }
  for (const Mention& mention : units_in(text, measure)) POLDER_ASSERT(mention.size > 0);
  epoch_of(text);
  offset_of(zone_of(text));
  polder::fuzz::passes<InputError>([&] { DateReader("Europe/London", format).read(text, "", ""); });
  return 0;
}
