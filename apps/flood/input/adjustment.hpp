#pragma once

namespace flood {

class Section;

// What a section's `factor` and `offset` make of its forcing, in the user's unit.
struct Adjustment {
  double factor = 1;
  double offset = 0;

  static Adjustment of(const Section& section);  // throws InputError

  bool changes_nothing() const { return factor == 1 && offset == 0; }
  double operator()(double value) const { return value * factor + offset; }

  // For what cannot be negative, such as a discharge or a speed.
  double from_zero(double value) const { return (*this)(value) > 0 ? (*this)(value) : 0; }
};

}  // namespace flood
