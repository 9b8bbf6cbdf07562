// A save has only a digest of its scenario, so the text that it had must be searched for.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <string>

namespace flood {

// Of a statement about a file: whether it may have been added since the job began.
enum class Origin : std::uint8_t { kOld, kUnknown, kLikelyNew };

using OriginOf = std::function<Origin(const std::string& file, const std::string& statement)>;

// Tries the scenario without some of those statements, the likeliest choices first, up to a limit.
bool any_earlier_text(toml::table scenario, const OriginOf& origin_of,
                      const std::function<bool(const std::string&)>& is_saved);

}  // namespace flood
