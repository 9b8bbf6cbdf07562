// One line of text for each thing that a trace shows.
#pragma once

#include <string>

#include "protocol/messages/letter.hpp"

namespace polder::sim {

std::string describe(const LetterBody& message);
std::string describe(const FromWorker& message);
std::string describe(const ToWorker& message);
std::string describe(const SaveFile& file);
std::string describe(const PodView& view);
std::string describe(const Ending& ending);

// Of the type that a variant holds, without its namespaces.
std::string type_name(const std::type_info& type);
template <class... Types>
std::string type_name(const std::variant<Types...>& variant) {
  return std::visit([](const auto& held) { return type_name(typeid(held)); }, variant);
}

}  // namespace polder::sim
