#include "worker/loops/loop_stack.hpp"

#include <fmt/core.h>

#include <ranges>
#include <utility>

#include "model/codec.hpp"
#include "worker/fingerprint.hpp"

namespace polder::worker {
namespace {

using core::Ending;

constexpr std::size_t kMostSights = std::size_t{1} << 24;  // that the spaces of a save can number

std::string signature_of(Level level, Index count) {
  return fmt::format("{} {}", index(level), count);
}

}  // namespace

std::string site_text(core::Site site) {
  return fmt::format("{}:{}", site.file.substr(site.file.rfind('/') + 1), site.line);
}

void LoopStack::reenter(std::vector<LoopFrame> saved, bool same_edition) {
  POLDER_ASSERT(saved.size() > 1);
  frames_ = std::move(saved);
  same_edition_ = same_edition;
  way_in_.emplace(WayIn{});
}

std::vector<LoopFrame> LoopStack::start_afresh() {
  way_in_.reset();
  return std::exchange(frames_, std::vector<LoopFrame>(1));
}

void LoopStack::require_arrived() const {
  if (reentering()) refuse_way_in();
}

void LoopStack::refuse_way_in() const {
  throw UsageError(fmt::format(
      "the program took another path on its way back to the saved loop at {}. It must be the same "
      "program with the same arguments, and keep whatever outlives a superstep in arrays or "
      "private state",
      frames_[in_reprise() ? frames_.size() - 1 : depth() + 1].site));
}

bool LoopStack::open(Level level, Index count, core::Site site) {
  LoopFrame& outer = innermost();
  std::string where = site_text(site);
  if (level < outer.level) {
    throw UsageError(
        fmt::format("the loop at {} is at level {}, so it cannot lie in a superstep "
                    "at level {}",
                    where, index(level), index(outer.level)));
  }
  if (outer.journal.has_viewed()) {
    throw UsageError(fmt::format(
        "this superstep took a view before its inner loop at {}, and that work could not be "
        "repeated exactly after a rollback. Move it into a superstep of its own: "
        "for (auto& s : step.pod().once()) {{ ... }}",
        where));
  }
  if (!outer.relayouts.empty()) {
    throw UsageError(fmt::format(
        "this superstep called relayout() before its inner loop at {}. Call it after the loop, or "
        "pass the boundary first with wait()",
        where));
  }
  if (reentering()) return reopen(level, count, std::move(where));
  outer.journal.settle();
  ++outer.loops_opened;
  outer.trail = mix(outer.trail, signature_of(level, count));
  outer.sites = mix(outer.sites, where);
  frames_.push_back({.level = level, .site = std::move(where), .count = count});
  innermost().sights_before = sights_.size();
  return true;
}

bool LoopStack::reopen(Level level, Index count, std::string site) {
  way_in_->sites = mix(way_in_->sites, site);
  way_in_->trail = mix(way_in_->trail, signature_of(level, count));
  const auto left = replay_if_next(source_of_value(ValueKind::kExit, 0, ++way_in_->loops_opened));
  if (!left) return enter_if_open(std::move(site));

  auto [exit, frame] = decode<std::pair<Exit, LoopFrame>>(chars_in(*left));
  // end_loop() may have changed the count of a loop that was left in its last superstep.
  if (level != frame.level || (count != frame.count && frame.count != frame.number + 1))
    refuse_way_in();
  innermost().exits.add(exit.bytes);
  sights_.resize(std::max<std::size_t>(sights_.size(), exit.sights));
  frame.site = std::move(site);
  const std::size_t inner = depth() + 1;
  frames_.insert(frames_.begin() + static_cast<std::ptrdiff_t>(inner), std::move(frame));
  reprises_.push_back({exit, std::exchange(*way_in_, WayIn{inner})});
  return true;
}

bool LoopStack::has_retraced() const {
  const LoopFrame& frame = frames_[depth()];
  return way_in_->trail == frame.trail &&
         (way_in_->place.has_viewed || frame.journal.is_at_end(way_in_->place));
}

bool LoopStack::enter_if_open(std::string site) {
  if (in_reprise() || way_in_->loops_opened < innermost().loops_opened) return false;
  if (!has_retraced() || (same_edition_ && way_in_->sites != innermost().sites)) refuse_way_in();
  innermost().sites = way_in_->sites;
  way_in_ = WayIn{depth() + 1};
  innermost().site = std::move(site);
  innermost().sights_before = sights_.size();
  if (depth() + 1 == frames_.size()) way_in_.reset();
  return true;
}

void LoopStack::end_loop(core::StepId step) {
  if (step == core::StepId{}) throw UsageError("only a superstep can end its loop");
  LoopFrame& frame = find(step);
  if (!reentering()) frame.count = frame.number + 1;
  if (in_reprise() && &frame == &innermost()) reprises_.back().has_ended_loop = true;
}

bool LoopStack::end_reprise(Ending ending) {
  if (reprises_.back().has_ended_loop) ending = Ending::kBreak;
  if (!has_retraced() || ending == Ending::kNext) refuse_way_in();
  std::string site = std::move(innermost().site);
  frames_.erase(frames_.begin() + static_cast<std::ptrdiff_t>(depth()));
  way_in_ = std::move(reprises_.back().outer);
  reprises_.pop_back();
  return enter_if_open(std::move(site));
}

void LoopStack::record_exit() {
  LoopFrame& frame = innermost();
  LoopFrame& outer = frames_[depth() - 1];
  Exit exit{.has_viewed = frame.journal.has_viewed(), .sights = sights_.size()};
  exit.bytes = frame.exits.bytes() + frame.journal.bytes_read();
  const std::size_t own = exit.has_viewed ? frame.sights_before_views : sights_.size();
  for (const Chain& sight : std::span(sights_).subspan(own)) {
    for (const Segment& segment : sight) exit.bytes += size_of(segment.pages);
  }
  outer.exits.add(exit.bytes);
  if (outer.exits.is_overdrawn() || sights_.size() > kMostSights) {
    throw UsageError(
        "so many loops have been left early, with no superstep ending around them, that saves "
        "cannot hold the cells that each has seen. End this loop with step.end_loop() in place of "
        "`break` or `return`, and take its result from a state. Or call it from the supersteps of "
        "an outer loop");
  }
  Encoder record;
  record(exit, frame);
  outer.journal.record(source_of_value(ValueKind::kExit, 0, outer.loops_opened),
                       bytes_in(record.frame.header));
}

void LoopStack::advance(Ending ending) {
  LoopFrame& frame = innermost();
  ending == Ending::kJump ? record_exit() : sights_.resize(frame.sights_before);
  ++frame.number;
  if (ending != Ending::kNext) frame.count = frame.number;
  frame.phase = LoopFrame::Phase::kRunning;
  frame.loops_opened = frame.trail = frame.sites = 0;
  frame.exits = {};
  frame.journal.clear();
  frame.id = {};
}

core::Iteration LoopStack::yield() {
  LoopFrame& frame = innermost();
  if (frame.has_ended()) {
    frames_.pop_back();
    return {};
  }
  frame.id = last_id_ = last_id_ + 1;
  return {frame.id, frame.number};
}

LoopFrame& LoopStack::find(core::StepId step) {
  for (LoopFrame& frame : std::views::reverse(frames())) {
    if (frame.id == step) return frame;
  }
  throw UsageError("a Step was used after its superstep had ended");
}

void LoopStack::note_view() {
  if (!reentering()) {
    if (!journal().has_viewed()) innermost().sights_before_views = sights_.size();
    return journal().note_view();
  }
  if (!in_reprise() || !reprises_.back().exit.has_viewed) refuse_way_in();
  way_in_->place.has_viewed = true;
}

void LoopStack::note_wait() {
  reentering() ? journal().replay_wait(way_in_->place) : journal().note_wait();
}

std::optional<Bytes> LoopStack::replay(std::uint64_t source) {
  const std::optional<Bytes> value = replay_if_next(source);
  if (!value && !way_in_->place.has_viewed) refuse_way_in();
  return value;
}

std::optional<Bytes> LoopStack::replay_if_next(std::uint64_t source) {
  return journal().replay(way_in_ ? way_in_->place : arrival_, source);
}

std::string LoopStack::describe() const {
  if (outside_loops()) return "outside any superstep";
  std::string text;
  for (std::size_t d = depth(); d > 0; --d) {
    text += fmt::format("{}in superstep {} of {}", text.empty() ? "" : ", ", frames_[d].number,
                        frames_[d].site);
  }
  return text;
}

// A loop of one is a phase or a wrapper, and says nothing of the whole.
std::optional<double> LoopStack::fraction_done() const {
  for (const LoopFrame& frame : frames_ | std::views::drop(1)) {
    if (frame.count < 0) break;
    if (frame.count > 1)
      return static_cast<double>(frame.number) / static_cast<double>(frame.count);
  }
  return std::nullopt;
}

}  // namespace polder::worker
