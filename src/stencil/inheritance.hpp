// What a stencil takes from its namesake in the save of another program, whose reach, options and
// fields may all have been others. Its functions throw UsageError.
#pragma once

#include <map>

#include "stencil/saved_form.hpp"

namespace polder::stencil {

class Inheritance {
 public:
  Inheritance(std::span<const core::SavedState> states, std::string_view stencil, const Grid& grid);

  // The field of this number is to have the cells of the one that was saved as `name`.
  void assign(std::size_t field, const core::FieldSpec& heir, std::string_view name);

  // This worker's part of the save and of the kept copy, as a stencil with these fields would have
  // saved them. Fields that were assigned nothing are zeros.
  std::string cells(std::span<const core::FieldSpec> fields, const Reader& reader) const {
    return translate(cells_(), fields, reader);
  }
  std::string kept_copy(std::span<const core::FieldSpec> fields, const Reader& reader) const {
    return translate(kept_copy_(), fields, reader);
  }

 private:
  struct SavedField {
    std::string name;
    core::FieldKind kind{};
    std::size_t element_bytes = 0;
  };

  void find_fields(std::span<const core::SavedState> later_states);
  std::string translate(std::string_view saved, std::span<const core::FieldSpec> fields,
                        const Reader& reader) const;
  std::vector<Bytes> split_by_field(Bytes packed, const Box3& box) const;

  std::string stencil_;
  std::function<std::string()> cells_;
  std::function<std::string()> kept_copy_;
  std::vector<SavedField> saved_fields_;        // without the constants
  std::map<std::size_t, std::size_t> sources_;  // among those, by field
};

// Nothing unless the predecessor was saved in an advance. `plan_teams` gives the teams that set the
// legs, with or without threads.
std::optional<Advanced> advance_of(const core::Predecessor& old, std::string_view stencil,
                                   const Grid& grid,
                                   const std::function<Teams(bool threads)>& plan_teams);

}  // namespace polder::stencil
