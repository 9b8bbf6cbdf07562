#include "surveyor.hpp"

#include <algorithm>
#include <unordered_set>

namespace polder::python {
namespace {

using Entry = Survey::Entry;

constexpr int kShareOfTime = 100;
constexpr std::chrono::seconds kMostTimeSaved{5};
constexpr std::chrono::seconds kNoticeable{5};

// In about nanoseconds.
constexpr std::size_t kHeaviestWatched = 2'000;
constexpr std::size_t kAllWatched = 10'000;

std::size_t weight_of(const Entry& entry) {
  const std::size_t parts = entry.items.all().size() + entry.attributes.all().size();
  const std::size_t call = entry.kind == Kind::kPickled ? 20'000
                           : entry.kind == Kind::kAsked ? 1'000
                                                        : 50;
  return call + 2 * parts + entry.bytes / 10;
}

}  // namespace

std::shared_ptr<Survey> Surveyor::take(Care care,
                                       std::span<const std::shared_ptr<Survey>> baselines) {
  const Clock::time_point start = Clock::now();
  const bool is_full = care == Care::kFull || !has_resting_ || start >= next_full_;
  if (is_full) watch_resting();
  auto survey = is_full
                    ? std::make_shared<Survey>(kinds_, last_.get())
                    : std::make_shared<Survey>(kinds_, last_.get(), last_full_, lively_,
                                               care == Care::kAllWriteable ? &writes_ : nullptr);
  copy_contents(*survey, baselines);
  last_ = survey;
  if (!is_full && care == Care::kAllWriteable) wake_changed(*survey);
  if (is_full) choose_resting(*survey);
  if (is_full) last_full_ = survey;
  const Clock::duration took = Clock::now() - start;
  spent_ += took;
  const auto pay = [&](Clock::time_point& next) {
    next = std::max(next, start - kMostTimeSaved) + kShareOfTime * took;
  };
  if (care != Care::kFull && is_full && has_resting_) {
    pay(next_full_);
  } else if (care == Care::kOptional) {
    pay(next_optional_);
  }
  return survey;
}

bool Surveyor::is_found_slow() {
  return spent_ > kNoticeable && !was_found_slow_ &&
         (was_found_slow_ = 2 * spent_ > Clock::now() - began_);
}

void Surveyor::forget() {
  last_ = last_full_ = nullptr;
  has_resting_ = false;
  lively_.clear();
}

void Surveyor::watch_resting() {
  writes_.forget();
  if (!has_resting_) return;
  for (const Entry& entry : last_full_->entries) {
    if (entry.rests && entry.bytes >= kLeastBytesForKernel) writes_.watch(entry.own_cells());
  }
}

void Surveyor::choose_resting(Survey& survey) {
  std::size_t total = 0;
  for (const Entry& entry : survey.entries) total += weight_of(entry);
  if (!last_full_ || (!has_resting_ && total <= kAllWatched)) return;
  std::unordered_set<PyObject*> was_lively;
  for (const py::object& object : std::exchange(lively_, {})) was_lively.insert(object.ptr());
  has_resting_ = false;
  std::size_t watched = 0;
  for (Entry& entry : survey.entries) {
    const Entry* before = last_full_->find(entry.object);
    if (before == nullptr) continue;
    const bool has_changed = !entry.is_like(*before);
    if (has_changed && before->rests) last_full_->woken.push_back(entry.object);
    const std::size_t weight = weight_of(entry);
    if (has_changed || was_lively.contains(entry.object.ptr()) || entry.kind == Kind::kNames) {
      lively_.push_back(entry.object);
    } else if (weight > kHeaviestWatched || watched > kAllWatched ||
               (entry.finder > 0 && survey.entries[entry.finder - 1].rests)) {
      entry.rests = has_resting_ = true;
    } else {
      watched += weight;
    }
  }
}

void Surveyor::wake_changed(const Survey& survey) {
  for (Entry& before : last_full_->entries) {
    const Entry* now = before.rests ? survey.find(before.object) : nullptr;
    if (now == nullptr || now->is_like(before)) continue;
    before.rests = false;
    last_full_->woken.push_back(before.object);
    lively_.push_back(before.object);
  }
}

void Surveyor::copy_contents(Survey& survey, std::span<const std::shared_ptr<Survey>> baselines) {
  for (Entry& entry : survey.entries) {
    const auto lacks_it = [&](const std::shared_ptr<Survey>& baseline) {
      const Entry* before = baseline->find(entry.object);
      return before == nullptr || before->digest != entry.digest;
    };
    if (entry.bytes > 0 && !entry.content && std::ranges::any_of(baselines, lacks_it))
      entry.content = kinds_.ask("cells_of", entry.object).attr("copy")("K");
  }
}

}  // namespace polder::python
