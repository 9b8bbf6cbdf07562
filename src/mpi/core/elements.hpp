// The predefined datatypes, and the C++ type of each.
#pragma once

#include <complex>

#include "mpi.h"

namespace polder::mpi {

// For MPI_MINLOC and MPI_MAXLOC, as it travels. In a program's memory, padding may follow it.
template <class Value, class Index>
struct [[gnu::packed]] Located {
  Value value;
  Index index;
};

template <class T>
inline constexpr std::size_t kAlignment = alignof(T);
template <class Value, class Index>
inline constexpr std::size_t kAlignment<Located<Value, Index>> = std::max(alignof(Value),
                                                                          alignof(Index));

// Calls `visit` with each handle, and a value of its type.
void for_each_element(auto visit) {
  const auto all = [&](auto value, std::initializer_list<MPI_Datatype> handles) {
    for (const MPI_Datatype handle : handles) visit(handle, value);
  };
  all(int8_t{}, {MPI_CHAR, MPI_SIGNED_CHAR, MPI_INT8_T, MPI_CHARACTER, MPI_INTEGER1});
  all(uint8_t{}, {MPI_UNSIGNED_CHAR, MPI_BYTE, MPI_PACKED, MPI_UINT8_T, MPI_C_BOOL, MPI_CXX_BOOL});
  all(int16_t{}, {MPI_SHORT, MPI_INT16_T, MPI_INTEGER2});
  all(uint16_t{}, {MPI_UNSIGNED_SHORT, MPI_UINT16_T});
  all(int32_t{}, {MPI_INT, MPI_WCHAR, MPI_INT32_T, MPI_LOGICAL, MPI_INTEGER, MPI_INTEGER4});
  all(uint32_t{}, {MPI_UNSIGNED, MPI_UINT32_T});
  all(int64_t{},
      {MPI_LONG, MPI_LONG_LONG, MPI_INT64_T, MPI_AINT, MPI_OFFSET, MPI_COUNT, MPI_INTEGER8});
  all(uint64_t{}, {MPI_UNSIGNED_LONG, MPI_UNSIGNED_LONG_LONG, MPI_UINT64_T});
  all(float{}, {MPI_FLOAT, MPI_REAL, MPI_REAL4});
  all(double{}, {MPI_DOUBLE, MPI_REAL8, MPI_DOUBLE_PRECISION});
  all(0.0L, {MPI_LONG_DOUBLE});
  all(__float128{}, {MPI_REAL16});
  all(std::complex<float>(),
      {MPI_C_FLOAT_COMPLEX, MPI_CXX_FLOAT_COMPLEX, MPI_COMPLEX, MPI_COMPLEX8});
  all(std::complex<double>(),
      {MPI_C_DOUBLE_COMPLEX, MPI_CXX_DOUBLE_COMPLEX, MPI_COMPLEX16, MPI_DOUBLE_COMPLEX});
  all(std::complex<long double>(), {MPI_C_LONG_DOUBLE_COMPLEX, MPI_CXX_LONG_DOUBLE_COMPLEX});
  all(Located<short, int>{}, {MPI_SHORT_INT});
  all(Located<long double, int>{}, {MPI_LONG_DOUBLE_INT});
  all(Located<float, int>{}, {MPI_FLOAT_INT});
  all(Located<double, int>{}, {MPI_DOUBLE_INT});
  all(Located<long, int>{}, {MPI_LONG_INT});
  all(Located<int, int>{}, {MPI_2INT, MPI_2INTEGER});
  all(Located<float, float>{}, {MPI_2REAL});
  all(Located<double, double>{}, {MPI_2DOUBLE_PRECISION});
}

}  // namespace polder::mpi
