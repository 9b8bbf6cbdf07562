#include "core/plane_buffer.hpp"

#include <sys/mman.h>

#include <cstring>
#include <new>

namespace flood {
namespace {

constexpr Index kLineBytes = kLineCells * sizeof(float);
constexpr Index kHugePageBytes = 2 << 20;

Index round_up(Index value, Index unit) { return (value + unit - 1) / unit * unit; }

}  // namespace

PlaneBuffer::PlaneBuffer(const Window& window, Index planes)
    : window_(window),
      planes_(planes),
      row_size_(round_up(window.columns(), kLineCells) + kLineCells) {
  const Index bytes = (window.rows() * planes * row_size_ + kLineCells) * Index{sizeof(float)};
  const Index alignment = bytes < kHugePageBytes ? kLineBytes : kHugePageBytes;
  values_.reset(static_cast<float*>(std::aligned_alloc(alignment, round_up(bytes, alignment))));
  if (!values_) throw std::bad_alloc();
  // Advice only, so a kernel that refuses it changes nothing.
  if (alignment == kHugePageBytes) madvise(values_.get(), bytes, MADV_HUGEPAGE);
  std::memset(values_.get(), 0, bytes);
}

}  // namespace flood
