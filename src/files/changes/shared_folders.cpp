#include "files/changes/shared_folders.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/inputs/changed.hpp"
#include "files/results/request_file.hpp"
#include "model/codec.hpp"
#include "model/unprotected.hpp"
#include "os/files/file_stamp.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

const std::string kPrefix = std::string(kWatchedPrefix) + "folders/";

constexpr std::size_t kMostWitnesses = 5;
constexpr std::size_t kMostFolders = 256;
constexpr Duration kLongestWaitForWitnesses = std::chrono::seconds(5);

// It asks no file server, as that of an unrelated mount may be down.
std::optional<FolderSight> sight_of(const fs::path& folder) {
  struct statx found {};
  if (::statx(AT_FDCWD, folder.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
              STATX_TYPE | STATX_INO | STATX_BTIME, &found) < 0 ||
      !S_ISDIR(found.stx_mode))
    return std::nullopt;
  const statx_timestamp born =
      (found.stx_mask & STATX_BTIME) != 0 ? found.stx_btime : statx_timestamp();
  return FolderSight{found.stx_ino, born.tv_sec * 1'000'000'000 + born.tv_nsec,
                     (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0};
}

// A file server knows when a folder was made, and its clients may not.
bool is_same(const FolderSight& one, const FolderSight& other) {
  const auto may_agree = [](auto a, auto b) { return a == b || a == 0 || b == 0; };
  return one.inode == other.inode && may_agree(one.born_ns, other.born_ns) &&
         may_agree(one.device, other.device);
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && (path / "").native().starts_with((folder / "").native());
}

// The likeliest first.
std::vector<fs::path> places_for_results(const std::vector<std::string>& program,
                                         std::set<fs::path>& in_memory) {
  std::vector<fs::path> places;
  std::error_code none;
  for (const std::string& word : program) {
    const fs::path named = fs::absolute(word.substr(word.find('=') + 1), none);
    for (fs::path path = fs::weakly_canonical(named, none); path.has_relative_path();
         path = path.parent_path())
      places.push_back(path);
  }
  if (FILE* const table = ::setmntent("/proc/self/mounts", "re")) {
    while (const mntent* const mount = ::getmntent(table)) {
      if (::hasmntopt(mount, MNTOPT_RO) == nullptr) places.emplace_back(mount->mnt_dir);
      if (std::string_view(mount->mnt_type) == "tmpfs") in_memory.insert(mount->mnt_dir);
    }
    ::endmntent(table);
  }
  std::size_t count = 0;
  for (fs::directory_iterator at(fs::current_path(none), none), end;
       at != end && count++ < kMostFolders; at.increment(none))
    places.push_back(*at);
  return places;
}

}  // namespace

bool tells_of_folders(const StoreEntry& entry) { return entry.key.starts_with(kPrefix); }

// One for each failure domain, as agents on one host share its own disks too.
void SharedFolders::begin(const Plan& plan) {
  const bool is_local = options_.job_directory && options_.job_directory != options_.directory;
  if (std::exchange(run_, plan.run) == plan.run || is_local) return;
  began_ = Time::clock::now();
  if (results::is_collected(options_.directory))
    collected_ = results::find_instructions(options_.directory).value().site.folder;
  std::map<std::string, std::string> addresses;  // by domain
  for (const PodView& view : plan.views) {
    for (const Member& member : view.seats) {
      if (addresses.size() < kMostWitnesses) addresses.try_emplace(member.domain, member.address);
    }
  }
  witnesses_ = addresses.size() > 1 ? addresses.size() : 0;
  const auto own = addresses.find(options_.member.domain);
  if (witnesses_ == 0 || own == addresses.end() || own->second != options_.member.address) return;
  Sights sights;
  std::set<fs::path> in_memory;
  for (const fs::path& place : places_for_results(options_.program, in_memory)) {
    if (sights.size() == kMostFolders || input_socket::is_of_the_system((place / "").native()))
      continue;
    const auto sight = sight_of(place);
    if (!sight) continue;
    sights[place] = *sight;
    if (in_memory.contains(place))
      sights[place].device = stamp_of(place).value_or(FileStamp()).device;
  }
  own_notice_ = {{kPrefix + own->first, encode(sights).header}};
}

void SharedFolders::hear(const StoreEntry& entry) {
  heard_[entry.key] = decode<Sights>(entry.value);
}

std::map<std::string, std::string> SharedFolders::unheard_notices() const {
  std::map<std::string, std::string> notices = own_notice_;
  std::erase_if(notices, [&](const auto& one) { return heard_.contains(one.first); });
  return notices;
}

bool SharedFolders::awaits_witnesses() const {
  return heard_.size() < witnesses_ && Time::clock::now() < began_ + kLongestWaitForWitnesses;
}

// If most witnesses see one and the same there.
std::optional<FolderSight> SharedFolders::shared_at(const std::string& folder) const {
  std::vector<FolderSight> all;
  for (const auto& [witness, sights] : heard_) {
    if (const auto found = sights.find(folder); found != sights.end()) all.push_back(found->second);
  }
  std::ranges::stable_sort(all, std::greater(), &FolderSight::is_mount);
  for (const FolderSight& sight : all) {
    const std::size_t alike = std::ranges::count_if(all, std::bind_front(is_same, sight));
    if (alike > 1 && 2 * alike > heard_.size()) return sight;
  }
  return std::nullopt;
}

// A host that has the working directory on a disk of its own was set up that way.
void SharedFolders::require_mount_of(const fs::path& path) const {
  if (heard_.empty()) return;
  std::error_code unreachable;  // which the program's own call reports
  const fs::path name = fs::weakly_canonical(path, unreachable);
  if (is_within(name, collected_) || is_unprotected(name, options_.unprotected)) return;
  const fs::path work = fs::current_path(unreachable);
  for (fs::path folder = name; (folder = folder.parent_path()).has_relative_path();) {
    const std::optional<FolderSight> shared = shared_at(folder);
    if (!shared) continue;
    const FolderSight own = sight_of(folder / ".").value_or(FolderSight());
    if (is_same(own, *shared)) return;
    const bool is_meant =
        is_within(work, folder) && (work != folder || own.is_mount || !collected_.empty());
    if (is_meant || own.is_mount == shared->is_mount || (own.is_mount && shared->born_ns == 0))
      continue;
    inputs::Changed lack(
        name, fmt::format("{} lacks the mount of {}, which the other hosts share, so '{}' would "
                          "not reach them. Mount it there, or fetch that host's files by --collect",
                          options_.member.name, folder.string(), name.string()));
    lack.is_missing = true;
    throw lack;
  }
}

}  // namespace polder::changes
