#include "worker/loops/kept_variables.hpp"

#include <algorithm>
#include <functional>

namespace polder::worker {
namespace {

struct ValueHeader {
  std::uint64_t unit_bytes;
  std::uint64_t size;
};

[[noreturn]] void refuse_save() {
  throw UsageError(
      "the save does not have the variables that the program names in keep() here. It must keep "
      "the same ones in the same order as the program that saved");
}

}  // namespace

// A struct has the address of its first member, and covers it.
void KeptVariables::add(core::Variable variable) {
  Kept added{std::move(variable), {}, __builtin_frame_address(0)};
  if (const auto known = find(added.variable.address); known != kept_.end()) {
    if (known->variable.unit_bytes > added.variable.unit_bytes) added.variable = known->variable;
    added.calls = std::move(known->calls);
    kept_.erase(known);
  }
  ++added.calls[loops_.frames().size()];
  kept_.push_back(std::move(added));
}

std::vector<KeptVariables::Kept>::iterator KeptVariables::find(const void* address) {
  return std::ranges::find(kept_, address, [](const Kept& one) { return one.variable.address; });
}

void KeptVariables::remove(const void* address) {
  const auto known = find(address);
  if (known == kept_.end()) return;
  const auto innermost = std::prev(known->calls.end());
  if (--innermost->second == 0) known->calls.erase(innermost);
  if (known->calls.empty()) kept_.erase(known);
}

void KeptVariables::remove_wholly(const void* address) {
  if (const auto known = find(address); known != kept_.end()) kept_.erase(known);
}

void KeptVariables::end_superstep() {
  for (Kept& one : kept_)
    one.calls.erase(one.calls.lower_bound(loops_.frames().size()), one.calls.end());
  std::erase_if(kept_, [](const Kept& one) { return one.calls.empty(); });
}

void KeptVariables::refuse_dead_ones() const {
  const std::less<const void*> is_below;
  for (const Kept& one : kept_) {
    const void* const address = one.variable.address;
    if (!is_below(one.stack, address) || !is_below(address, __builtin_frame_address(0))) continue;
    throw UsageError(
        "a variable was named in keep() by a function that has returned. There, use "
        "`const polder::Keeping keeping(job, variable);`, or in C call polder_release()");
  }
}

std::uint64_t KeptVariables::source_of(Moment moment) const {
  return source_of_value(ValueKind::kVariables, index(moment), loops_.loops_opened());
}

void KeptVariables::record(Moment moment) {
  if (kept_.empty()) return;
  values_.clear();
  for (const Kept& one : kept_) {
    const Bytes value = one.variable.read();
    values_ += chars_in(core::bytes_of(ValueHeader{one.variable.unit_bytes, value.size()}));
    values_ += chars_in(value);
  }
  loops_.journal().record(source_of(moment), bytes_in(values_));
}

void KeptVariables::replay(Moment moment) {
  Bytes rest = loops_.replay_if_next(source_of(moment)).value_or(Bytes{});
  for (const Kept& one : kept_) {
    const core::Variable& variable = one.variable;
    if (rest.empty()) refuse_save();
    const auto [unit_bytes, size] = load_unaligned<ValueHeader>(rest.data());
    if (unit_bytes != variable.unit_bytes || (size != unit_bytes && !variable.can_grow))
      refuse_save();
    variable.write(rest.subspan(sizeof(ValueHeader), size));
    rest = rest.subspan(sizeof(ValueHeader) + size);
  }
  if (!rest.empty()) refuse_save();
}

}  // namespace polder::worker
