#include "worker/collectives/requests.hpp"

#include <fmt/core.h>

#include "model/reductions.hpp"
#include "worker/arrays/catalog.hpp"
#include "worker/fields/fields.hpp"

namespace polder::worker {
namespace {

using Form = Request::Form;

constexpr std::size_t kColumnsInRound = 16384;
constexpr std::size_t kMostSlices = 32;  // since each member sends to every other

std::size_t rounds_for(const Request::Terms& terms) {
  if (terms.form == Form::kFetch) return is_field(terms.array) ? 1 : 2;
  if (terms.form == Form::kEachBySlices) return 2;
  return std::max<std::size_t>((terms.width + kColumnsInRound - 1) / kColumnsInRound, 1);
}

Collective instalment(const Request& request, std::size_t round) {
  const Request::Terms& terms = request.terms;
  const std::size_t size = with_number_type(terms.type, [](auto zero) { return sizeof zero; });
  const std::size_t first = round * kColumnsInRound;
  const std::size_t width = std::min(terms.width - first, kColumnsInRound);
  std::string rows;
  for (std::size_t at = 0; at < request.given.size(); at += terms.width * size) {
    rows.append(request.given, at + first * size, width * size);
  }
  return reduce_rows(terms.kind, terms.type, width, bytes_in(rows));
}

std::string reduce_before(const Request::Terms& terms, Rank self, const Collective& gathered) {
  Collective before = reduce_rows(terms.kind, terms.type, 1, {});
  for (const auto& [rank, part] : gathered.parts) {
    if (rank < self) merge_value(before, part);
  }
  return elements_of(before);
}

}  // namespace

Form form_of_row(std::size_t width, std::size_t members) {
  return width > kColumnsInRound / 2 && members <= kMostSlices ? Form::kEachBySlices : Form::kEach;
}

std::string describe(const Request& request, Catalog& catalog) {
  constexpr std::array kKinds{"sum", "min", "max"};
  constexpr std::array kTypes{"bytes", "int32", "int64", "uint32", "uint64", "float", "double"};
  const auto& [form, kind, type, width, array] = request.terms;
  if (is_field(array)) return fmt::format("fetch from field {}", number_of_field(array));
  if (form == Form::kFetch) return fmt::format("fetch from '{}'", catalog[array].name());
  const char* const name = kKinds.at(index(kind));
  if (form == Form::kEach || form == Form::kEachBySlices)
    return fmt::format("{}_each of {} elements", name, width);
  if (form == Form::kBefore) return fmt::format("{}_before", name);
  return fmt::format("arg_{} of {}", name, kTypes.at(index(type)));
}

bool has_fetch(const Requests& requests) {
  return std::ranges::any_of(
      requests, [](const auto& entry) { return entry.second.terms.form == Form::kFetch; });
}

bool has_fetch_from_field(const Requests& requests) {
  return std::ranges::any_of(requests,
                             [](const auto& entry) { return is_field(entry.second.terms.array); });
}

std::size_t rounds_for(const Requests& requests) {
  std::size_t most = 1;
  for (const auto& [state, request] : requests) most = std::max(most, rounds_for(request.terms));
  return most;
}

void contribute(const Requests& requests, std::size_t round, Rank self, Collectives& tally) {
  for (const auto& [state, request] : requests) {
    if (round >= rounds_for(request.terms)) continue;
    switch (request.terms.form) {
      case Form::kEach:
        tally.by_result[state] = instalment(request, round);
        break;
      case Form::kBefore:
        tally.by_result[state] = {.kind = Collective::Kind::kGather,
                                  .parts = {{self, request.given}}};
        break;
      case Form::kPlace:
        tally.by_result[state] = {.kind = Collective::Kind::kMin, .value = request.given};
        break;
      case Form::kFetch:
      case Form::kEachBySlices:
        break;  // they travel in parcels
    }
  }
}

void take_results(const Requests& requests, std::size_t round, Rank self, const Collectives& total,
                  Catalog& catalog) {
  for (const auto& [state, request] : requests) {
    const Request::Terms& terms = request.terms;
    if (terms.form >= Form::kFetch || round >= rounds_for(terms)) continue;
    const Collective& all = total.by_result.at(state);
    std::string& result = catalog[state].edit();
    if (round == 0) result.clear();
    if (terms.form == Form::kPlace) {
      result = chars_in(core::bytes_of(place_of(all)));
    } else {
      result += terms.form == Form::kEach ? elements_of(all) : reduce_before(terms, self, all);
    }
  }
}

}  // namespace polder::worker
