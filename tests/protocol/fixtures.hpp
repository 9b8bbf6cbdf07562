#pragma once

#include <fmt/core.h>

#include "protocol/messages/records.hpp"

namespace polder {

// Machine `number`, alone on its host unless a host is named.
inline Member machine(int number, const std::string& host = "") {
  const std::string name = fmt::format("m{}", number);
  return {static_cast<MachineId>(number + 1), name, name + ":7400", host.empty() ? name : host};
}

inline PodView view_of(std::initializer_list<int> numbers) {
  PodView view;
  for (const int number : numbers) view.seats.push_back(machine(number));
  return view;
}

// In a job of two levels.
inline Save save_at(Level level, std::uint64_t superstep) {
  Save save{{level, Superstep{superstep}}, {std::vector<Progress>(2)}};
  save.position[level].superstep = Superstep{superstep};
  return save;
}

inline std::string names(const std::vector<Member>& members) {
  std::string text;
  for (const Member& member : members) text += (text.empty() ? "" : " ") + member.name;
  return text;
}

}  // namespace polder
