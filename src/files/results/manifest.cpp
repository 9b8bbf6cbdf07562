#include "files/results/manifest.hpp"

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "files/results/books.hpp"
#include "files/results/manifest_update.hpp"
#include "files/results/request_file.hpp"
#include "os/files/directory_lock.hpp"

namespace polder::results {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kFirstLookGap = 2ms;
constexpr Duration kLongestLookGap = 200ms;

// A copy may be behind, and no serial must come twice.
constexpr std::uint64_t kSerialsOfARestoration = std::uint64_t{1} << 40;

const std::vector<std::string> kHiddenPrefixes{".draft-", ".polder-"};
constexpr const char* kSkipPrefix = ".polder-skip-";

fs::path hosts_books(const Site& site) { return books_in(site.folder) / "host"; }

fs::path baseline_folder(const Site& site) {
  const Digest launch = digest_of(std::as_bytes(std::span(site.launch)));
  return books_in(site.folder) / "baselines" / hex_name(launch[0]);
}

std::uint64_t random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

// Until `attempt` succeeds. The gap grows, as thousands may be waiting on one file system.
void keep_trying(const std::function<bool()>& attempt) {
  for (Duration gap = kFirstLookGap; !attempt(); gap = std::min(gap * 5 / 4, kLongestLookGap))
    std::this_thread::sleep_for(gap);
}

}  // namespace

fs::path real_folder_of(const Site& site) {
  const fs::path folder = fs::weakly_canonical(fs::absolute(site.folder));
  return folder.has_filename() ? folder : folder.parent_path();
}

bool is_left_out(const fs::path& folder, const fs::path& name) {
  fs::path way = folder;
  for (const fs::path& part : name) {
    const auto hides = [&](const std::string& prefix) { return part.native().starts_with(prefix); };
    if (std::ranges::any_of(kHiddenPrefixes, hides) ||
        stamp_of_link(way / (kSkipPrefix + part.native()))) {
      return true;
    }
    way /= part;
  }
  return false;
}

Listing list_results(const Site& site) {
  return list_files(site.folder, {.avoided = site.scratch,
                                  .hidden_prefixes = kHiddenPrefixes,
                                  .mark_prefix = site.marker,
                                  .skip_prefix = kSkipPrefix});
}

void take_baseline(const Site& site) {
  const fs::path folder = baseline_folder(site);
  create_directories_durably(folder);
  keep_trying([&] {
    const std::optional<DirectoryLock> lock = DirectoryLock::try_take(folder);
    if (fs::exists(folder / "files")) return true;
    if (!lock) return false;
    Baseline baseline{.taken = stamp_of(folder).value_or(FileStamp()).changed};
    const Listing listing = list_results(site);
    for (const ListedFile& file : listing.files) baseline.files.emplace(file.name, file.stamp);
    for (const auto& [name, why] : listing.unreadable) {
      if (!name.empty()) baseline.unreadable.insert(name);
    }
    store(folder / "files", baseline);
    forget_old_entries(folder.parent_path());
    forget_old_entries(hosts_books(site));
    return true;
  });
}

HostManifest::HostManifest(Site site, JobId job)
    : site_(std::move(site)),
      directory_(hosts_books(site_) / hex_name(index(job))),
      copy_(deferred_inboxes(site_.scratch) / hex_name(index(job)) /
            ("manifest-" + key_of_folder(site_.folder))) {}

Manifest HostManifest::read() const {
  return load<Manifest>(directory_ / "manifest").value_or(Manifest());
}

std::uint64_t HostManifest::serial() const {
  std::uint64_t serial = 0;
  std::ifstream(directory_ / "manifest").read(reinterpret_cast<char*>(&serial), sizeof serial);
  return serial;
}

std::optional<std::uint64_t> HostManifest::restorations() const {
  const std::uint64_t now = serial();
  return now == 0 ? std::nullopt : std::optional(now / kSerialsOfARestoration);
}

