#pragma once

#include <chrono>

#include "cluster/recorder.hpp"
#include "core/updates.hpp"

namespace flood {

using GetBulletins = std::function<Bulletins&()>;  // as GetResults

// What the job does between two periods, where all workers have reached the same step: it takes
// newer forcing, and shows its results so far. Both depend on files and clocks, so the editor
// observes them and tells the others. See journal/daily-cycle.md.
class Meetings {
 public:
  // A declaration. `bulletins` may be null, and so may `recorder` then.
  Meetings(polder::Job& job, Updates& updates, const Recorder* recorder, GetBulletins bulletins);

  // The run's first look at its feeds. It stands outside all loops.
  void begin();

  // Returns the rows that the program whose save was taken over had taken.
  std::vector<FeedRow> inherit() const { return job_.get(job_.inherit(taken_)); }

  // Brings the problem up to date with the job's state, as a worker needs that starts again.
  // Returns whether it has changed.
  bool catch_up(const polder::Scope& scope) { return updates_.catch_up(scope.get(taken_)); }

  // In a superstep of the job. It commits to nothing, so the period may yet be taken back.
  void look(const polder::Step& step, double now);

  // After that superstep, if the period stands. Returns whether the problem has changed.
  bool take_news(const polder::Step& outer);
  void show_results(const Clock& clock);

  // In place of those two, in a review inside an advance. Returns false, and has done nothing, if
  // news or rasters need the advance to end.
  bool hold_in_passing(const polder::Step& review, const Clock& clock);

 private:
  // Spaces a chore out, so that it takes at most a share of the run.
  class Pace {
   public:
    // Until it has timed the chore, it goes by what that is expected to take.
    Pace(std::chrono::seconds least_gap, double share, std::chrono::duration<double> expected = {});

    bool is_due() const { return Timer::now() >= due_; }
    void time(const std::function<void()>& chore);

   private:
    using Timer = std::chrono::steady_clock;

    std::chrono::seconds least_gap_;
    double share_;
    std::chrono::duration<double> last_took_ = std::chrono::duration<double>::max();
    Timer::time_point due_;
  };

  struct Due {
    bool tables = false;
    bool rasters = false;
  };

  std::vector<FeedRow> recorded() const;
  std::span<const FeedRow> owed() const;
  std::vector<FeedRow> with_owed(std::vector<FeedRow> rows) const;
  Updates::News next_news(double now);
  void show_tables(const Clock& clock);
  void write_tables(const polder::Step& step, const Clock& clock);

  polder::Job& job_;
  Updates& updates_;
  const Recorder* recorder_;
  GetBulletins bulletins_;
  polder::List<FeedRow> taken_;
  polder::List<FeedRow> news_;  // of the last look
  polder::State<Due> due_;

  // On the editor. None of these is saved.
  std::optional<std::vector<FeedRow>> shown_;  // of feeds, when this process first looked
  Pace tables_pace_{std::chrono::seconds(1), 0.01};
  Pace rasters_pace_;
  bool has_looked_ = false;  // rather than been handed the last look back, as in a replay
};

}  // namespace flood
