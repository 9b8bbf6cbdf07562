#include "files/changes/versions.hpp"

#include "os/files/file_stamp.hpp"
#include "os/files/files.hpp"

namespace polder::changes {

namespace fs = std::filesystem;

bool Versions::exist() const { return stamp_of(folder_).has_value(); }

void Versions::add(Stretch stretch, const std::optional<std::string>& file) const {
  const fs::path version = folder_ / std::to_string(stretch);
  fs::create_directories(folder_);
  std::error_code error;
  file ? fs::copy_file(*file, version, error) : fs::create_directory(version, error);
  if (error && error != std::errc::file_exists && !fs::is_directory(version))
    throw std::system_error(error, "cannot write " + version.string());
}

std::optional<std::string> Versions::last_before(Stretch stretch) const {
  std::optional<Stretch> last;
  for (const fs::path& version : list_directory(folder_)) {
    const Stretch its = std::strtoull(version.filename().c_str(), nullptr, 10);
    if (its < stretch) last = std::max(its, last.value_or(0));
  }
  const fs::path version = folder_ / std::to_string(last.value_or(0));
  return last && fs::is_regular_file(version) ? std::optional(version.string()) : std::nullopt;
}

}  // namespace polder::changes
