// How files name time zones.
#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace flood {

// Of such as "UTC", "Z", "+01:00" or "GMT-5".
std::optional<std::chrono::minutes> offset_of(const std::string& zone);

std::string offset_text(std::chrono::minutes offset);  // such as "-03:30"

// Such as "Europe/London".
bool is_zone_name(const std::string& text);

// Whether some place's clocks go by this abbreviation, such as "EDT", at that offset.
bool is_abbreviation(const std::string& text, std::optional<std::chrono::minutes> offset = {});

// The first offset, name or abbreviation of a zone within a label, a title or a cell, spelt as
// above. Empty if there is none. Small letters count for an abbreviation only if `in_any_case`.
std::string zone_within(const std::string& text, bool in_any_case);

// The place by whose clocks a text says that times go, as in "Japan Time". In a label of dates,
// that is also any name in brackets that tells neither their format nor what they mark. Empty if
// there is none.
std::string place_within(const std::string& text, bool is_label);

}  // namespace flood