// Between launches the folder may have been emptied on purpose, or put back from a backup.
Manifest HostManifest::read_or_restore() const {
  Manifest manifest = read();
  if (manifest.folder != 0) return manifest;
  std::optional<Manifest> copy = load<Manifest>(copy_);
  if (!copy || copy->launch != site_.launch) return {.folder = random_id()};
  copy->serial += kSerialsOfARestoration;
  write(*copy);
  return std::move(*copy);
}

void HostManifest::write(const Manifest& manifest) const {
  const std::string bytes = encode(manifest).header;
  write_durably(directory_ / "manifest", bytes);
  try {
    post_bytes(copy_, bytes);
  } catch (const std::system_error&) {
    return;  // it serves only if the books are deleted
  }
}

std::string HostManifest::last_update() const {
  return load<std::string>(directory_ / "updated").value_or("");
}

FileTime HostManifest::launch_time() const {
  return stamp_of(baseline_folder(site_)).value_or(FileStamp()).modified;
}

// Of the jobs that have been at work here since this launch came, or one of the visits.
Batch HostManifest::claims_of_others(const Visits& visits) const {
  FileTime came = launch_time();
  for (const auto& [visitor, visit] : visits) came = std::min(came, visit.from);
  const fs::path top = fs::weakly_canonical(site_.folder);
  Batch claims;
  for (const fs::path& other : posted_in(directory_.parent_path())) {
    if (other == directory_ || stamp_of(other).value_or(FileStamp()).modified <= came) continue;
    // The inbox first, as its batches move on into the manifest.
    claims.add(read_batches(posted_in(other / "inbox")));
    const Manifest manifest = load<Manifest>(other / "manifest").value_or(Manifest());
    for (const auto& [name, entry] : manifest.entries) {
      if (entry.state == Entry::State::kHeld && !entry.place.steps.empty())
        claims.add(top / name, {entry.place});
    }
  }
  return claims;
}

bool HostManifest::try_update(std::uint64_t run, Watch watch) const {
  const std::optional<DirectoryLock> lock = DirectoryLock::try_take(directory_);
  if (!lock) return false;
  const std::vector<fs::path> batches = posted_in(inbox());
  Manifest manifest = read_or_restore();
  Batch heard = read_batches(batches);
  const auto claims = [this, visits = heard.visits] { return claims_of_others(visits); };
  const std::optional<Handover> before = load<Handover>(directory_ / "handover");
  ManifestUpdate update(site_.folder, manifest, std::move(heard), claims, before,
                        [this] { return clock_lead_at(directory_); });

  const fs::path baseline = baseline_folder(site_) / "files";
  const bool is_new_launch = std::exchange(manifest.launch, site_.launch) != site_.launch;
  std::error_code gone;
  // A launch empties its baseline as it begins. One that has been cut off may still have a relay.
  if (is_new_launch && manifest.serial > 0 && fs::file_size(baseline, gone) == 0)
    throw std::runtime_error("a later launch has begun here");
  if (is_new_launch) update.begin_launch(load<Baseline>(baseline));
  if (run != 0) manifest.run = run;
  const Listing listing = list_results(site_);
  if (watch == Watch::kLapsed && !is_new_launch) update.note_lapse(listing);
  update.enter(listing);
  Fates fates = load<Fates>(directory_ / "fates").value_or(Fates());
  const bool had_fates = !fates.empty();
  update.enter_absences(listing, real_folder_of(site_), fates);
  if (const Handover next = update.hand_over(listing); next != before)
    post(directory_ / "handover", next);
  if (update.has_news()) write(manifest);
  if (had_fates || !fates.empty()) post(directory_ / "fates", fates);
  if (is_new_launch) fs::resize_file(baseline, 0, gone);
  remove_batches(batches);
  post(directory_ / "updated", hex_name(random_id()));
  return true;
}

void HostManifest::await_entry(const fs::path& batch, std::uint64_t run, Watch watch) const {
  keep_trying([&] {
    // An `open` asks the server of a network file system, where a `stat` may not.
    return !std::ifstream(batch) || try_update(run, watch);
  });
}

}  // namespace polder::results
