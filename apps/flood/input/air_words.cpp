#include "input/air_words.hpp"

#include <algorithm>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

const std::map<const Quantity*, std::regex>& names() {
  static const std::map<const Quantity*, std::regex> all{
      {&kEastWind,
       std::regex(
           R"(\b(u(10m?|as|grd|wi?nd)?|10u|eastward|zonal|x wind|wind x)\b|^(wind )?east( wind)?$)")},
      {&kNorthWind,
       std::regex(
           R"(\b(v(10m?|as|grd|wi?nd)?|10v|northward|meridional|y wind|wind y)\b|^(wind )?north( wind)?$)")},
      {&kWindSpeed, std::regex(R"(\b((wind)?speed|w?spd|ws|ff|si10)\b)")},
      {&kWindDirection, std::regex(R"(\b((wind|w)?dir(ection)?|wd|dd)\b)")},
      {&kPressure, std::regex(R"(\b((air)?pres(sure)?|m?slp|pr?msl)\b)")}};
  return all;
}

std::string spaced(const std::string& label) {
  return lower_case(fmt::to_string(fmt::join(words_of(label), " ")));
}

}  // namespace

bool names_quantity(const std::string& label, const Quantity& quantity) {
  if (!names().contains(&quantity)) return false;
  const std::string words = spaced(label.substr(0, label.find_first_of("([")));
  return std::regex_search(words, names().at(&quantity));
}

bool names_only_quantity(const std::string& label, const Quantity& quantity) {
  if (!names_quantity(label, quantity)) return false;
  static const std::regex plain(
      R"(\b(wind|air|atmospheric|barometric|mean|average|avg|sea|level|at|of|from|component|velocity|10m?|m|s|ms|mps|km|h|kmh|kph|mph|kts?|kn|knots|[hk] ?pa|pa|mb|mbar|deg|degrees)\b| )");
  const std::string words = spaced(label.substr(0, label.find_first_of("([")));
  return std::regex_replace(std::regex_replace(words, names().at(&quantity), ""), plain, "")
      .empty();
}

bool names_something_else(const std::string& label, const Quantity& quantity) {
  if (!names().contains(&quantity)) return false;
  static const std::regex no_wind(
      R"(gust|\b(gst|i?10fg|fg10|currents?|waves?|mwd|swell|stress|[uv]o|[uv][1-9]\d0m?|[12]00[uv]|([5-9]|[1-9]\d)0 ?(m|metres?|meters?|hpa))\b)");
  static const std::regex whither(R"(\btowards?\b|\bto dir|\b(dir(ection)?|blowing|going) to\b)");
  static const std::regex at_ground(
      R"(\b(surface|station) (air )?pres|^(sp|psfc|qfe)\b|\btendency\b)");
  static const std::regex symbol(R"(^[uv](10)?\b)");  // as engineers write a speed
  const std::string words = spaced(label);
  if (std::regex_search(words, &quantity == &kPressure ? at_ground : no_wind)) return true;
  if (&quantity == &kWindDirection && (words == "wind" || std::regex_search(words, whither)))
    return true;
  if (&quantity == &kWindSpeed && std::regex_search(words, symbol)) return false;
  static const std::regex east(R"(\b(east|x)\b)");
  static const std::regex north(R"(\b(north|y)\b)");
  static const std::regex any_part(R"(\b([uv](10m?)?|(wind)?speed|w?spd|ws)\b)");
  if ((&quantity == &kEastWind || &quantity == &kNorthWind) &&
      std::regex_search(words, &quantity == &kEastWind ? east : north)) {
    // The axis outranks the words that may stand for either component.
    const std::string rest = std::regex_replace(words, any_part, "");
    if (std::ranges::none_of(names(), [&](const auto& other) {
          return other.first != &quantity && names_quantity(rest, *other.first);
        }))
      return false;
  }
  return !names_quantity(label, quantity) && std::ranges::any_of(names(), [&](const auto& other) {
    return names_quantity(label, *other.first);
  });
}

}  // namespace flood
