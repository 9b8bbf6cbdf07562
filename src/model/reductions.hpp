// What a reduction's `value` holds while it travels in a tally: a row of elements, a row of exact
// sums, or a place with its key. A reduction of one value is a row of one.
#pragma once

#include "model/collectives.hpp"
#include "polder/geometry.hpp"

namespace polder {

Collective::Kind reduction_of(core::Operation operation);

// Reduces `rows`, each of `width` elements, element by element. With no row, each is the identity.
Collective reduce_rows(Collective::Kind kind, core::Type type, std::size_t width, core::Bytes rows);
std::string elements_of(const Collective& row);

// The place of the least or greatest of `values`, which are numbered from `first`. The order is
// that of extreme_of(), and the least place wins a tie.
Collective find_place(Collective::Kind kind, core::Type type, core::Bytes values, Index first);
Index place_of(const Collective& found);  // -1 if there was no value

// Takes in the `value` of another reduction of the same kind. Throws Malformed.
void merge_value(Collective& into, std::string_view value);

}  // namespace polder
