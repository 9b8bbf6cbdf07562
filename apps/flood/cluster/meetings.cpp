#include "cluster/meetings.hpp"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "cluster/swap.hpp"

namespace flood {

using polder::Step;

namespace {

constexpr std::chrono::nanoseconds kRasterTimeOfACell{40};  // on four cores, or through one machine
constexpr std::chrono::minutes kLongestFirstGap{10};

// A run cannot start without its live files, so it waits a moment for one that is being written.
Updates::News news_of(Updates& updates, double now) {
  constexpr int kTriesAtTheStart = 10;
  constexpr std::chrono::milliseconds kBetweenTries{200};
  Updates::News news;
  for (int tries = 1;; ++tries) {
    try {
      return updates.look(now);
    } catch (const InputError& error) {  // which is the user's mistake, and not this program's
      news.refusals = {error.what()};
    }
    if (!updates.taken().empty() || tries == kTriesAtTheStart) return news;
    std::this_thread::sleep_for(kBetweenTries);
  }
}

// For a run that is asked to finish. It takes updates up to its end, but no longer duration, such
// as the scenario's own once it has been cut short.
Updates::News last_news_of(Updates& updates, double now) {
  const Problem& problem = updates.problem();
  if (now >= problem.duration) return {};
  Updates::News news = news_of(updates, now);
  const std::string of_duration = "kept the old " + problem.feeds[kDurationFeed].name + ":";
  std::erase_if(news.refusals, [&](const std::string& refusal) {
    return refusal.find(of_duration) != std::string::npos;
  });
  std::erase_if(news.rows, [&](const FeedRow& row) {
    return row.feed == kDurationFeed && row.value > problem.duration;
  });
  if (std::ranges::count(news.rows, kDurationFeed, &FeedRow::feed) == 0)
    std::ranges::copy(updates.end_soon(now).rows, std::back_inserter(news.rows));
  return news;
}

}  // namespace

Meetings::Meetings(polder::Job& job, Updates& updates, const Recorder* recorder,
                   GetBulletins bulletins)
    : job_(job),
      updates_(updates),
      recorder_(recorder),
      bulletins_(std::move(bulletins)),
      taken_(job.list<FeedRow>("rows taken from feeds")),
      news_(job.list<FeedRow>("new rows of feeds")),
      due_(job.state<Due>("results that are due")),
      rasters_pace_(std::chrono::seconds(3), 0.04,
                    kRasterTimeOfACell * updates.problem().grid().size()) {}

void Meetings::begin() {
  const Problem& problem = updates_.problem();
  for (const Step& step : job_.once()) look(step, problem.start_time);
  for (const Step& step : job_.once()) {
    step.set(taken_, step.get(news_));
    if (bulletins_ && has_looked_) bulletins_().take_over();
  }
  catch_up(job_);
  if (bulletins_) show_tables(Clock(problem));
}

void Meetings::look(const Step& step, double now) {
  std::vector<FeedRow> rows;
  Due due;
  has_looked_ = false;
  if (step.rank() == kEditor) {
    std::vector<std::string> refusals;
    rows = step.observe([&] {
      has_looked_ = true;
      const Updates::News news = next_news(now);
      refusals = news.refusals;
      // Nothing is observed then, so the next machine looks for itself.
      if (news.rows.empty() && updates_.taken().empty() && !refusals.empty())
        step.refuse(refusals.front());
      return news.rows;
    });
    if (rows.empty() && updates_.taken().empty()) step.refuse("a live file was refused. Run again");
    tell(refusals);
    due = step.observe([&] {
      return Due{tables_pace_.is_due() || !rows.empty(), rasters_pace_.is_due()};
    });
  }
  step.broadcast(news_, rows, kEditor);
  step.broadcast(due_, due, kEditor);
}

bool Meetings::take_news(const Step& outer) {
  const std::vector<FeedRow> news = outer.get(news_);
  if (news.empty()) return false;
  // A replay does what the editor died before doing.
  const bool announces = has_looked_ || (outer.rank() == kEditor && bulletins_ &&
                                         recorded().size() < updates_.taken().size() + news.size());
  const std::vector<std::string> lines =
      announces ? updates_.describe(news) : std::vector<std::string>();
  std::vector<FeedRow> rows = updates_.taken();
  rows.insert(rows.end(), news.begin(), news.end());
  // Only the editor needs the history, for its record.
  outer.set(taken_, outer.rank() == kEditor ? std::move(rows) : updates_.without_replaced(rows));
  const bool has_changed = catch_up(outer);
  // No save has them yet, so they are on disk before anybody is told.
  if (announces && bulletins_) bulletins_().show_forcing(with_owed(updates_.taken()));
  tell(lines);
  return has_changed;
}

// The rows that the job had taken beyond the save that it has resumed from. None if those that were
// shown are of another run.
std::span<const FeedRow> Meetings::owed() const {
  const std::vector<FeedRow>& taken = updates_.taken();
  const auto content = [](const FeedRow& row) { return std::tuple(row.feed, row.time, row.value); };
  if (!shown_ || shown_->size() <= taken.size() ||
      !std::ranges::equal(taken, std::span(*shown_).first(taken.size()), {}, content, content))
    return {};
  return std::span(*shown_).subspan(taken.size());
}

std::vector<FeedRow> Meetings::with_owed(std::vector<FeedRow> rows) const {
  std::ranges::copy(owed(), std::back_inserter(rows));
  return rows;
}

std::vector<FeedRow> Meetings::recorded() const try {
  return bulletins_ ? bulletins_().shown_forcing(!updates_.taken().empty())
                    : std::vector<FeedRow>();
} catch (const InputError& error) {
  tell({fmt::format("updates since the last save may be lost: {}", error.what())});
  return {};
}

// Updates that are owed come first, each at the time that it had. An early end waits for them.
Updates::News Meetings::next_news(double now) {
  if (!shown_) {
    shown_ = recorded();
    if (!owed().empty()) updates_.drop_withdrawn(*shown_, now);
  }
  const bool is_finishing = job_.untyped().look_for_finish() && !updates_.taken().empty();
  const std::span<const FeedRow> rows = owed();
  if (rows.empty()) return is_finishing ? last_news_of(updates_, now) : news_of(updates_, now);
  Updates::News news;
  for (const FeedRow& row : rows) {
    if (row.taken_at > now || row.taken_at != rows.front().taken_at) break;
    news.rows.push_back({now, row.feed, row.time, row.value});
  }
  return news;
}

void Meetings::show_results(const Clock& clock) {
  if (!bulletins_) return;
  const Due due = job_.get(due_);
  if (due.tables || due.rasters) tables_pace_.time([&] { show_tables(clock); });
  const auto results = [&]() -> const Results& { return bulletins_().results(); };
  if (due.rasters) rasters_pace_.time([&] { recorder_->write(results, clock, updates_.taken()); });
}

bool Meetings::hold_in_passing(const Step& review, const Clock& clock) {
  const Due due = bulletins_ ? review.get(due_) : Due();
  if (due.rasters || !review.get(news_).empty()) return false;
  if (!due.tables) return true;
  tables_pace_.time([&] {
    recorder_->collect(&review);
    write_tables(review, clock);
  });
  return true;
}

void Meetings::show_tables(const Clock& clock) {
  recorder_->collect();
  for (const Step& step : job_.pod().once()) write_tables(step, clock);
}

// A replay must not put its older tables over newer ones, which may even be the final ones.
void Meetings::write_tables(const Step& step, const Clock& clock) {
  if (has_looked_) bulletins_().show(recorder_->tables(step, clock, with_owed(updates_.taken())));
}

Meetings::Pace::Pace(std::chrono::seconds least_gap, double share,
                     std::chrono::duration<double> expected)
    : least_gap_(least_gap),
      share_(share),
      due_(Timer::now() +
           std::clamp<Timer::duration>(duration_cast<Timer::duration>(expected / share), least_gap,
                                       kLongestFirstGap)) {}

// It goes by the shorter of the last two, since a crash may have held one up.
void Meetings::Pace::time(const std::function<void()>& chore) {
  const Timer::time_point began = Timer::now();
  chore();
  const std::chrono::duration<double> took = Timer::now() - began;
  const auto gap = std::min(took, std::exchange(last_took_, took)) / share_;
  due_ = Timer::now() + std::max<Timer::duration>(least_gap_, duration_cast<Timer::duration>(gap));
}

}  // namespace flood
