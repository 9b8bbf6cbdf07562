// A box of a stencil's cells, which gives out NumPy views until it expires.
#pragma once

#include "polder/stencil_core.hpp"
#include "views.hpp"

namespace polder::python {

// What a stencil's slices have in common.
struct StencilForm {
  struct Field {
    core::FieldKind kind{};
    py::dtype dtype;
  };

  std::size_t dimensions = 0;
  Index reach = 0;
  std::vector<Field> fields;
  std::vector<py::dtype> networks;
};

class Slice {
 public:
  // Who gets the slice, which decides what it may do.
  enum class Use : std::uint8_t { kOwn, kLoad, kKernel, kRests, kWatch };

  Slice(const StencilForm& form, const core::RawSlice& raw, Use use)
      : form_(form), raw_(raw), use_(use), is_written_(form.fields.size()) {}

  py::tuple box() const;
  py::tuple owned() const;
  Index step() const { return raw_.step; }

  py::array read(std::size_t field);
  py::array write(std::size_t field);
  py::array update(std::size_t field);

  // Each one's number and cell.
  std::vector<std::pair<std::size_t, std::vector<Index>>> nodes(std::size_t network) const;
  py::array value(std::size_t network, std::size_t node) const;
  py::array heard(std::size_t network, std::size_t node, std::size_t link) const;
  void set(std::size_t network, std::size_t node, const py::array& value) const;

  bool has_written_all_fields() const;

  // Returns false if a part of one of its views lives on.
  bool expire();

 private:
  void refuse_if_expired() const;
  py::array view(std::size_t field, std::span<std::byte* const> buffers, const Box<3>& box,
                 bool writable);

  const StencilForm& form_;
  core::RawSlice raw_;
  Use use_;
  std::vector<bool> is_written_;
  bool has_expired_ = false;
  Views views_;
};

}  // namespace polder::python
