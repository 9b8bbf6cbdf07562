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

// The offset, name or abbreviation that is all of `text`, spelt as above. Empty if it is none.
std::string zone_of(const std::string& text);

}  // namespace flood
