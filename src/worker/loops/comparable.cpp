#include "worker/loops/comparable.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace polder::worker {
namespace {

bool is_number(const core::Element& element) {
  return element.type != core::Type::kPlain || element.size <= 2;
}

}  // namespace

bool has_stencil(const Catalog& catalog) {
  return std::ranges::any_of(catalog.states(),
                             [](const PrivateBytes& state) { return state.keepsake() != nullptr; });
}

bool is_comparable(const core::Element& element) {
  return is_number(element) || element.has_no_padding;
}

// A kernel's notes may differ harmlessly, as a replay steps other cells that rest.
bool is_comparable(const Catalog& catalog, const PrivateBytes& state) {
  return is_number(state.element()) || (state.element().has_no_padding && !has_stencil(catalog));
}

std::string describe_other_values(const std::vector<std::string>& subjects) {
  return fmt::format(
      "the program is not deterministic: a replay left other values in {} than the first time. "
      "Keep whatever outlives a superstep in arrays or private state, or name the variable in "
      "keep(). `polder check` helps to find the cause",
      fmt::join(subjects, " and "));
}

}  // namespace polder::worker
