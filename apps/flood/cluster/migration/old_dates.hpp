#pragma once

#include "cluster/frames.hpp"

namespace flood::migration {

// The frames of 0.3.0 and earlier have times, but no dates. The next frame that is shown adds them.
FrameStore with_earlier_dates(const FrameStore& store);

}  // namespace flood::migration
