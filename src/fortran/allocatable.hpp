// An allocatable array that is kept by its name, wherever its cells go.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fortran/free_watch.hpp"
#include "fortran/native.hpp"
#include "polder/core.hpp"

namespace polder::fortran {

// Its value is its cells alone while it has the bounds that it was kept with, as in saves of 0.4.0.
// Otherwise the value has another size, and begins with the number of dimensions and with those.
class Allocatable {
 public:
  Allocatable(Descriptor& array, Descriptor::Type type);

  const std::byte* data() const { return array_.data; }
  const Descriptor* name() const { return &array_; }
  bool has_own_type() const;  // and not one of the module's
  std::size_t bytes_at_first() const { return bytes_for(at_first_); }
  core::Bytes read();
  void write(core::Bytes value);

  // Before a loop opens beside the keep. If move_alloc has left the name empty, its cells stay kept
  // where they lie, after its own in the value. A restart repeats that move, unlike one in a loop.
  void find_strays();
  const std::byte* strays() const { return strays_.bytes.data(); }
  bool are_strays_freed() const { return strays_.watch && strays_.watch->is_freed(); }
  void forget_strays() { strays_ = {}; }

 private:
  using Dimension = Descriptor::Dimension;

  struct Cells {
    std::span<std::byte> bytes;
    std::unique_ptr<FreeWatch> watch;
  };

  std::span<Dimension> dimensions() const;  // none unless it is allocated
  std::size_t bytes_for(std::span<const Dimension> all) const;
  std::span<std::byte> look();
  void allocate(std::span<const Dimension> wanted);

  Descriptor& array_;
  Descriptor::Type type_;
  std::vector<Dimension> at_first_;
  std::string value_;
  Cells last_seen_;
  Cells strays_;
  bool began_with_strays_ = false;  // the last loop. Cells alone then stand for those
};

}  // namespace polder::fortran
