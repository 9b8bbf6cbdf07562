#include "stencil/saved_form.hpp"

#include <fmt/core.h>

#include <sstream>

namespace polder::stencil {
namespace {

constexpr std::string_view kAdvance = "advance(";

std::string start_of_name(std::string_view stencil, const Grid& grid) {
  return fmt::format("stencil {} {} ", stencil, describe(grid.bounds, 3 - grid.first_axis));
}

}  // namespace

std::string name_of_cells(std::string_view stencil, const Plan& plan) {
  const auto& [cell_time, exchange_every, threads] = plan.options;
  return fmt::format("{}{} {} {} {}", start_of_name(stencil, plan.grid), plan.grid.reach,
                     cell_time.count(), exchange_every.value_or(0), threads);
}

std::string name_of_kept_copy(std::string_view stencil) {
  return fmt::format("kept copy of stencil {}", stencil);
}

std::optional<Plan> plan_in(std::string_view name, std::string_view stencil, const Grid& grid) {
  const std::string start = start_of_name(stencil, grid);
  if (!name.starts_with(start)) return std::nullopt;
  std::istringstream words{std::string(name.substr(start.size()))};
  words.imbue(std::locale::classic());
  Plan plan{grid};
  double cell_time = 0;
  Index exchange_every = 0;
  words >> plan.grid.reach >> cell_time >> exchange_every >> std::boolalpha >> plan.options.threads;
  plan.options.cell_time = decltype(plan.options.cell_time)(cell_time);
  if (exchange_every > 0) plan.options.exchange_every = exchange_every;
  return words ? std::optional(plan) : std::nullopt;
}

std::string name_of_field(std::string_view stencil, std::string_view field, core::FieldKind kind) {
  return fmt::format("stencil field of kind {} in {}: {}", static_cast<int>(kind), stencil, field);
}

std::string name_of_field(std::size_t number, core::FieldKind kind) {
  return fmt::format("stencil field {} of kind {}", number, static_cast<int>(kind));
}

std::string site_of_advance(Index steps, std::string_view file) {
  return fmt::format("{}{}) at {}", kAdvance, steps, file.substr(file.rfind('/') + 1));
}

std::optional<Index> steps_in(std::string_view site) {
  if (!site.starts_with(kAdvance)) return std::nullopt;
  return std::stoll(std::string(site.substr(kAdvance.size())));
}

}  // namespace polder::stencil
