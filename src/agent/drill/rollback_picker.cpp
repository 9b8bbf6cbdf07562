#include "agent/drill/rollback_picker.hpp"

#include <bit>
#include <regex>

namespace polder {

RollbackPicker::RollbackPicker(std::uint64_t gap, std::size_t workers)
    : gap_(gap), workers_(workers), random_(gap), due_(next_gap()) {}

void RollbackPicker::note_save(std::uint64_t ordinal, const std::string& doing) {
  if (++savers_[ordinal] < workers_) return;
  savers_.clear();
  static const std::regex place(R"(superstep (\d+) of ([^,]*))");
  std::smatch found;
  if (!std::regex_search(doing, found, place)) return;
  if (tried_.emplace(found[2], std::bit_width(std::stoull(found[1]))).second) {
    due_ = std::min(due_, ordinal);
  }
}

bool RollbackPicker::kills_at(std::uint64_t ordinal) {
  if (++senders_[ordinal] < workers_) return false;
  senders_.erase(ordinal);
  if (ordinal < due_) return false;
  due_ = ordinal + next_gap();
  savers_.clear();
  senders_.clear();
  return true;
}

}  // namespace polder
