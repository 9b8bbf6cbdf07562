#include "slice.hpp"

#include "polder/error.hpp"
#include "values.hpp"

namespace polder::python {

py::tuple Slice::box() const { return slices_of(raw_.box, form_.dimensions); }

py::tuple Slice::owned() const { return slices_of(raw_.owned, form_.dimensions); }

py::array Slice::read(std::size_t field) {
  Box<3> box = raw_.box;
  for (std::size_t d = 3 - form_.dimensions; d < 3 && use_ == Use::kKernel; ++d) {
    box.begin[d] -= form_.reach;
    box.end[d] += form_.reach;
  }
  return view(field, raw_.now, box, false);
}

py::array Slice::write(std::size_t field) {
  if (use_ == Use::kRests || use_ == Use::kWatch) {
    throw UsageError("only a kernel, or the slice of own(), may write a field");
  }
  is_written_.at(field) = true;
  if (!has_expired_) raw_.to_change(field);
  return view(field, raw_.next, raw_.box, true);
}

py::array Slice::update(std::size_t field) {
  if (use_ == Use::kRests) throw UsageError("whether cells rest must not depend on a record");
  if (!has_expired_ && field < form_.fields.size()) raw_.to_change(field);
  return view(field, raw_.now, raw_.owned, true);
}

std::vector<std::pair<std::size_t, Indices>> Slice::nodes(std::size_t network) const {
  refuse_if_expired();
  if (raw_.networks == nullptr) return {};
  std::vector<std::pair<std::size_t, Indices>> found;
  for (const std::size_t number : raw_.networks->nodes_in(network, raw_.box)) {
    const Point<3> cell = raw_.networks->cell_of({network, number});
    found.emplace_back(number, Indices(cell.at.end() - form_.dimensions, cell.at.end()));
  }
  return found;
}

py::array Slice::value(std::size_t network, std::size_t node) const {
  refuse_if_expired();
  return {form_.networks.at(network), Indices{},
          raw_.networks->value_of(raw_, {network, node}).data()};
}

py::array Slice::heard(std::size_t network, std::size_t node, std::size_t link) const {
  refuse_if_expired();
  return {form_.networks.at(network), Indices{},
          raw_.networks->heard(raw_, {network, node}, link).data()};
}

void Slice::set(std::size_t network, std::size_t node, const py::array& value) const {
  refuse_if_expired();
  raw_.networks->set(raw_, {network, node}, bytes_of(value));
}

void Slice::refuse_if_expired() const {
  if (has_expired_) throw UsageError("a stencil's slice was used after its callback or superstep");
}

py::array Slice::view(std::size_t field, std::span<std::byte* const> buffers, const Box<3>& box,
                      bool writable) {
  refuse_if_expired();
  const py::dtype& dtype = form_.fields.at(field).dtype;
  const core::Addressing& at = raw_.addressing;
  const std::array<Index, 3> all_strides{at.plane_stride, at.row_stride, 1};
  std::vector<py::ssize_t> shape;
  std::vector<py::ssize_t> strides;
  for (std::size_t d = 3 - form_.dimensions; d < 3; ++d) {
    shape.push_back(box.empty() ? 0 : box.extent(d));
    strides.push_back(all_strides.at(d) * size_of(dtype));
  }
  std::byte* const cells = buffers[use_ == Use::kLoad ? 0 : field];  // a load gets no others
  std::byte* const first = box.empty() ? nullptr : cells + at.offset(box.begin) * size_of(dtype);
  return views_.wrap(dtype, std::move(shape), std::move(strides), first, writable);
}

bool Slice::has_written_all_fields() const {
  for (std::size_t field = 0; field < is_written_.size(); ++field) {
    if (form_.fields[field].kind == core::FieldKind::kStepped && !is_written_[field]) return false;
  }
  return true;
}

bool Slice::expire() {
  has_expired_ = true;
  return views_.retire_all();
}

}  // namespace polder::python
