#include "stencil/saved_form.hpp"

#include <fmt/core.h>

#include <sstream>

#include "stencil/migration/header_of_0_3.hpp"
#include "stencil/migration/plans_of_0_4.hpp"

namespace polder::stencil {
namespace {

constexpr std::string_view kAdvance = "advance(";
constexpr std::string_view kCourse = "course ";

std::string start_of_name(std::string_view stencil, const Grid& grid) {
  return fmt::format("stencil {} {} ", stencil, describe(grid.bounds, 3 - grid.first_axis));
}

}  // namespace

std::string name_of_cells(std::string_view stencil, const Plan& plan) {
  const auto& [cell_time, exchange_every, threads, access, periodic] = plan.options;
  const auto& wraps = plan.grid.wraps;
  return fmt::format(
      "{}{} {} {} {}{}", start_of_name(stencil, plan.grid), plan.grid.reach, cell_time.count(),
      exchange_every.value_or(0), threads,
      plan.grid.is_periodic() ? fmt::format(" {} {} {}", wraps[0], wraps[1], wraps[2]) : "");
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
  if (!words) return std::nullopt;
  plan.grid.wraps = {};
  for (bool& wraps : plan.grid.wraps) words >> wraps;  // if it is periodic
  plan.options.cell_time = decltype(plan.options.cell_time)(cell_time);
  if (exchange_every > 0) plan.options.exchange_every = exchange_every;
  return plan;
}

std::string name_of_field(std::string_view stencil, std::string_view field, core::FieldKind kind) {
  return fmt::format("stencil field of kind {} in {}: {}", static_cast<int>(kind), stencil, field);
}

std::string name_of_field(std::size_t number, core::FieldKind kind) {
  return fmt::format("stencil field {} of kind {}", number, static_cast<int>(kind));
}

std::string name_of_network(std::string_view stencil, const core::NetworkSpec& spec) {
  const auto digest = [](const auto& items) {
    return static_cast<std::uint32_t>(digest_of(std::as_bytes(std::span(items)))[0]);
  };
  return fmt::format("network in {}: {}, of {} nodes ({:08x}) and {} links ({:08x})", stencil,
                     spec.name, spec.cells.size(), digest(spec.cells), spec.links.size(),
                     digest(spec.links));
}

std::string site_of_advance(const AdvanceCall& call, bool names_all, std::string_view file) {
  std::string course =
      fmt::format("{}{}.{}.{}", kCourse, static_cast<int>(call.opening), call.reach, call.period);
  for (const Index end : call.reviews_at) course += fmt::format(",{}", end);
  course += call.is_of_0_4 ? " of " : ";5 of ";
  return fmt::format("{}{}{}) at {}", names_all ? course : "", kAdvance, call.steps,
                     file.substr(file.rfind('/') + 1));
}

std::optional<Index> steps_in(std::string_view site) {
  if (site.starts_with(kCourse)) site.remove_prefix(std::min(site.find(kAdvance), site.size()));
  if (!site.starts_with(kAdvance)) return std::nullopt;
  return std::stoll(std::string(site.substr(kAdvance.size())));
}

std::optional<AdvanceCall> call_in(std::string_view site) {
  const std::optional<Index> steps = steps_in(site);
  if (!steps || !site.starts_with(kCourse)) return std::nullopt;
  std::istringstream words{std::string(site.substr(kCourse.size()))};
  words.imbue(std::locale::classic());
  AdvanceCall call{*steps};
  int opening = 0;
  char dot = 0;
  words >> opening >> dot >> call.reach >> dot >> call.period;
  while (words.peek() == ',') words >> dot >> call.reviews_at.emplace_back();
  call.is_of_0_4 = words.peek() != ';';
  call.opening = static_cast<Opening>(opening);
  return call;
}

// It starts with two sizes of 0. Releases up to 0.3.0 wrote none, and those up to 40150740 one.
// A third stands before a map of the reach.
std::string encode_header(const SavedHeader& header) {
  const std::string zero(sizeof(std::uint32_t), '\0');
  return zero + zero + (header.far_tiles ? zero + as_part(*header.far_tiles) : "") +
         as_part(header);
}

SavedHeader take_header(Bytes& saved, const Reader& reader) {
  const auto takes_zero = [&] {
    const bool is_zero = load_unaligned<std::uint32_t>(saved.data()) == 0;
    if (is_zero) saved = saved.subspan(sizeof(std::uint32_t));
    return is_zero;
  };
  if (!takes_zero()) return migration::take_header_of_0_3(saved, reader);
  if (!takes_zero()) return migration::take_header_of_0_4(saved);
  std::optional<ReachMap::Runs> far_tiles;
  if (takes_zero()) far_tiles = take_part<ReachMap::Runs>(saved);
  auto header = take_part<SavedHeader>(saved);
  header.far_tiles = std::move(far_tiles);
  return header;
}

}  // namespace polder::stencil
