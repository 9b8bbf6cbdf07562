// A row of exact sums, as the bytes that a tally carries. All its sums have the same few limbs:
// those between the least and the greatest bit of any term. So a sum takes about 24 bytes.
#pragma once

#include <string>

#include "polder/elements.hpp"

namespace polder::exact_row {

// `rows` holds whole rows of `width` floats or doubles each.
std::string sum(core::Type type, std::size_t width, core::Bytes rows);

// Associative and commutative, to the byte. Throws Malformed.
void merge(std::string& into, std::string_view row);

// The elements, each rounded once.
std::string rounded(core::Type type, std::string_view row);

}  // namespace polder::exact_row
