// An argument that Fortran passes with its type and shape. Each check ends the job if it fails.
#pragma once

#include <ISO_Fortran_binding.h>

#include <cstdint>
#include <string>
#include <vector>

#include "polder/polder.h"

namespace polder::fortran {

class Argument {
 public:
  explicit Argument(const CFI_cdesc_t* descriptor) : about_(*descriptor) {}

  std::size_t count() const;
  polder_type type() const;
  const Argument& require_type(int wanted) const;
  const Argument& require_count(std::size_t wanted) const;

  // In Fortran's order of elements, whatever the strides.
  std::string bytes() const;
  void set_bytes(const std::string& bytes) const;
  std::vector<std::int64_t> integers() const;
  void set_integers(const std::vector<std::int64_t>& values) const;

  std::string text() const;  // without trailing blanks

 private:
  bool is_contiguous() const;
  char* element(std::size_t number) const;
  bool has_wide_integers() const;

  const CFI_cdesc_t& about_;
};

}  // namespace polder::fortran
