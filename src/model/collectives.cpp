#include "model/collectives.hpp"

#include <limits>

#include "model/operations.hpp"

namespace polder {
namespace {

using Kind = Collective::Kind;

template <class T>
T identity(Kind kind) {
  using Limits = std::numeric_limits<T>;
  if (kind == Kind::kMin) return Limits::has_infinity ? Limits::infinity() : Limits::max();
  if (kind == Kind::kMax) return Limits::has_infinity ? -Limits::infinity() : Limits::lowest();
  return 0;
}

template <class T>
T combine(Kind kind, T a, T b) {
  return kind == Kind::kSum ? wrapping_sum(a, b) : extreme_of(a, b, kind == Kind::kMin);
}

template <class T>
T value_so_far(const Collective& collective) {
  if constexpr (std::is_floating_point_v<T>) {
    if (collective.exact) return collective.exact->rounded<T>();
  }
  if (collective.value.size() != sizeof(T)) return identity<T>(collective.kind);
  return load_unaligned<T>(bytes_in(collective.value).data());
}

}  // namespace

void Collective::reduce(Bytes values) {
  with_number_type(type, [&]<class T>(T) {
    if (kind == Kind::kSum && std::is_floating_point_v<T>) {
      if (!exact) exact.emplace();
      for (std::size_t at = 0; at + sizeof(T) <= values.size(); at += sizeof(T)) {
        exact->add(static_cast<double>(load_unaligned<T>(&values[at])));
      }
      return;
    }
    T total = value_so_far<T>(*this);
    for (std::size_t at = 0; at + sizeof(T) <= values.size(); at += sizeof(T)) {
      total = combine(kind, total, load_unaligned<T>(&values[at]));
    }
    value = chars_in(core::bytes_of(total));
  });
}

std::string Collective::result() const {
  if (kind == Kind::kGather || kind == Kind::kBroadcast) {
    std::string joined;
    for (const auto& [rank, part] : parts) joined += part;
    return joined;
  }
  return with_number_type(type, [&]<class T>(T) {
    return std::string(chars_in(core::bytes_of(value_so_far<T>(*this))));
  });
}

void merge(Collectives& into, Collectives other) {
  into.by_result.merge(other.by_result);
  for (auto& [result, theirs] : other.by_result) {
    Collective& ours = into.by_result.at(result);
    if (ours.exact && theirs.exact) ours.exact->add(*theirs.exact);
    if (!theirs.value.empty()) ours.reduce(bytes_in(theirs.value));
    ours.parts.merge(theirs.parts);
  }
}

}  // namespace polder
