// Refusals of rows that read as numbers, but probably not as the ones that were meant.
#pragma once

#include "input/series_file.hpp"
#include "input/table_file.hpp"

namespace flood {

// Each throws InputError. `values` and `series` have an entry for each row of the table.
void refuse_thousands(const Table& table, const std::vector<std::size_t>& columns);
void refuse_marks(const Table& table, const std::vector<double>& values, const Quantity& quantity);
void refuse_gaps(const Table& table, const Series& series, double from, double duration);

// Rows that do not line up with their header, or have a number that could be the value instead.
void refuse_stray_cells(const Table& table, std::size_t column, bool is_chosen,
                        const Quantity& quantity);

// A column that only numbers the rows, beside one that could be the times.
void refuse_row_numbers(const Table& table, std::size_t value_column);

}  // namespace flood
