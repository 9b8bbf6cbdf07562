#include "agent/disk/inspection.hpp"

#include "agent/disk/archive.hpp"

namespace polder {

Volunteer inspect_disk(const std::filesystem::path& disk) {
  auto [record, loss] = read_record(disk);
  auto [files, unread] = SaveFolder(disk).labelled_files();
  return {.member = {.name = disk.filename()},
          .record = std::move(record),
          .files = std::move(files),
          .lost_record = std::move(loss),
          .unread_file = std::move(unread)};
}

std::vector<Volunteer> inspect_local_disks(const std::filesystem::path& directory,
                                           const std::filesystem::path& archive) {
  std::vector<Volunteer> disks;
  for (const auto& [number, path] : machine_directories(directory))
    disks.push_back(inspect_disk(path));
  if (!archive.empty() && is_directory(archive)) Archive(archive).offer_to(disks.emplace_back());
  return disks;
}

}  // namespace polder
