// The link of a run that had none.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/messages/records.hpp"

namespace polder::migration {

// `fields` are those of a record of format 2, and none for format 1.
ChainLink link_of(const DiskRecord& record, const nlohmann::json& fields);

}  // namespace polder::migration
