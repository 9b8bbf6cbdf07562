// Polder's C++ API. docs/programming.md introduces it.
#pragma once

#include "polder/geometry.hpp"
#include "polder/handles.hpp"
#include "polder/input.hpp"
#include "polder/job.hpp"
#include "polder/loop.hpp"
#include "polder/scope.hpp"
#include "polder/step.hpp"
#include "polder/view.hpp"
