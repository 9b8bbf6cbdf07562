#include "model/reductions.hpp"

#include <bit>

#include "model/exact_row.hpp"
#include "model/operations.hpp"

namespace polder {
namespace {

using Kind = Collective::Kind;

// The least wins.
struct Candidate {
  std::uint64_t key = 0;
  Index place = 0;

  auto operator<=>(const Candidate&) const = default;
};

template <class T>
T identity(Kind kind) {
  using Limits = std::numeric_limits<T>;
  if (kind == Kind::kMin) return Limits::has_infinity ? Limits::infinity() : Limits::max();
  if (kind == Kind::kMax) return Limits::has_infinity ? -Limits::infinity() : Limits::lowest();
  return 0;
}

template <class T>
std::uint64_t key_of(Kind kind, T value) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  std::uint64_t ascending = 0;
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(value)) return 0;
    const auto bits = std::bit_cast<std::uint64_t>(double{value});
    ascending = bits >= kSign ? ~bits : bits + kSign;
  } else {
    ascending = static_cast<std::uint64_t>(value) + (std::is_signed_v<T> ? kSign : 0);
  }
  return kind == Kind::kMin ? ascending : ~ascending;
}

Candidate candidate_in(std::string_view value) {
  if (value.size() != sizeof(Candidate)) throw Malformed("a place has the wrong size");
  return load_unaligned<Candidate>(bytes_in(value).data());
}

bool has_exact_sums(const Collective& row) {
  return row.kind == Kind::kSum &&
         (row.type == core::Type::kFloat || row.type == core::Type::kDouble);
}

// `rows` holds whole rows as long as that of `into`.
void combine_rows(Collective& into, Bytes rows) {
  with_number_type(into.type, [&]<class T>(T) {
    for (std::size_t column = 0; column + sizeof(T) <= into.value.size(); column += sizeof(T)) {
      T total = load_unaligned<T>(&bytes_in(into.value)[column]);
      for (std::size_t at = column; at < rows.size(); at += into.value.size()) {
        const T next = load_unaligned<T>(&rows[at]);
        total = into.kind == Kind::kSum ? wrapping_sum(total, next)
                                        : extreme_of(total, next, into.kind == Kind::kMin);
      }
      std::memcpy(&into.value[column], &total, sizeof total);
    }
  });
}

}  // namespace

Kind reduction_of(Operation operation) {
  if (operation == Operation::kPut) throw UsageError("a reduction is a sum, a min or a max");
  if (operation == Operation::kAdd) return Kind::kSum;
  return operation == Operation::kMin ? Kind::kMin : Kind::kMax;
}

Collective reduce_rows(Kind kind, core::Type type, std::size_t width, Bytes rows) {
  Collective row{kind, type};
  if (has_exact_sums(row)) {
    row.value = exact_row::sum(type, width, rows);
    return row;
  }
  with_number_type(type, [&]<class T>(T) {
    const std::vector identities(width, identity<T>(kind));
    row.value = chars_in(std::as_bytes(std::span(identities)));
  });
  combine_rows(row, rows);
  return row;
}

std::string elements_of(const Collective& row) {
  return has_exact_sums(row) ? exact_row::rounded(row.type, row.value) : row.value;
}

Collective find_place(Kind kind, core::Type type, Bytes values, Index first) {
  Collective found{Kind::kMin, core::Type::kPlain};
  with_number_type(type, [&]<class T>(T) {
    Candidate best{std::numeric_limits<std::uint64_t>::max(), first};
    for (std::size_t at = 0; at < values.size() / sizeof(T); ++at) {
      const std::uint64_t key = key_of(kind, load_unaligned<T>(&values[at * sizeof(T)]));
      if (key < best.key) best = {key, first + static_cast<Index>(at)};
    }
    if (!values.empty()) found.value = chars_in(core::bytes_of(best));
  });
  return found;
}

Index place_of(const Collective& found) {
  return found.value.empty() ? -1 : candidate_in(found.value).place;
}

void merge_value(Collective& into, std::string_view value) {
  if (value.empty()) return;
  if (into.value.empty()) {
    into.value = value;
  } else if (into.type == core::Type::kPlain) {
    if (candidate_in(value) < candidate_in(into.value)) into.value = value;
  } else if (has_exact_sums(into)) {
    exact_row::merge(into.value, value);
  } else if (value.size() == into.value.size()) {
    combine_rows(into, bytes_in(value));
  } else {
    throw Malformed("two rows of a reduction differ in width");
  }
}

}  // namespace polder
