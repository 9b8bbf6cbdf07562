#include "agent/disk/archive_claim.hpp"

#include <charconv>

#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// Each claim is a folder with the next number. On every shared file system, only one host can make
// it.
constexpr std::string_view kPrefix = ".polder-claim-";

fs::path claim_at(const fs::path& archive, std::uint64_t number) {
  return archive / fmt::format("{}{}", kPrefix, number);
}

std::uint64_t last_claim(const fs::path& archive) {
  std::uint64_t last = 0;
  for (const fs::path& path : list_directory(archive)) {
    const std::string name = path.filename();
    std::uint64_t number = 0;
    if (name.starts_with(kPrefix))
      std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
    last = std::max(last, number);
  }
  return last;
}

}  // namespace

ArchiveClaim::ArchiveClaim(fs::path archive)
    : archive_(std::move(archive)),
      lease_mark_(ArchiveLease::mark(archive_)),
      standing_(read_standing()) {}

ArchiveClaim::Standing ArchiveClaim::read_standing() const try {
  const DiskRecord record = read_record_file(archive_ / kRecordFile);
  return {record.job, record.run, record.job_save, record.finished};
} catch (const std::runtime_error&) {
  return {};
}

// The lease comes before the folder, so whoever sees a claim then sees its lease too.
bool ArchiveClaim::try_take() {
  if (lease_) return read_standing() == standing_ && last_claim(archive_) == number_;
  const std::uint64_t last = last_claim(archive_);
  const bool is_held =
      ArchiveLease::mark(archive_) != lease_mark_ && ArchiveLease::is_held(archive_);
  if (is_held || read_standing() != standing_ || last_claim(archive_) != last) return false;
  lease_.emplace(archive_, [this] { return read_standing() == standing_; });
  number_ = last + 1;
  // One that has stalled may make a folder again that a later claim has cleared away.
  if (!fs::create_directory(claim_at(archive_, number_)) || last_claim(archive_) != number_) {
    lease_->give_way();
    lease_.reset();
    return false;
  }
  std::error_code ignored;
  fs::remove(claim_at(archive_, last), ignored);
  return true;
}

}  // namespace polder
