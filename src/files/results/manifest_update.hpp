// Decides which files of a folder are the job's, and gives each its place and its digest.
#pragma once

#include <functional>

#include "files/results/manifest.hpp"

namespace polder::results {

class ManifestUpdate {
 public:
  // `claims_of_others` is asked at most once, for what other jobs have been heard to write there.
  // So is `clock_lead`, for the folder's. `before` is missing if the books have been deleted.
  ManifestUpdate(std::filesystem::path folder, Manifest& manifest, Batch heard,
                 std::function<Batch()> claims_of_others, std::optional<Handover> before,
                 std::function<ClockLead()> clock_lead);

  // Whatever has changed unheard since the last update was not the job's doing, as the job was
  // away. There is no baseline if the program has emptied the folder.
  void begin_launch(std::optional<Baseline> baseline);

  // Nor was what has befallen an entered file unheard on a host with no agent, as in a power cut.
  void note_lapse(const Listing& listing);

  // Whatever else has changed is, but for a worker's file that the job had let go of.
  void enter(const Listing& listing);

  // Then the files that are gone. `fates` has what one update passes on to the next: the recent
  // removals, and the writes that have left no file.
  void enter_absences(const Listing& listing, const std::filesystem::path& top, Fates& fates);

  Handover hand_over(const Listing& listing);

  bool has_news() const { return manifest_.serial == serial_; }

 private:
  void enter(const ListedFile& file);
  bool place(Entry& entry, const ListedFile& file, const Entry* old, const Notice* notice);
  bool is_out_of_custody(const ListedFile& file);
  bool has_changed_unheard(const ListedFile& file, const Entry& known, const Digest& digest);
  bool may_only_grow(const ListedFile& file) const;
  std::optional<bool> has_kept_its_start(const ListedFile& file, const Entry* old,
                                         const Notice* notice);
  void enter_stays();
  void enter_absence(Entry& entry, const std::filesystem::path& path, const Fates& fates,
                     bool was_open);
  bool is_heard_out(const Deed& write, const Fates::Deeds& missed, const std::string& path) const;
  void note_unreadable(const std::string& name, const std::string& why);
  void change_state(Entry& entry, Entry::State state);
  const Notice* notice_for(const ListedFile& file) const;
  std::optional<Place> visit_of(const ListedFile& file, const Entry* old,
                                const Notice* notice) const;
  bool has_lost_an_agent() const;
  bool is_anothers(const ListedFile& file);
  bool is_input(const ListedFile& file) const;
  bool is_older_than_the_job(const FileStamp& stamp) const;
  bool was_unreadable(std::string_view name) const;

  std::filesystem::path folder_;
  Manifest& manifest_;
  Batch heard_;
  std::function<Batch()> claims_of_others_;
  std::optional<Batch> others_;
  const std::optional<Handover> before_;
  Handover next_;
  std::function<ClockLead()> clock_lead_;
  std::optional<ClockLead> lead_;
  const std::uint64_t serial_ = manifest_.serial + 1;
  Place unheard_;
  std::map<std::string, std::string> unreadable_;
};

}  // namespace polder::results
