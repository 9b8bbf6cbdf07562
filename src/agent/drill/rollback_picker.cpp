#include "agent/drill/rollback_picker.hpp"

#include <bit>
#include <regex>
#include <utility>

namespace polder {

RollbackPicker::Place::Place(const Doing& doing) {
  static const std::regex place(R"(ending superstep (\d+) of (.*?)(,| \(declarations|$))");
  std::smatch found;
  if (!std::regex_search(doing.claim, found, place)) return;
  loop = found.str(2) + ' ' + std::to_string(doing.loop_mark);
  width = static_cast<int>(std::bit_width(std::stoull(found[1])));
}

RollbackPicker::RollbackPicker(std::uint64_t gap, std::size_t workers, std::uint64_t last_save)
    : gap_(gap), workers_(workers), last_save_(last_save), random_(gap), due_(next_gap()) {}

void RollbackPicker::start_over(std::uint64_t ordinal) {
  due_ = ordinal + next_gap();
  savers_.clear();
  senders_.clear();
  save_.reset();
}

std::optional<RollbackPicker::Kill> RollbackPicker::note_save(std::uint64_t ordinal,
                                                              const Doing& doing) {
  if (++savers_[ordinal] < workers_) return std::nullopt;
  savers_.erase(ordinal);
  save_.emplace(ordinal, Place(doing));
  if (ordinal != last_save_) return std::nullopt;
  start_over(ordinal);
  return Kill{std::exchange(last_save_, 0)};
}

std::optional<RollbackPicker::Kill> RollbackPicker::kills_at(std::uint64_t ordinal,
                                                             const Doing& doing) {
  if (++senders_[ordinal] < workers_) return std::nullopt;
  senders_.erase(ordinal);
  const std::optional<Kill> kill = pick(ordinal, doing);
  if (kill) start_over(ordinal);
  return kill;
}

std::optional<RollbackPicker::Kill> RollbackPicker::pick(std::uint64_t ordinal,
                                                         const Doing& doing) {
  if (doing.claim.find("when finishing the job") != std::string::npos) return std::nullopt;
  if (const auto save = std::exchange(save_, std::nullopt)) {
    const auto& [saved, place] = *save;
    const bool is_new_width = tried_widths_.emplace(place.loop, place.width).second;
    const bool is_new_way = tried_ways_.emplace(place.loop, Place(doing).loop).second;
    if (is_new_width || is_new_way) return Kill{saved};
  }
  return ordinal >= due_ ? std::optional(Kill{}) : std::nullopt;
}

}  // namespace polder
