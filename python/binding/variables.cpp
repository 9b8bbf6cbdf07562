#include "variables.hpp"

#include <cstring>

#include "polder/binding.hpp"
#include "polder/error.hpp"

namespace polder::python {
namespace {

using Care = Surveyor::Care;

// Most of what a loop ever changes, it changes early.
constexpr std::uint64_t kFirstTimes = 3;
constexpr std::size_t kMostUnpacked = 64;
// Of finished loops. Beyond it, they keep no large array.
constexpr std::size_t kMostBytes = std::size_t{256} << 20;

// In a save, each record is its size, one of these, and its changes.
constexpr char kWhole = '.';
constexpr char kUnconfirmed = '?';
constexpr char kOfCallbacks = 'c';

std::deque<std::string> records_in(std::string_view blob) {
  std::deque<std::string> records;
  while (!blob.empty()) {
    std::uint64_t size = 0;
    std::memcpy(&size, blob.data(), sizeof size);
    records.emplace_back(blob.substr(sizeof size, size));
    blob.remove_prefix(sizeof size + size);
  }
  return records;
}

}  // namespace

Variables::Variables(core::Worker& worker) {
  if (const auto blob = core::saved_blob(worker)) saved_ = records_in(*blob);
}

void Variables::open(const Place& site, py::object guard, bool may_jump, bool has_superstep,
                     bool is_on_way_back_in) {
  note_inner_loop();
  const OpenLoop loop{records_.size(), &sites_[site], may_jump};
  ++loop.site->openings;
  open_.push_back(loop);
  const auto survey =
      surveyor_.take(is_on_way_back_in ? Care::kFull : care_for(loop, true), baselines_);
  baselines_.push_back(survey);
  Record& record = records_.emplace_back(Record{std::move(guard), survey, survey});
  if (is_on_way_back_in) restore(record);
  if (has_superstep) return;
  ending_ = core::Ending::kJump;  // which leaves the record as it is
  end_boundary(true);
}

void Variables::note_inner_loop() {
  if (open_.empty()) return;
  open_.back().site->has_inner_loops = true;
  if (!open_.back().is_marked) mark(open_.back(), surveyor_.take(Care::kFull, baselines_), true);
}

void Variables::run_callbacks(const Place& site, const py::object& guard, bool is_on_way_back_in,
                              const std::function<void()>& loop) {
  if (open_.empty()) return loop();
  // Saves of 0.4.0 have no such records.
  const bool has_record =
      is_on_way_back_in && saved_ && !saved_->empty() && saved_->front()[0] == kOfCallbacks;
  open(site, guard, false, true, has_record);
  records_.back().is_of_callbacks = true;
  loop();
  begin_boundary(core::Ending::kNext);
  end_boundary(true);
}

void Variables::restore(Record& record) {
  const bool is_known = saved_ && !saved_->empty();
  const std::string saved = is_known ? std::move(saved_->front()) : std::string{kUnconfirmed};
  if (is_known) saved_->pop_front();
  record.is_unconfirmed = saved[0] == kUnconfirmed && !core::is_old_save_accepted();
  record.changes = saved.substr(1);
  if (record.is_unconfirmed) record.guard.attr("refuse_unsaved_stores")();
  restore_(record.opened, py::bytes(*record.changes), record.guard);
  surveyor_.forget();  // what it took to be at rest
}

void Variables::begin_boundary(core::Ending ending) {
  ending_ = ending;
  has_marked_boundary_ = false;
  if (ending == core::Ending::kJump) return;  // the superstep will run again, with its inner loops
  for (; records_.size() > open_.back().record + 1; records_.pop_back()) {
    if (!records_.back().opened) packed_bytes_ -= records_.back().changes->size();
  }
  packed_ = std::min(packed_, records_.size());
}

void Variables::end_boundary(bool has_loop_ended) {
  const core::Ending ending = *std::exchange(ending_, {});
  OpenLoop& loop = open_.back();
  ++loop.supersteps;
  const bool is_needed = has_loop_ended || loop.may_jump || loop.site->has_inner_loops ||
                         (records_[loop.record].is_unconfirmed && loop.supersteps <= kFirstTimes);
  if (ending == core::Ending::kJump) {
    if (!loop.is_marked) mark(loop, surveyor_.take(Care::kFull, baselines_), true);
    // What the mark took on trust may be changed back once the loop has been left.
    if (records_[loop.record].mark->trusted() != nullptr)
      surveyor_.take(Care::kAllWriteable, baselines_);
  } else if (!has_marked_boundary_) {
    // A loop that has had no inner loop may yet open one.
    loop.is_marked = is_needed || surveyor_.has_spare_time();
    const Care care = is_needed ? care_for(loop, has_loop_ended) : Care::kOptional;
    if (loop.is_marked) mark(loop, surveyor_.take(care, baselines_));
  }
  if (!has_loop_ended) return;
  Record& record = records_[loop.record];
  record.is_over = ending != core::Ending::kJump;
  if (record.is_over) record.changes.reset();  // a save at this boundary has kept its scratch
  if (surveyor_.is_found_slow()) record.guard.attr("warn_of_slowness")(record.opened);
  packed_ = std::min(packed_, loop.record);
  open_.pop_back();
  baselines_.pop_back();
  if (open_.empty() || records_.size() > packed_ + kMostUnpacked) pack_finished();
  if (open_.empty()) surveyor_.forget();
}

// The record of an outermost loop is in all later saves, so nothing in it may be doubtful.
Care Variables::care_for(const OpenLoop& loop, bool is_its_edge) const {
  if (is_its_edge && open_.size() == 1) return Care::kFull;
  const bool is_early =
      loop.site->openings <= kFirstTimes && (is_its_edge || loop.supersteps <= kFirstTimes);
  if (is_early) return Care::kFull;
  return is_its_edge || loop.site->has_inner_loops ? Care::kAllWriteable : Care::kAsTimeAllows;
}

void Variables::mark(OpenLoop& loop, std::shared_ptr<Survey> survey, bool is_late) {
  Record& record = records_[loop.record];
  record.mark = std::move(survey);
  record.is_mark_late = is_late;
  record.changes.reset();
  loop.is_marked = true;
  if (record.is_unconfirmed)
    record.guard.attr("refuse_unsaved_changes")(record.opened, record.mark);
}

void Variables::encode(Record& record, bool is_short_of_room) {
  if (record.changes) return;
  const py::object changes = encode_(record.opened, record.mark, record.guard, record.is_mark_late,
                                     record.is_over, is_short_of_room);
  record.changes = changes.cast<std::string>();
}

// Their surveys hold objects that the program has done with.
void Variables::pack_finished() {
  const auto is_open = [&](std::size_t record) {
    return std::ranges::count(open_, record, &OpenLoop::record) > 0;
  };
  bool is_verified = false;
  for (; packed_ < records_.size(); ++packed_) {
    Record& record = records_[packed_];
    if (is_open(packed_) || !record.opened) continue;
    if ((record.opened->trusted() != nullptr || record.mark->trusted() != nullptr) &&
        !std::exchange(is_verified, true))
      surveyor_.take(Care::kFull, baselines_);
    encode(record, packed_bytes_ > kMostBytes);
    packed_bytes_ += record.changes->size();
    record = {.is_unconfirmed = record.is_unconfirmed,
              .is_of_callbacks = record.is_of_callbacks,
              .changes = std::move(record.changes)};
  }
}

std::string Variables::save() {
  if (!open_.empty()) {
    const auto survey = surveyor_.take(Care::kFull, baselines_);
    has_marked_boundary_ = ending_.has_value();
    if (ending_ ? *ending_ != core::Ending::kJump : records_[open_.back().record].is_of_callbacks) {
      mark(open_.back(), survey);
    } else if (!open_.back().is_marked) {
      mark(open_.back(), survey, true);
    }
  }
  std::string blob;
  for (Record& record : records_) {
    encode(record);
    const std::uint64_t size = 1 + record.changes->size();
    blob.append(reinterpret_cast<const char*>(&size), sizeof size);
    const char whole = record.is_of_callbacks ? kOfCallbacks : kWhole;
    blob.append(1, record.is_unconfirmed ? kUnconfirmed : whole).append(*record.changes);
  }
  return blob;
}

}  // namespace polder::python
