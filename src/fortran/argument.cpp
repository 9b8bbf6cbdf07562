#include "fortran/argument.hpp"

#include <fmt/core.h>

#include <array>
#include <utility>

namespace polder::fortran {
namespace {

struct Kind {
  CFI_type_t code;
  polder_type type;
  const char* name;
};

constexpr std::array<Kind, 4> kKinds{{{CFI_type_int32_t, POLDER_INT32, "integer(4)"},
                                      {CFI_type_int64_t, POLDER_INT64, "integer(8)"},
                                      {CFI_type_float, POLDER_FLOAT, "real(4)"},
                                      {CFI_type_double, POLDER_DOUBLE, "real(8)"}}};

const char* name_of(int type) {
  for (const Kind& kind : kKinds) {
    if (kind.type == type) return kind.name;
  }
  polder_fail("an array or state is used before it is declared");
}

}  // namespace

std::size_t Argument::count() const {
  std::size_t count = 1;
  for (int d = 0; d < about_.rank; ++d) {
    if (about_.dim[d].extent < 0) return 0;
    count *= about_.dim[d].extent;
  }
  return count;
}

bool Argument::is_contiguous() const {
  CFI_index_t stride = about_.elem_len;
  for (int d = 0; d < about_.rank; stride *= about_.dim[d++].extent) {
    if (about_.dim[d].extent > 1 && about_.dim[d].sm != stride) return false;
  }
  return true;
}

polder_type Argument::type() const {
  for (const Kind& kind : kKinds) {
    if (kind.code == about_.type) return kind.type;
  }
  polder_fail("values must be integers or reals, of 4 or 8 bytes");
}

const Argument& Argument::require_type(int wanted) const {
  if (type() == wanted) return *this;
  polder_fail(fmt::format("{} was given for {}", name_of(type()), name_of(wanted)).c_str());
}

const Argument& Argument::require_count(std::size_t wanted) const {
  if (count() == wanted) return *this;
  polder_fail(fmt::format("an argument has {} elements in place of {}", count(), wanted).c_str());
}

char* Argument::element(std::size_t number) const {
  char* address = static_cast<char*>(about_.base_addr);
  for (int d = 0; number > 0; number /= about_.dim[d++].extent)
    address += static_cast<CFI_index_t>(number % about_.dim[d].extent) * about_.dim[d].sm;
  return address;
}

std::string Argument::bytes() const {
  if (is_contiguous()) return {element(0), element(0) + count() * about_.elem_len};
  std::string bytes;
  for (std::size_t at = 0; at < count(); ++at) bytes.append(element(at), about_.elem_len);
  return bytes;
}

void Argument::set_bytes(const std::string& bytes) const {
  const std::size_t run = is_contiguous() ? bytes.size() : about_.elem_len;
  for (std::size_t at = 0; at < bytes.size(); at += run)
    bytes.copy(element(at / about_.elem_len), run, at);
}

std::vector<std::int64_t> Argument::integers() const {
  const bool is_wide = has_wide_integers();
  std::vector<std::int64_t> values;
  for (std::size_t at = 0; at < count(); ++at) {
    values.push_back(is_wide ? *reinterpret_cast<std::int64_t*>(element(at))
                             : *reinterpret_cast<std::int32_t*>(element(at)));
  }
  return values;
}

void Argument::set_integers(const std::vector<std::int64_t>& values) const {
  const bool is_wide = require_count(values.size()).has_wide_integers();
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (is_wide) {
      *reinterpret_cast<std::int64_t*>(element(at)) = values[at];
    } else if (std::in_range<std::int32_t>(values[at])) {
      *reinterpret_cast<std::int32_t*>(element(at)) = static_cast<std::int32_t>(values[at]);
    } else {
      polder_fail(fmt::format("the index {} needs an integer(8)", values[at]).c_str());
    }
  }
}

bool Argument::has_wide_integers() const {
  if (type() != POLDER_INT64) require_type(POLDER_INT32);
  return type() == POLDER_INT64;
}

std::string Argument::text() const {
  std::string text = bytes();
  text.resize(text.find_last_not_of(' ') + 1);
  return text;
}

}  // namespace polder::fortran
