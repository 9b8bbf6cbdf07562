#include "cli/status/remains.hpp"

#include <algorithm>

#include "agent/disk/inspection.hpp"
#include "protocol/lifecycle/planner.hpp"

namespace polder {

void check_against_disks(Ending& halt, const std::filesystem::path& directory,
                         const std::filesystem::path& archive, const Shape& shape,
                         std::size_t seats) {
  const std::vector<Volunteer> disks = inspect_local_disks(directory, archive);
  const auto [origin, recorded] = resume_point(disks, shape, seats);
  const auto is_in_doubt = [](const Volunteer& disk) {
    return !disk.lost_record.empty() || !disk.unread_file.empty();
  };
  // What cannot be read just now is not known to be lost.
  if (origin.value_or(Superstep{}) == Superstep{} && std::ranges::any_of(disks, is_in_doubt)) {
    halt.remains = Remains::kUnseen;
    return;
  }
  const bool was_saved = halt.job_save > Superstep{} || halt.remains == Remains::kNothing;
  halt.remains = !origin                              ? Remains::kParts
                 : was_saved && origin == Superstep{} ? Remains::kNothing
                                                      : Remains::kSave;
  // What is whole beyond the records has had no third copies.
  halt.in_memory = origin.value_or(Superstep{});
  halt.job_save = std::min(recorded, halt.in_memory);
}

}  // namespace polder
