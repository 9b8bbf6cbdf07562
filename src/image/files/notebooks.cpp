#include "image/files/notebooks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "image/files/obstacle.hpp"
#include "image/files/undoing.hpp"
#include "image/job/observed_log.hpp"
#include "polder/error.hpp"
#include "polder/pages.hpp"

namespace polder::image {
namespace {

// So begins a rank's last observed value. Notebooks are removed only once it is safe, and it tells
// a replay their absence from another disk.
constexpr std::string_view kAllWritten = "all files are written";

constexpr std::size_t kMostRememberedLooks = 100'000;

bool can_write(const std::string& folder) { return ::access(folder.c_str(), W_OK) == 0; }

constexpr std::size_t kMostBytesOfDeed = 200;

// The file by which the user lets a resume go on without a notebook.
std::string consent_for(const Trace& trace) {
  return fmt::format("{}lost-{:016x}", kUndoPrefix, trace.notebook);
}

// Other ranks remove it at the same time. It first loses its name, so that what a crash leaves of
// it cannot pass for the whole.
void remove_together(const std::string& notebook) {
  const std::string folder = notebook + "-ended";
  for (const std::string& one : {notebook, folder}) {
    if (stat_unseen(one, false) && !is_own_folder(one) && stat_unseen(one, false)) return;
  }
  std::error_code error;
  std::filesystem::remove_all(folder, error);
  std::filesystem::rename(notebook, folder, error);
  if (status_of(folder).exists()) sync_path(folder_of(folder));
  do {
    std::filesystem::remove_all(folder, error);
  } while (error == std::errc::no_such_file_or_directory && status_of(folder).exists());
}

}  // namespace

Notebooks::Notebooks(Job& job, std::function<Moment()> now)
    : worker_(job.untyped()),
      author_{worker_.job_id(), core::timeline(worker_), worker_.run_id(), job.pod().index(),
              job.rank(),       std::move(now)},
      earlier_traces_(read_traces(core::earlier_traces(worker_))) {
  const auto last = core::last_observed(worker_);
  if (last && chars_in(*last).starts_with(kAllWritten))
    ended_in_ =
        decode<std::map<std::string, std::uint64_t>>(chars_in(*last).substr(kAllWritten.size()));
  worker_.settle_with(job.state<Index>("files").id, [this](Index, core::Settling when) {
    if (when != core::Settling::kAtTheFinish) return;
    if (are_kept() && !home_.empty()) folders_.insert(home_);
    for (const std::string& folder : folders_) remove_together(author_.notebook_in(folder));
    for (const Trace& trace : earlier_traces_) {
      if (trace.rank != author_.rank) continue;
      for (const std::string& folder : {trace.folder, std::string(".")})
        ::unlink((folder + '/' + consent_for(trace)).c_str());
    }
  });
}

void Notebooks::begin() {
  if (!are_kept()) return;
  author_.start = author_.now();
  const std::uint64_t saved_timeline = std::exchange(timeline_, author_.timeline);
  // Pods have come unequally far, and their changes to one file cannot be taken back apart.
  if (saved_timeline != timeline_ && author_.start.of_pod > 0 && !earlier_traces_.empty()) {
    throw UsageError(
        "this resume cannot replay what the program observed after the saves of a halt, and its "
        "files cannot be taken back to those. Bring back the missing disks, or resume with "
        "--accept-changed-inputs, which goes back to the job save");
  }
  job_save_at_start_ = std::exchange(run_, author_.run) == author_.run
                           ? std::max(job_save(), job_save_at_start_)
                           : author_.start.of_job;
  if (saved_timeline != timeline_) forks_[saved_timeline] = author_.start.of_job;
  if (can_write(".")) {
    home_ = start_ = real_path(".");
  } else if (const char* const home = std::getenv("HOME"); home != nullptr && can_write(home)) {
    home_ = real_path(home);
  }
  for (const std::string& folder : std::exchange(folders_, {}))
    folders_.insert(present_folder(folder));
  folders_.erase("");
  for (const auto& [identity, book] : reachable())
    ways_.require_no_originals(book->folder(), false);
  settle(home_);
  for (const std::string& folder : folders_) settle(folder);
  for (const Trace& trace : earlier_traces_) settle(trace.folder);
  // A rank that has something to replay has been through this.
  if (saved_timeline != timeline_ && !core::last_observed(worker_))
    require_traced_notebooks(saved_timeline);
}

// Hosts may have disks of their own, so a notebook is looked for by the rank that last wrote in it.
void Notebooks::require_traced_notebooks(std::uint64_t saved_timeline) {
  for (const Trace& trace : earlier_traces_) {
    const bool is_after_save = std::pair(trace.timeline, trace.superstep) >=
                               std::pair(saved_timeline, author_.start.of_job);
    if (trace.rank != author_.rank || trace.timeline == timeline_ || !is_after_save) continue;
    const std::string consent = consent_for(trace);
    if (status_of(consent).exists() || status_of(trace.folder + '/' + consent).exists()) continue;
    const NotebookSet books = reachable();
    if (books.contains(trace.notebook) || is_gone(trace.notebook, books)) continue;
    throw UsageError(fmt::format(
        "this resume does again all that came after its save, but cannot take back what the "
        "program did in {} since then: the job's notes there are gone, or on another host, or were "
        "not copied with the job. It last {}. Bring the notes back. Or undo by hand what must not "
        "happen twice, and create a file "
        "named {} in that folder or where the program starts. Then resume with "
        "--accept-changed-inputs",
        trace.folder, trace.deed, consent));
  }
}

void Notebooks::leave_traces(std::span<const Change> changes, core::StepId step) {
  if (!are_kept()) return;
  const auto earlier = core::next_observed(worker_);
  Traces traces = earlier ? traces_in(chars_in(*earlier)) : Traces();
  const auto add = [&](const std::string& path, const std::string& name, const std::string& deed) {
    const std::shared_ptr<Notebook> book = open(path, name).book;
    add_to(traces, {timeline_, author_.now().of_job, author_.rank, book->identity(), book->folder(),
                    deed.substr(0, kMostBytesOfDeed)});
  };
  std::set<std::string> paths;
  for (const Change& change : changes) {
    if (earlier || !paths.insert(change.path).second) continue;
    const std::string path = real_path_of(change);
    if (change.kind == Change::Kind::kCommand) {
      add(path, ".", fmt::format("ran `{}`", change.text));
    } else {
      add(path, change.path, "changed " + path);
    }
    if (change.kind == Change::Kind::kRename)
      add(real_path(change.text, false), change.text, "renamed " + path);
  }
  traces_of_batch_ = read_traces(traces);
  observe(worker_, step, as_observed_value(traces));
}

bool Notebooks::is_traced(std::uint64_t identity) const {
  return std::ranges::count(traces_of_batch_, identity, &Trace::notebook) > 0;
}

void Notebooks::end() {
  if (!are_kept()) return;
  for (const auto& [identity, book] : reachable()) folders_.insert(book->folder());
  std::map<std::string, std::uint64_t> identities;
  for (const std::string& folder : folders_) identities[folder] = identity_of(folder);
  observe(worker_, {}, std::string(kAllWritten) + encode(identities).header);
  if (!folders_.empty()) worker_.await_causes();
}

void Notebooks::note_save() {
  if (job_save_ == job_save()) return;
  // The job save before the newest is for --accept-older-save.
  const Index older = std::exchange(job_save_, job_save()).value_or(0);
  for (const auto& [identity, book] : known_) book->forget_before(older);
}

std::shared_ptr<Notebook> Notebooks::notebook_in(const std::string& folder) {
  const auto identity = folder.empty() ? std::nullopt : Notebook::identity_in(folder, author_);
  if (!identity || (folder != home_ && ways_.is_left_behind(folder))) return nullptr;
  std::shared_ptr<Notebook>& book = known_[*identity];
  if (!book || book->folder() != folder)
    book = std::make_shared<Notebook>(folder, *identity, author_);
  return book;
}

bool Notebooks::is_left_behind(const std::string& folder) {
  return !folder.empty() && folder != home_ && Notebook::identity_in(folder, author_) &&
         ways_.is_left_behind(folder);
}

// Empty if the job was copied without it.
std::string Notebooks::present_folder(const std::string& folder) {
  return is_left_behind(folder) ? ways_.copy_of(folder).value_or("") : folder;
}

void Notebooks::add_reachable(const std::string& folder, NotebookSet& books) {
  for (std::vector<std::string> due{folder}; !due.empty();) {
    const std::shared_ptr<Notebook> book = notebook_in(present_folder(due.back()));
    due.pop_back();
    if (book && books.emplace(book->identity(), book).second)
      std::ranges::move(book->references(), std::back_inserter(due));
  }
}

NotebookSet Notebooks::reachable() {
  NotebookSet books;
  add_reachable(home_, books);
  for (const std::string& folder : folders_) add_reachable(folder, books);
  for (const Trace& trace : earlier_traces_) add_reachable(trace.folder, books);
  for (const auto& [identity, book] : NotebookSet(known_)) add_reachable(book->folder(), books);
  return books;
}

bool Notebooks::is_abandoned(const Note& note) const {
  const auto fork = forks_.find(note.timeline);
  return note.timeline != timeline_ && (fork == forks_.end() || note.moment.of_job >= fork->second);
}

bool Notebooks::has_forked_since(const Stamp& stamp) const {
  return std::ranges::any_of(forks_,
                             [&](const auto& fork) { return fork.second > stamp.moment.of_job; });
}

// A folder that goes back to its old name may bring one more notebook with it.
void Notebooks::settle(const std::string& folder) {
  while (true) {
    NotebookSet books;
    add_reachable(folder, books);
    std::erase_if(books, [](const auto& book) { return book.second->is_settled(); });
    if (books.empty()) return;
    take_back(books, std::bind_front(&Notebooks::is_abandoned, this));
  }
}

void Notebooks::prepare_look_at(const std::string& path) {
  if (!are_kept() || looked_at_.contains(path)) return;
  if (looked_at_.size() == kMostRememberedLooks) looked_at_.clear();
  find(real_path(path, false));
  find(real_path(path) + "/.");
  looked_at_.insert(path);
}

std::string Notebooks::real_path_of(const Change& change) const {
  if (!change.present_name.empty()) return change.present_name;
  if (change.kind == Change::Kind::kCommand) return (home_.empty() ? real_path(".") : home_) + "/.";
  if (change.kind != Change::Kind::kSetMode) return real_path(change.path, change.is_of_content());
  return real_path(change.path) + (S_ISDIR(status_of(change.path).mode) ? "/." : "");
}

// Hosts may start in different folders below one notebook, where one name means different files.
// So what lies in the starting folder is never noted above it.
Place Notebooks::find(const std::string& real_path) {
  Place place{real_path};
  bool is_above_start = false;
  for (const std::string& folder : folders_on_mount(real_path)) {
    ++place.folders_on_mount;
    if (const std::shared_ptr<Notebook> book = notebook_in(folder)) {
      if (!book->is_settled()) settle(folder);
      if (!place.book && !is_above_start) place.book = book;
      place.all.emplace(book->identity(), book);
    }
    is_above_start |= folder == start_;
  }
  return place;
}

std::shared_ptr<Notebook> Notebooks::open_in(const std::string& folder) {
  if (!notebook_in(folder)) Notebook::create_in(folder, author_);
  if (std::shared_ptr<Notebook> book = notebook_in(folder)) return book;
  throw Obstacle(
      fmt::format("the job's notes in {} are damaged, or that folder is another user's. Put them "
                  "back, and resume",
                  author_.notebook_in(folder)));
}

std::shared_ptr<Notebook> Notebooks::open_home() {
  return home_.empty() ? nullptr : open_in(home_);
}

Place Notebooks::open(const std::string& real_path, const std::string& name) {
  Place place = find(real_path);
  const bool is_found = place.book != nullptr;
  if (!is_found) {
    const std::vector<std::string> folders = folders_on_mount(real_path);
    auto folder = std::ranges::find(folders, start_);
    if (folder == folders.end()) {
      folder = std::ranges::find_if(folders, std::bind_front(&Notebooks::is_left_behind, this));
      if (folder != folders.end()) ways_.return_to(*folder);
    }
    if (folder == folders.end()) folder = std::ranges::find_if(folders, can_write);
    if (folder == folders.end()) {
      throw Obstacle(fmt::format(
          "the program writes {}, but none of its folders on that file system can be written, so "
          "a replay could not tell what the file has had. Make one writable, and resume",
          real_path));
    }
    place.book = open_in(*folder);
    place.all.emplace(place.book->identity(), place.book);
  }
  if (!name.empty()) ways_.note(*place.book, name);
  if (!is_found) settle(place.book->folder());  // which may have been left behind
  if (const std::string& folder = place.book->folder(); folder != home_) {
    folders_.insert(folder);
    if (const std::shared_ptr<Notebook> home = open_home()) home->refer_to(folder);
  }
  return place;
}

bool Notebooks::is_newer_than_notes(const std::string& path) {
  return are_kept() && std::ranges::any_of(find(real_path(path)).all, [&](const auto& book) {
           return status_of(path).changed_ns >= status_of(book.second->file("identity")).changed_ns;
         });
}

bool Notebooks::has_changed(const std::string& path, std::uint64_t identity, Index superstep) {
  if (!are_kept()) return false;
  const Place place = find(real_path(path));
  return std::ranges::any_of(steps_back_in(place.all), [&](const Note& note) {
    const bool writes = note.is_of_content() || note.kind == Note::Kind::kAbsent;
    return writes && note.moment.of_job >= superstep &&
           (note.path == place.path || note.is_of_file(identity));
  });
}

bool Notebooks::is_gone(std::uint64_t identity, NotebookSet witnesses) {
  const auto [known, is_new] = gone_.try_emplace(identity, false);
  if (!is_new) return known->second;
  if (const auto home = notebook_in(home_)) witnesses.emplace(home->identity(), home);
  const auto says_so = [&](const Note& note) {
    return note.kind == Note::Kind::kGone && note.number == identity;
  };
  return known->second = std::ranges::any_of(witnesses, [&](const auto& book) {
           return std::ranges::any_of(book.second->own(), says_so) ||
                  std::ranges::any_of(book.second->of_others(), says_so);
         });
}

Stamp Notebooks::stamp_for(const Place& place) const {
  const auto within = std::filesystem::path(place.path).lexically_relative(place.book->folder());
  return {author_.run, author_.now(), place.book->identity(),
          static_cast<int>(std::ranges::distance(within)), short_digest(within.string())};
}

bool Notebooks::has_ended_here(const std::string& real_path) const {
  if (!ended_in_) return false;
  const auto nearest = std::find_if(
      ended_in_->rbegin(), ended_in_->rend(),
      [&](const auto& folder) { return folder.second != 0 && is_within(real_path, folder.first); });
  return nearest == ended_in_->rend() || identity_of(nearest->first) == nearest->second;
}

bool Notebooks::has_had(const std::string& real_path, const Stamp& stamp) {
  if (!are_kept() || has_ended_here(real_path)) return true;
  const Place place = find(real_path);
  if (const auto first = place.all.find(stamp.notebook); first != place.all.end())
    return first->second->has(real_path, stamp.moment);
  if (place.book && place.book->has(real_path, stamp.moment)) return true;
  if (is_gone(stamp.notebook, place.all)) return true;
  if (stamp.depth <= place.folders_on_mount) return false;
  throw UsageError(fmt::format(
      "this host has mounted a folder of {}, and the job's notes on that file lie above the folder "
      "on another host. Resume on that host, or mount the folder with the notes in its place",
      real_path));
}

}  // namespace polder::image
