// What a changed program takes from the save of its predecessor, whose loops it does not enter.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

// The names of the arrays and states among these.
std::vector<std::string> names_in(std::span<const Declaration> declarations);

class InheritedState {
 public:
  InheritedState(std::vector<Declaration> declarations, Snapshot state)
      : declarations_(std::move(declarations)), state_(std::move(state)) {}

  // Gives it its saved values. Throws UsageError if the save has none that was declared alike.
  void give(Catalog& catalog, core::ArrayId array);
  void give(Catalog& catalog, core::StateId state);
  std::vector<core::SavedState> states();
  bool has(const Catalog& catalog, core::StateId state) const;
  void require_as_many_namesakes(const Catalog& catalog) const;  // once all are declared

 private:
  std::size_t number_in_save(const Catalog& catalog, std::string_view kind, std::size_t number);

  std::vector<Declaration> declarations_;
  Snapshot state_;
  std::vector<Declaration> namesakes_;  // that were inherited, and that the save has several of
};

}  // namespace polder::worker
