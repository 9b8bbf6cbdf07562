#include "cli/remote/results/launcher_manifest.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/results/block_reader.hpp"
#include "files/results/books.hpp"
#include "files/results/request_file.hpp"
#include "os/files/paths.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;
using namespace results;

// Each is a file that is read and written whole, under a lock of its own.
constexpr std::uint64_t kBuckets = 4096;
constexpr std::size_t kMostJobsOfAName = 4;
constexpr unsigned kTries = 8;  // at a name that changes under each
constexpr const char* kArrivalsFile = "arrivals";
constexpr const char* kOwnHost = "this machine";

struct Name {
  std::vector<History> histories;  // the latest job's first
  FileStamp stamp;                 // with which the file had that digest
  Digest digest{};
  POLDER_FIELDS(histories, stamp, digest)
};
using Bucket = std::map<std::string, Name>;

std::uint64_t bucket_of(const std::string& name) {
  return digest_of(std::as_bytes(std::span(name)))[0] % kBuckets;
}

Bucket read_bucket(const fs::path& file) { return load<Bucket>(file).value_or(Bucket()); }
fs::path file_of(const fs::path& names, std::uint64_t bucket) {
  return names / fmt::format("{:03x}", bucket);
}

Descriptor await_lock(const fs::path& names, std::uint64_t bucket) {
  const std::string what = "cannot lock " + names.string();
  create_directories_durably(names);
  Descriptor file(
      checked(::open((names / ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), what));
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(bucket), .l_len = 1
  };
  checked(TEMP_FAILURE_RETRY(::fcntl(file.get(), F_OFD_SETLKW, &range)), what);
  return file;
}

}  // namespace

LauncherManifest::LauncherManifest(fs::path folder, JobRun job)
    : folder_(std::move(folder)),
      job_(job),
      names_(books_in(folder_) / "names"),
      directory_(inbox_in(jobs_in(folder_), job.job).parent_path()) {}

fs::path LauncherManifest::jobs_in(const fs::path& folder) { return books_in(folder) / "jobs"; }

bool LauncherManifest::is_abandoned(std::uint64_t run) const {
  const fs::path mark = directory_ / "abandoned" / hex_name(run);
  if (job_.run != 0 && run > job_.run && !fs::exists(mark)) post_bytes(mark, "");
  return run != job_.run && fs::exists(mark);
}

void LauncherManifest::change(const std::string& name,
                              const std::function<void(NameSlot&)>& change) const {
  const Descriptor lock = await_lock(names_, bucket_of(name));
  for (unsigned tries = 0; tries < kTries; ++tries) {
    try {
      return try_change(name, change);
    } catch (const Overtaken&) {
      continue;
    }
  }
  throw std::runtime_error((folder_ / name).string() + " is still being written");
}

std::vector<fs::path> LauncherManifest::settle(const Replacement& replacement) const {
  const Descriptor lock = await_lock(names_, bucket_of(replacement.name));
  return replacement.settle(folder_);
}

void LauncherManifest::try_change(const std::string& name,
                                  const std::function<void(NameSlot&)>& change) const {
  Bucket bucket = read_bucket(file_of(names_, bucket_of(name)));
  Name& known = bucket[name];
  const auto own = std::ranges::find(known.histories, job_.job, &History::job);
  const History before = own != known.histories.end() ? *own : History{job_.job};
  NameSlot slot{look_at(folder_ / name, known.stamp, known.digest), name, before};
  slot.is_rewritten =
      slot.file && (!slot.stamp.may_have_same_bytes(known.stamp) || slot.file != known.digest);
  for (Version& leader : slot.history.leaders) leader = discounted(leader);
  // Another job's bytes are no edit of this one's copy, of which nothing is left.
  const auto has_replaced_copy = [&](const History& other) {
    return other.job != job_.job && other.copied == slot.file;
  };
  if (slot.history.winner() && slot.history.judge(slot.file) == Finding::kEdited &&
      std::ranges::any_of(known.histories, has_replaced_copy)) {
    slot.history.copied = Digest();
  }
  const std::optional<Digest> found = slot.file;
  change(slot);
  if (slot.history == before && slot.file == found) return;

  // A rename sets the time of change. Any other difference is another writer's.
  const FileStamp now = stamp_of(slot.path).value_or(FileStamp());
  known.stamp = slot.file != found && now.may_have_same_bytes(slot.stamp) ? now : slot.stamp;
  known.digest = slot.file.value_or(Digest());
  if (own != known.histories.end()) known.histories.erase(own);
  known.histories.insert(known.histories.begin(), std::move(slot.history));
  known.histories.resize(std::min(known.histories.size(), kMostJobsOfAName));
  store(file_of(names_, bucket_of(name)), bucket);
}

