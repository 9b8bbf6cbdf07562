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

std::vector<std::size_t> numbers_of(const Declaration& wanted, std::span<const Declaration> among) {
  std::vector<std::size_t> numbers;
  for (std::size_t at = 0; at < among.size(); ++at) {
    if (among[at].is_same_as(wanted)) numbers.push_back(at);
  }
  return numbers;
}

std::string name_in(const Declaration& declaration, std::string_view kind) {
  return declaration.what.substr(kind.size(), declaration.what.size() - kind.size() - 1);
}

}  // namespace

std::vector<std::string> names_in(std::span<const Declaration> declarations) {
  std::vector<std::string> names;
  for (const std::string_view kind : {kArray, kState}) {
    for (const Declaration& one : of_kind(declarations, kind)) names.push_back(name_in(one, kind));
  }
  return names;
}

// Both numbers count from 0, among the declarations of one kind. Namesakes go in their order.
std::size_t InheritedState::number_in_save(const Catalog& catalog, std::string_view kind,
                                           std::size_t number) {
  const std::vector<Declaration> declared = of_kind(catalog.declarations(), kind);
  const Declaration& wanted = declared.at(number);
  const std::vector<std::size_t> saved = numbers_of(wanted, of_kind(declarations_, kind));
  if (saved.size() == 1) return saved.front();
  if (!saved.empty()) {
    namesakes_.push_back(wanted);
    const std::size_t earlier = numbers_of(wanted, std::span(declared).first(number)).size();
    if (earlier < saved.size()) return saved[earlier];
    require_as_many_namesakes(catalog);
  }
  throw UsageError(fmt::format(
      "the save has no {} to inherit. Declare it with the type, layout and options that it had",
      wanted.what));
}

void InheritedState::require_as_many_namesakes(const Catalog& catalog) const {
  for (const Declaration& wanted : namesakes_) {
    const std::size_t saved = numbers_of(wanted, declarations_).size();
    if (numbers_of(wanted, catalog.declarations()).size() == saved) continue;
    throw UsageError(fmt::format(
        "the save has {} {} times, so it is unclear which to inherit. Declare it as many times, in "
        "the same order and before the first loop",
        wanted.what, saved));
  }
}

void InheritedState::give(Catalog& catalog, core::ArrayId array) {
  SharedArray& heir = catalog[array];
  const std::size_t number = number_in_save(catalog, kArray, index(array) - 1);
  heir.inherit(state_[space_id(SpaceKind::kArray, number + 1)]);
}

std::vector<core::SavedState> InheritedState::states() {
  std::vector<core::SavedState> states;
  for (const Declaration& saved : of_kind(declarations_, kState)) {
    const Chain& chain = state_[space_id(SpaceKind::kState, states.size())];
    states.push_back({name_in(saved, kState), [chain] { return load_string(chain); }});
  }
  return states;
}

bool InheritedState::has(const Catalog& catalog, core::StateId state) const {
  const Declaration wanted = of_kind(catalog.declarations(), kState).at(index(state) - 1);
  return !numbers_of(wanted, of_kind(declarations_, kState)).empty();
}

void InheritedState::give(Catalog& catalog, core::StateId state) {
  PrivateBytes& heir = catalog[state];
  const std::size_t number = number_in_save(catalog, kState, index(state) - 1);
  heir.restore(state_[space_id(SpaceKind::kState, number)]);
}

}  // namespace polder::worker
