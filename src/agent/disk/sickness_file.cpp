#include "agent/disk/sickness_file.hpp"

#include "agent/disk/folder.hpp"
#include "model/codec.hpp"
#include "os/files/frame_file.hpp"

namespace polder {

void keep_quarantine(const std::filesystem::path& folder, const Quarantine& quarantine) {
  try {
    if (const auto legacy = quarantine.legacy(Time::clock::now())) {
      write_frame_file(folder / kSicknessFile, "", encode(*legacy));
    } else {
      std::filesystem::remove(folder / kSicknessFile);
    }
  } catch (const std::system_error&) {
    return;
  }
}

Quarantine recall_quarantine(const std::filesystem::path& folder) {
  try {
    Quarantine quarantine;
    quarantine.inherit(decode<Quarantine::Legacy>(read_frame_file(folder / kSicknessFile)),
                       Time::clock::now());
    return quarantine;
  } catch (const std::runtime_error&) {
    return {};
  }
}

}  // namespace polder
