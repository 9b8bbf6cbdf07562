#include "worker/saves/inherited_state.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

// How a Declaration's text starts.
constexpr std::string_view kArray = "array '";
constexpr std::string_view kState = "state '";

std::vector<Declaration> of_kind(std::span<const Declaration> declarations, std::string_view kind) {
  std::vector<Declaration> found;
  std::ranges::copy_if(declarations, std::back_inserter(found),
                       [&](const Declaration& one) { return one.what.starts_with(kind); });
  return found;
}

}  // namespace

std::vector<std::string> names_in(std::span<const Declaration> declarations) {
  std::vector<std::string> names;
  for (const std::string_view kind : {kArray, kState}) {
    for (const Declaration& one : of_kind(declarations, kind)) {
      names.push_back(one.what.substr(kind.size(), one.what.size() - kind.size() - 1));
    }
  }
  return names;
}

// Both numbers count from 0, among the declarations of one kind.
std::size_t InheritedState::number_in_save(const Catalog& catalog, std::string_view kind,
                                           std::size_t number) const {
  const Declaration wanted = of_kind(catalog.declarations(), kind).at(number);
  const std::vector<Declaration> saved = of_kind(declarations_, kind);
  const auto found = std::ranges::find(saved, wanted.fingerprint, &Declaration::fingerprint);
  if (found != saved.end()) return found - saved.begin();
  throw UsageError(fmt::format(
      "the save has no {} to inherit. Declare it with the type, layout and options that it had",
      wanted.what));
}

void InheritedState::give(Catalog& catalog, core::ArrayId array) {
  SharedArray& heir = catalog[array];
  const std::size_t number = number_in_save(catalog, kArray, index(array) - 1);
  heir.inherit(state_[space_id(SpaceKind::kArray, number + 1)]);
}

void InheritedState::give(Catalog& catalog, core::StateId state) {
  PrivateBytes& heir = catalog[state];
  const std::size_t number = number_in_save(catalog, kState, index(state) - 1);
  heir.restore(state_[space_id(SpaceKind::kState, number)]);
}

}  // namespace polder::worker