Version LauncherManifest::discounted(Version version) const {
  if (version.place.run != 0) version.run = version.place.run;
  if (is_abandoned(version.place.run)) version.place = {};
  return version;
}

// It was touched in a later run than its bytes were written, and that may have been a tool's write.
Version LauncherManifest::placed(const History& history, Version version) const {
  const Version* const winner = history.winner();
  const std::optional<Place> touch = std::exchange(version.touch, {});
  if (touch && winner && winner->place.run == touch->run) version.place = *touch;
  return discounted(std::move(version));
}

History LauncherManifest::with(History history, const Version& version) const {
  history.add(placed(history, version));
  return history;
}

void LauncherManifest::add(NameSlot& slot, const Version& version) const {
  std::error_code gone;
  for (const std::string& kept : slot.history.add(placed(slot.history, version)))
    fs::remove(slot.path.parent_path() / kept, gone);
  const Version* const winner = slot.history.winner();
  // It was put aside for a rival that has turned out to be earlier.
  if (winner && winner->state != Entry::State::kChanged && !winner->kept_as.empty() &&
      slot.history.judge(slot.file) == Finding::kStale) {
    const std::string kept =
        std::exchange(std::ranges::find(slot.history.leaders, *winner)->kept_as, {});
    if (const std::optional<FileStamp> stamp = stamp_of(slot.path.parent_path() / kept)) {
      const FoundFile copy{slot.path.parent_path() / kept, winner->digest, *stamp};
      Replacement{job_.job, slot.name, slot, copy}.perform(folder_);
      static_cast<FoundFile&>(slot) = {slot.path, winner->digest, *stamp};
      slot.history.installed = seal_of(*stamp, winner->digest);
    }
  }
  if (winner && slot.file == winner->digest && slot.history.copied != slot.file)
    slot.history.note_copy(*winner, std::nullopt);
}

bool LauncherManifest::may_have(const std::string& name) const {
  const FileTime changed = stamp_of(folder_ / name).value_or(FileStamp()).changed;
  for (const auto& [who, time] : load<Arrivals>(directory_ / kArrivalsFile).value_or(Arrivals())) {
    if (time <= changed) return true;
  }
  return std::ranges::any_of(
      read_bucket(file_of(names_, bucket_of(name)))[name].histories,
      [&](const History& history) { return history.job == job_.job && history.winner(); });
}

std::vector<std::string> LauncherManifest::names() const {
  std::vector<std::string> names;
  for (const fs::path& file : posted_in(names_)) {
    for (const auto& [name, known] : read_bucket(file)) {
      if (std::ranges::count(known.histories, job_.job, &History::job) > 0) names.push_back(name);
    }
  }
  return names;
}

