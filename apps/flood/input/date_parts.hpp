// Dates whose year, month, day and hour are numbers in columns of their own.
#pragma once

#include "input/table_file.hpp"

namespace flood {

bool labels_parts_of_date(const std::vector<std::string>& labels);

// Puts each row's date in the first of those columns, and empties the others. Throws InputError if
// the times are parts of a date that is not whole.
void join_parts_of_date(Table& table);

}  // namespace flood
