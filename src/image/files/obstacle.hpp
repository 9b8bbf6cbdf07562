#pragma once

#include "polder/error.hpp"

namespace polder::image {

// Something outside the program is in its way. Once the user has mended that, the job resumes.
struct Obstacle : UsageError {
  using UsageError::UsageError;
};

}  // namespace polder::image
