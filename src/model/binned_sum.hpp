// A quick way for many values into an exact sum. See journal/exact-sums.md.
#pragma once

#include "model/exact_sum.hpp"
#include "polder/elements.hpp"

namespace polder {

template <class T>  // float or double
void add_all(ExactSum& sum, core::Bytes values);

}  // namespace polder