void LauncherManifest::adopt_unheard(NameSlot& slot, const Version& version) const {
  const History next = with(slot.history, version);
  if (!slot.file || slot.file == version.digest || !next.wants(version, slot.file)) return;
  // Later arrivals may have become known since such a version was entered.
  const auto is_open_ended = [&](const Version& leader) {
    return leader.folder == Version::kInPlace && leader.digest == slot.file &&
           leader.place.is_open_ended;
  };
  if (!slot.is_rewritten && !slot.is_open && next.judge(slot.file) != Finding::kEditedStale &&
      (std::ranges::none_of(slot.history.leaders, is_open_ended) ||
       std::ranges::any_of(next.leaders, is_open_ended))) {
    return;
  }
  Place place{.is_open_ended = true};
  for (const auto& [who, time] : load<Arrivals>(directory_ / kArrivalsFile).value_or(Arrivals())) {
    const auto& [run, view] = who;
    const bool may_write_yet = slot.is_open && place.run == 0 && run == job_.run;
    if (time > slot.stamp.changed && !may_write_yet) continue;
    if (run < version.place.run || is_abandoned(run)) continue;
    place.run = version.place.run;  // it may be an edit too, so it does not win by a later run
    if (run > place.run) place.views.clear();
    if (run == place.run) place.views[view.first] = view.second;
  }
  if (precedes(version.place, place)) place.views.clear();  // nor by a later view
  if (place.run != 0 && !precedes(place, version.place))
    add(slot, {.place = place, .digest = *slot.file, .host = kOwnHost});
}

void LauncherManifest::add_in_place(const std::string& name, const Notice& notice) const {
  change(name, [&](NameSlot& slot) {
    if (!slot.file) return;
    Version version{.place = notice.place, .digest = *slot.file, .host = kOwnHost};
    // By another writer, whose seal has come first.
    const auto is_explained = [&](const Version& leader) {
      return leader.folder == Version::kInPlace && leader.digest == version.digest &&
             !leader.place.is_open_ended && !precedes(leader.place, notice.place);
    };
    if (!slot.is_rewritten && std::ranges::any_of(slot.history.leaders, is_explained)) return;
    if (seal_of(slot.stamp, version.digest) == slot.history.installed) {
      version.digest = {};  // a copy has come between the write and its notice
    } else {
      version.place.is_open_ended =
          (notice.left && notice.left->is_file() &&
           !slot.stamp.may_have_same_bytes(*notice.left)) ||
          !is_sealed_by(slot.path, slot.stamp, version.digest, notice.seals);
    }
    add(slot, version);
  });
}

void LauncherManifest::enter_inbox(const Arrivals& arrivals) const {
  const fs::path inbox = inbox_in(jobs_in(folder_), job_.job);
  if (arrivals.empty() && posted_in(inbox).empty()) return;
  const Descriptor lock = await_lock(names_, kBuckets);
  const std::vector<fs::path> files = posted_in(inbox);
  Batch batch = read_batches(files);
  const Arrivals known = load<Arrivals>(directory_ / kArrivalsFile).value_or(Arrivals());
  add_arrivals(batch.arrivals, known);
  add_arrivals(batch.arrivals, arrivals);
  add_arrivals(batch.arrivals, batch.visits);
  if (batch.arrivals != known) {
    create_directories_durably(directory_);
    store(directory_ / kArrivalsFile, batch.arrivals);
  }
  const fs::path top = fs::canonical(folder_);
  for (const auto& [path, notice] : batch.notices) {
    if (!lies_in(path, top)) continue;
    for (const ListedFile& file : list_results({.folder = path}).files) {
      const fs::path whole = file.name.empty() ? fs::path(path) : fs::path(path) / file.name;
      add_in_place(whole.lexically_relative(top), notice);
    }
  }
  for (const auto& [machine, stay] : batch.stays) add(stay);
  remove_batches(files);
}

FileTime LauncherManifest::time() const {
  create_directories_durably(names_);
  const FileTime now = FileTime::clock::now();
  return now + clock_lead_at(names_).least;
}

// With no sync: a stay that is lost only makes its host owe again.
void LauncherManifest::add(const Stay& stay) const {
  const fs::path file = directory_ / "stays" / hex_name(index(stay.machine));
  const Descriptor lock = await_lock(names_, kBuckets + 1 + index(stay.machine) % kBuckets);
  const std::optional<Stay> known = load<Stay>(file);
  if (!known || known->edition < stay.edition) post(file, stay);
}

std::vector<Stay> LauncherManifest::stays() const {
  std::vector<Stay> stays;
  for (const fs::path& file : posted_in(directory_ / "stays")) {
    if (std::optional<Stay> stay = load<Stay>(file)) stays.push_back(std::move(*stay));
  }
  return stays;
}

}  // namespace polder::remote
