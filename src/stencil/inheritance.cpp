#include "stencil/inheritance.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "polder/error.hpp"
#include "stencil/migration/schedule_of_0_3.hpp"
#include "stencil/packed_cells.hpp"

namespace polder::stencil {
namespace {

using core::FieldKind;

constexpr std::array kKinds{FieldKind::kStepped, FieldKind::kConstant, FieldKind::kRecord};

[[noreturn]] void refuse_missing(std::string_view stencil) {
  throw UsageError(
      fmt::format("the save has no stencil '{}' of these extents to inherit", stencil));
}

// That the advance at this site may have had. In the schedule of 0.3.0, each of the openings makes
// another number of supersteps, or else the same ones.
std::vector<Course> courses_for(std::string_view site, Index steps, const Plan& plan,
                                const Teams& teams) {
  if (const std::optional<AdvanceCall> call = call_in(site)) {
    return {plan_schedule(plan.grid, teams, plan.options).course(*call)};
  }
  const Schedule schedule = migration::schedule_of_0_3(plan.grid, teams, plan.options);
  std::vector<Course> courses;
  for (const Opening opening : {Opening::kNone, Opening::kBySpeed, Opening::kByWorkAndSpeed}) {
    courses.push_back(schedule.course({steps, opening, plan.grid.reach}));
  }
  return courses;
}

}  // namespace

Inheritance::Inheritance(std::span<const core::SavedState> states, std::string_view stencil,
                         const Grid& grid)
    : stencil_(stencil) {
  const auto is_ours = [&](const core::SavedState& state) {
    return plan_in(state.name, stencil, grid).has_value();
  };
  const auto cells = std::ranges::find_if(states, is_ours);
  if (cells == states.end()) refuse_missing(stencil);
  if (std::ranges::count_if(states, is_ours) > 1) {
    throw UsageError(fmt::format(
        "the save has several stencils '{}', so it is unclear which to inherit", stencil));
  }
  // The stencil declares these two together.
  cells_ = cells[0].bytes;
  kept_copy_ = cells[1].bytes;
  find_fields({cells + 2, states.end()});
}

// A field without a name does not say whose it is, so it must come before the next stencil.
void Inheritance::find_fields(std::span<const core::SavedState> later_states) {
  bool follows_ours = true;
  std::size_t unnamed = 0;
  for (const core::SavedState& state : later_states) {
    follows_ours = follows_ours && !state.name.starts_with(name_of_kept_copy(""));
    for (const FieldKind kind : kKinds) {
      std::string name;
      if (const std::string start = name_of_field(stencil_, "", kind);
          state.name.starts_with(start)) {
        name = state.name.substr(start.size());
      } else if (follows_ours && state.name == name_of_field(unnamed, kind)) {
        ++unnamed;
        name = std::to_string(saved_fields_.size());
      } else {
        continue;
      }
      if (kind != FieldKind::kConstant) saved_fields_.push_back({name, kind, state.bytes().size()});
      break;
    }
  }
}

void Inheritance::assign(std::size_t field, const core::FieldSpec& heir, std::string_view name) {
  const auto saved = std::ranges::find(saved_fields_, name, &SavedField::name);
  if (saved == saved_fields_.end()) {
    std::vector<std::string_view> names;
    for (const SavedField& other : saved_fields_) names.push_back(other.name);
    throw UsageError(fmt::format("stencil '{}' has no field '{}' in the save, which has '{}'",
                                 stencil_, name, fmt::join(names, "', '")));
  }
  if (saved->element_bytes != heir.outside.size()) {
    throw UsageError(
        fmt::format("field '{}' of stencil '{}' has {} bytes a cell in the save, and its heir {}",
                    name, stencil_, saved->element_bytes, heir.outside.size()));
  }
  sources_[field] = saved - saved_fields_.begin();
}

std::vector<Bytes> Inheritance::split_by_field(Bytes packed, const Box3& box) const {
  std::vector<Bytes> parts;
  for (const SavedField& field : saved_fields_) {
    if (packed.empty() && !box.empty()) break;
    parts.push_back(packed.first(length_of_field(box, field.element_bytes, packed)));
    packed = packed.subspan(parts.back().size());
  }
  if (parts.size() == saved_fields_.size() && packed.empty()) return parts;
  throw UsageError(fmt::format(
      "cannot tell which fields of the save belong to stencil '{}', since they have no names and "
      "were declared among another stencil's",
      stencil_));
}

std::string Inheritance::translate(std::string_view saved, std::span<const core::FieldSpec> fields,
                                   const Reader& reader) const {
  if (saved.empty()) return {};
  Bytes rest = bytes_in(saved);
  SavedHeader header = take_header(rest, reader);
  header.regrouping = {.is_inherited = true};
  header.has_schedule_of_0_3 = false;
  header.networks.clear();
  std::string translated = encode_header(header);
  if (!header.plans) return translated;

  const Box3 box = header.plans->itinerary.own.box;
  const std::vector<Bytes> parts = split_by_field(rest, box);
  for (std::size_t field = 0; field < fields.size(); ++field) {
    if (const auto source = sources_.find(field); source != sources_.end()) {
      translated += chars_in(parts[source->second]);
    } else if (fields[field].kind != FieldKind::kConstant) {
      translated += field_of_zeros(box, fields[field].outside.size());
    }
  }
  return translated;
}

std::optional<Advanced> advance_of(const core::Predecessor& old, std::string_view stencil,
                                   const Grid& grid,
                                   const std::function<Teams(bool threads)>& plan_teams) {
  std::optional<Plan> plan;
  for (const std::string& name : old.names) plan = plan ? plan : plan_in(name, stencil, grid);
  if (!plan) refuse_missing(stencil);
  const std::optional<Index> steps =
      old.loops.empty() ? std::nullopt : steps_in(old.loops.back().site);
  if (!steps) return std::nullopt;

  const auto& [supersteps, finished, inner_loops, site] = old.loops.back();
  for (const Course& course : courses_for(site, *steps, *plan, plan_teams(plan->options.threads))) {
    // A review that ends the advance cuts its loop short.
    if (finished == supersteps && finished < course.supersteps && course.is_review(finished - 1))
      return {{*steps, course.legs_of(finished - 1).front().first, true}};
    if (course.supersteps != supersteps) continue;
    const bool is_over = finished >= course.supersteps;
    return {{*steps, is_over ? *steps : course.legs_of(finished).front().first}};
  }
  throw UsageError(
      fmt::format("the save is from an advance of another stencil than '{}'", stencil));
}

}  // namespace polder::stencil
