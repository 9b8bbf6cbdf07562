#include "cli/remains.hpp"

#include "agent/archive.hpp"
#include "cli/job_status.hpp"
#include "protocol/planner.hpp"

namespace polder {

void check_against_disks(Ending& halt, const std::filesystem::path& directory,
                         const std::filesystem::path& archive, std::size_t seats) {
  std::vector<Volunteer> disks;
  for (const auto& [number, path] : machine_directories(directory)) {
    Volunteer& disk = disks.emplace_back();
    disk.record = read_record(path);
    disk.files = SaveFolder(path).labelled_files();
  }
  if (!archive.empty() && read_record(archive)) {
    disks.emplace_back().founder = true;
    Archive(archive, {Seat{0}, seats}).offer_to(disks.back());
  }
  const std::optional<Superstep> origin = resume_point(disks, seats);
  const bool was_saved = halt.job_save > Superstep{} || halt.remains == Remains::kNothing;
  halt.remains = !origin                              ? Remains::kParts
                 : was_saved && origin == Superstep{} ? Remains::kNothing
                                                      : Remains::kSave;
  halt.job_save = origin.value_or(Superstep{});
}

}  // namespace polder
