#include "model/collectives.hpp"

#include "model/binned_sum.hpp"
#include "model/operations.hpp"
#include "model/reductions.hpp"

namespace polder {

void Collective::reduce(Bytes values) {
  with_number_type(type, [&]<class T>(T) {
    if constexpr (std::is_floating_point_v<T>) {
      if (kind == Kind::kSum) return add_all<T>(exact ? *exact : exact.emplace(), values);
    }
    merge_value(*this, reduce_rows(kind, type, 1, values).value);
  });
}

std::string Collective::result() const {
  if (kind == Kind::kGather || kind == Kind::kBroadcast) {
    std::string joined;
    for (const auto& [rank, part] : parts) joined += part;
    return joined;
  }
  if (!exact) return value.empty() ? elements_of(reduce_rows(kind, type, 1, {})) : value;
  const auto text = [](auto sum) { return std::string(chars_in(core::bytes_of(sum))); };
  return type == core::Type::kFloat ? text(exact->rounded<float>())
                                    : text(exact->rounded<double>());
}

void merge(Collectives& into, Collectives other) {
  into.by_result.merge(other.by_result);
  for (auto& [result, theirs] : other.by_result) {
    Collective& ours = into.by_result.at(result);
    if (ours.exact && theirs.exact) ours.exact->add(*theirs.exact);
    merge_value(ours, theirs.value);
    ours.parts.merge(theirs.parts);
  }
}

}  // namespace polder
