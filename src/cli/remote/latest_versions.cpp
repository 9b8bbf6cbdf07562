#include "cli/remote/latest_versions.hpp"

#include <fstream>

#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

std::string entry_of(const Confirmed& confirmed) {
  const std::string bytes = encode(confirmed).header;
  return std::to_string(bytes.size()) + '\n' + bytes;
}

// Nothing at the end, or where a crash has torn the log.
std::optional<Confirmed> next_entry(std::istream& log, std::uint64_t most_bytes) try {
  std::uint64_t size = 0;
  if (!(log >> size) || size > most_bytes) return std::nullopt;
  std::string bytes(size, '\0');
  if (!log.ignore().read(bytes.data(), std::ssize(bytes))) return std::nullopt;
  return decode<Confirmed>(bytes);
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace

void append_versions(const fs::path& log, const Confirmed& confirmed) {
  append_lines(log, entry_of(confirmed));
}

void sift_versions(const fs::path& log,
                   const std::function<bool(const Confirmed&, const SentFile&)>& stays) {
  const std::optional<FileStamp> stamp = stamp_of(log);
  if (!stamp) return;
  std::map<std::pair<JobId, std::string>, std::pair<std::string, SentFile>> latest;
  std::ifstream entries(log, std::ios::binary);
  while (const std::optional<Confirmed> entry = next_entry(entries, stamp->size)) {
    for (const SentFile& file : entry->files) {
      const auto [known, is_new] = latest.try_emplace({entry->job, file.path}, entry->ledger, file);
      if (known->second.second.written <= file.written) known->second = {entry->ledger, file};
    }
  }
  std::string sifted;
  for (const auto& [key, version] : latest) {
    const Confirmed one{key.first, version.first, {version.second}};
    if (stays(one, version.second)) sifted += entry_of(one);
  }
  write_durably(log, sifted);
}

}  // namespace polder::remote
