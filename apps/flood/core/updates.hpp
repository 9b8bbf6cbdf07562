#pragma once

#include <map>

#include "core/problem.hpp"

namespace flood {

// A problem with the newest versions of its feeds that the run has taken. The rows that were taken,
// and when, decide all steps, so they are what a run saves and what repeats it. All that depends
// on a feed, the duration too, is made from those rows alone, so what is refused changes nothing.
class Updates {
 public:
  explicit Updates(Problem problem);

  // A model of it must be made again after each change.
  const Problem& problem() const { return problem_; }
  const std::vector<FeedRow>& taken() const { return taken_; }

  struct News {
    std::vector<FeedRow> rows;
    std::vector<std::string> refusals;  // each once, until it has changed
  };

  // What the feeds have that is new. The run must be between two periods that stand. The first look
  // is at the start time, and throws InputError in place of a refusal.
  News look(double now);

  // In place of a look: a duration that ends the run soon after `now`, unless it does so already.
  News end_soon(double now) const;

  // `rows` are those that were taken, and then some that a run took beyond them. Drops the latter
  // for each editable feed that no longer gives them. At the start, its file's take their place.
  void drop_withdrawn(std::vector<FeedRow>& rows, double now) const;

  // Fewer rows that give the same problem.
  std::vector<FeedRow> without_replaced(std::span<const FeedRow> rows) const;

  // `rows` are all that the run has ever taken, or those fewer. Returns whether any is new here.
  bool catch_up(std::span<const FeedRow> rows);

  // A line for people about each update among the rows.
  std::vector<std::string> describe(std::span<const FeedRow> rows) const;

 private:
  using Versions = std::map<std::size_t, std::vector<double>>;

  Series offer_of(std::size_t feed, double now, double duration) const;
  std::map<std::size_t, Series> offers_of(std::span<const std::size_t> feeds, double now,
                                          double duration) const;
  Versions versions_with(std::span<const FeedRow> more) const;
  AirPlan live_air(std::span<const FeedRow> more, double duration) const;
  std::vector<RainGrid> rain_grids(std::span<const FeedRow> more, double duration) const;
  void check_duration(double duration, double now, std::span<const Series> series) const;
  void check_grids(std::span<const FeedRow> more, double duration);

  Problem problem_;
  std::vector<RainGrid> fixed_grids_;
  double read_until_;  // the scenario's duration, which the run may not have taken
  std::vector<FeedRow> taken_;
  std::vector<Series> in_force_;       // by feed, in the user's units
  std::vector<std::string> refusals_;  // by feed, of the last look
  std::pair<std::pair<double, Versions>, std::string> refused_grids_;  // which take long to check
};

// On standard error, since a resume would drop what is printed in supersteps that it takes again.
void tell(const std::vector<std::string>& lines);

}  // namespace flood
