#include "files/inputs/versions.hpp"

#include "files/inputs/files/contents.hpp"
#include "files/inputs/files/listings.hpp"
#include "model/operations.hpp"
#include "os/files/files.hpp"
#include "os/files/standard_input.hpp"

namespace polder::inputs {

std::optional<std::uint64_t> version_of(const std::string& name) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp || !stamp->is_file() || ::access(name.c_str(), R_OK) < 0) return std::nullopt;
  try {
    if (stamp->size <= Contents::kLargestCopyBytes) return digest_of(bytes_in(read_file(name)))[0];
    return stamp->size + std::filesystem::last_write_time(name).time_since_epoch().count();
  } catch (const std::system_error&) {
    return std::nullopt;  // it has gone meanwhile
  }
}

// Another host may never have had the file.
bool has_other_version(const Ledger& ledger, const std::string& versions) {
  const Record& record = ledger.at(versions);
  std::optional<std::uint64_t> now;
  if (versions != kVersionsOfStandardInput) {
    now = version_of(versions.substr(kVersionsOf.size()));
  } else if (const std::optional<std::string> text = read_offered_input()) {
    now = digest_of(bytes_in(*text))[0];
  }
  return now ? !record.parts.find(*now) : record.first.host == this_host();
}

}  // namespace polder::inputs
