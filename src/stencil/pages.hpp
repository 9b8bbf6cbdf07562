// Memory that starts as zeros, and keeps its pages when it changes its size.
#pragma once

#include <cstddef>

namespace polder::stencil {

class Pages {
 public:
  Pages() = default;
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages();

  // It may move. Throws std::bad_alloc.
  void resize(std::size_t bytes);

  // Gives back the whole huge pages outside these bytes. They are zeros again.
  void keep_only(const std::byte* begin, const std::byte* end);

  std::byte* data() const { return data_; }
  std::size_t size() const { return size_; }

 private:
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace polder::stencil
