#include "cli/remote/debtors.hpp"

#include "os/files/files.hpp"

namespace polder::remote {

std::set<std::string> Debtors::hosts() const {
  std::set<std::string> names;
  for (const std::filesystem::path& path : list_directory(folder_)) names.insert(path.filename());
  return names;
}

void Debtors::add(const std::string& host) const {
  try {
    if (!exists(folder_ / host)) create_directories_durably(folder_ / host);
  } catch (const std::system_error&) {
    return;
  }
}

void Debtors::remove(const std::string& host) const {
  std::error_code ignored;
  std::filesystem::remove(folder_ / host, ignored);
}

void Debtors::clear() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace polder::remote
