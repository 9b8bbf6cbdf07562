#include "worker/loops/loop_stack.hpp"

#include <fmt/core.h>

#include <ranges>
#include <utility>

#include "worker/fingerprint.hpp"

namespace polder::worker {
namespace {

// Less is cheaper to copy than to read twice, or to describe.
constexpr std::size_t kMostCopiedBytes = std::size_t{1} << 20;
constexpr std::size_t kLeastDeferredBytes = 512;

struct EntryHeader {
  std::uint64_t source;
  std::uint64_t size;
};

std::string site_text(core::Site site) {
  return fmt::format("{}:{}", site.file.substr(site.file.rfind('/') + 1), site.line);
}

}  // namespace

bool has_value_of(ValueKind kind, const LoopFrame& frame) {
  for (Bytes rest = bytes_in(frame.journal); !rest.empty();) {
    const auto header = load_unaligned<EntryHeader>(rest.data());
    if ((header.source >> 16 & 0xf) == index(kind)) return true;
    rest = rest.subspan(sizeof header + header.size);
  }
  return false;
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
      frames_[depth() + 1].site));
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
  if (outer.viewed) {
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
  const std::string signature = fmt::format("{} {}", index(level), count);
  if (reentering()) return reopen(signature, std::move(where));
  settle();
  ++outer.loops_opened;
  outer.trail = mix(outer.trail, signature);
  outer.sites = mix(outer.sites, where);
  frames_.push_back({.level = level, .site = std::move(where), .count = count});
  return true;
}

bool LoopStack::reopen(std::string_view signature, std::string site) {
  LoopFrame& outer = innermost();
  way_in_->sites = mix(way_in_->sites, site);
  way_in_->trail = mix(way_in_->trail, signature);
  if (++way_in_->loops_opened < outer.loops_opened) return false;
  if (way_in_->trail != outer.trail || way_in_->journal_at != outer.journal.size()) refuse_way_in();
  if (same_edition_ && way_in_->sites != outer.sites) refuse_way_in();
  outer.sites = way_in_->sites;
  way_in_ = WayIn{depth() + 1};
  innermost().site = std::move(site);
  if (depth() + 1 == frames_.size()) way_in_.reset();
  return true;
}

void LoopStack::advance(bool leave) {
  LoopFrame& frame = innermost();
  const Index next = frame.number + 1;
  std::string journal = std::move(frame.journal);  // large reads would fault its memory in again
  journal.clear();
  frame = {.level = frame.level,
           .site = std::move(frame.site),
           .count = leave ? next : frame.count,
           .number = next,
           .journal = std::move(journal),
           .relayouts_before = frame.relayouts_before};
}

core::Iteration LoopStack::yield() {
  LoopFrame& frame = innermost();
  if (frame.number == frame.count) {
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

void LoopStack::record(std::uint64_t source, Bytes value) { record(source, value, {}); }

void LoopStack::record(std::uint64_t source, Bytes value, Reread reread) {
  LoopFrame& frame = innermost();
  if (frame.viewed) return;
  std::string& end = frame.deferred.empty() ? frame.journal : frame.after_deferred;
  end += chars_in(core::bytes_of(EntryHeader{source, value.size()}));
  if (reread && value.size() >= kLeastDeferredBytes &&
      (!frame.deferred.empty() || end.size() + value.size() > kMostCopiedBytes)) {
    frame.deferred.push_back(
        {std::exchange(frame.after_deferred, {}), value.size(), std::move(reread)});
  } else {
    end += chars_in(value);
  }
}

void LoopStack::settle() {
  LoopFrame& frame = innermost();
  if (frame.deferred.empty() || frame.viewed) return;
  std::string& journal = frame.journal;
  for (const auto& [before, size, reread] : std::exchange(frame.deferred, {})) {
    journal += before;
    journal.resize(journal.size() + size);
    reread(std::as_writable_bytes(std::span(journal)).last(size));
  }
  journal += std::exchange(frame.after_deferred, {});
}

Bytes LoopStack::replay(std::uint64_t source) {
  const std::optional<Bytes> value = replay_if_next(source);
  if (!value) refuse_way_in();
  return *value;
}

std::optional<Bytes> LoopStack::replay_if_next(std::uint64_t source) {
  const Bytes rest = bytes_in(innermost().journal).subspan(way_in_ ? way_in_->journal_at : 0);
  if (rest.empty()) return std::nullopt;
  const auto header = load_unaligned<EntryHeader>(rest.data());
  if (header.source != source) return std::nullopt;
  if (way_in_) way_in_->journal_at += sizeof header + header.size;
  return rest.subspan(sizeof header, header.size);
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
