#include "worker/loops/supersteps.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <ranges>

#include "model/codec.hpp"
#include "model/spaces.hpp"
#include "os/ipc/input_socket.hpp"
#include "worker/fingerprint.hpp"
#include "worker/loops/library_files.hpp"
#include "worker/loops/output_marks.hpp"
#include "worker/loops/stretches.hpp"
#include "worker/saves/control_spaces.hpp"
#include "worker/saves/format_1.hpp"
#include "worker/saves/old_messages.hpp"

namespace polder::worker {
namespace {

using Moment = LayoutJournal::Moment;
using Phase = LoopFrame::Phase;

// By then a program has shown how it uses its arrays.
constexpr Superstep kAdviseAt{1000};

const std::uint64_t kSitesOfPredecessor = source_of_value(ValueKind::kPredecessor, 1);

std::string name_of(const Collective& collective) {
  constexpr std::array kNames{"sum", "min", "max", "all_gather"};
  if (collective.kind != Collective::Kind::kBroadcast) return kNames.at(index(collective.kind));
  return fmt::format("broadcast from rank {}", index(collective.root));
}

// Unlike its address, that is the same in every process.
std::uint64_t place_in_its_file(const void* code) {
  Dl_info file{};
  if (code == nullptr || ::dladdr(code, &file) == 0) return 0;
  return static_cast<const char*>(code) - static_cast<const char*>(file.dli_fbase);
}

}  // namespace

Supersteps::Supersteps(AgentConnection& agent, Catalog& catalog, Boundaries& boundaries,
                       LoopStack& loops)
    : agent_(agent), catalog_(catalog), boundaries_(boundaries), loops_(loops) {
  std::optional<Snapshot> state = agent.take_saved_state();
  if (!state) return;
  saved_state_ = std::move(*state);
  control_chain_ = std::move(saved_state_[space_id(SpaceKind::kControl)]);
  binding_space_.take_from(saved_state_);
  saved_control_ = decode<Control>(load_string(control_chain_));
  old_exits_.read(saved_state_, saved_control_.frames, saved_control_.boundaries.position);
  if (old_exits_.is_of_earlier_release()) boundaries.fields().shut();
  loops.reenter(std::move(saved_control_.frames), saved_control_.edition == agent.edition());
}

std::optional<core::Predecessor> Supersteps::take_over(std::string_view name) {
  if (!catalog_.declarations().empty() || loops_.loops_opened() > 0 || !loops_.outside_loops()) {
    throw UsageError("take_over() must come before all declarations and loops");
  }
  const std::uint64_t source = source_of_value(ValueKind::kPredecessor, 0, mix(0, name));
  if (!loops_.reentering()) return predecessor_ ? answer(source, name) : std::nullopt;
  const std::optional<Bytes> known = loops_.replay_if_next(source);
  if (known && !known->empty()) {
    core::Predecessor predecessor = idle_loop_.decode_predecessor(chars_in(*known));
    if (const auto saved = loops_.replay_if_next(kSitesOfPredecessor)) {
      const auto sites = decode<std::vector<std::string>>(chars_in(*saved));
      for (std::size_t at = 0; at < sites.size(); ++at) predecessor.loops[at].site = sites[at];
    }
    return predecessor;
  }
  core::Predecessor predecessor{names_in(saved_control_.declarations)};
  if (known || !predecessor.declared(name)) {
    names_denied_.push_back(source);
    return std::nullopt;
  }

  for (const LoopFrame& frame : loops_.start_afresh()) {
    if (frame.journal.has_value_of(ValueKind::kLayouts)) {
      throw UsageError("cannot take over a save in which an array's layout has changed");
    }
    predecessor.loops.push_back(
        {frame.count, frame.number, static_cast<Index>(frame.loops_opened), frame.site});
  }
  predecessor.loops.erase(predecessor.loops.begin());  // which stands for the job
  boundaries_.take_over(std::move(saved_control_.boundaries), saved_state_);
  inherited_state_.emplace(std::move(saved_control_.declarations), std::exchange(saved_state_, {}));
  for (const std::uint64_t denied : names_denied_) loops_.journal().record(denied, {});
  predecessor_ = std::move(predecessor);
  return answer(source, name);
}

// A rollback must get the same, whatever names this program's own saves have.
std::optional<core::Predecessor> Supersteps::answer(std::uint64_t source, std::string_view name) {
  const bool has_name = predecessor_->declared(name);
  const std::string known = has_name ? IdleLoop::encode_predecessor(*predecessor_) : "";
  loops_.journal().record(source, bytes_in(known));
  if (!has_name) return std::nullopt;
  std::vector<std::string> sites;
  for (const core::Predecessor::Loop& loop : predecessor_->loops) sites.push_back(loop.site);
  loops_.journal().record(kSitesOfPredecessor, bytes_in(encode(sites).header));
  return predecessor_;
}

void Supersteps::end_take_over() {
  if (inherited_state_) inherited_state_->require_as_many_namesakes(catalog_);
  inherited_state_.reset();
  idle_loop_.pass(*this, boundaries_);
}

void Supersteps::inherit(core::ArrayId array) {
  inherited_state().give(catalog_, array);
  boundaries_.mark_changed(array);  // the save's halos may lag behind
}

void Supersteps::inherit(core::StateId state) { inherited_state().give(catalog_, state); }

void Supersteps::inherit_if_saved(core::StateId state) {
  if (inherited_state_ && inherited_state_->has(catalog_, state)) inherit(state);
}

InheritedState& Supersteps::inherited_state() {
  if (inherited_state_) return *inherited_state_;
  throw UsageError("inherit() must come after a take_over() of a save, and before all loops");
}

core::Iteration Supersteps::open_loop(Level level, Index count, core::Site site) {
  end_take_over();
  const void* const opener = std::exchange(next_opener_, nullptr);
  variables_.refuse_dead_ones(opener != nullptr ? opener : site.file.data(), site.line);
  if (is_under_check_) mark_own_output();
  if (loops_.reentering()) {
    const bool has_entered = loops_.open(level, count, site);
    if (has_entered) loops_.innermost().opener = opener;
    old_exits_.check(level, count, site, loops_, has_entered);
    return go_on_in(has_entered);
  }
  loops_.open(level, count, site);
  loops_.innermost().opener = opener;
  loops_.innermost().relayouts_before = catalog_.relayout_count();
  complete_splits(level);
  boundaries_.open_inner_loop(level);
  return yield();
}

core::Iteration Supersteps::go_on_in(bool has_entered_loop) {
  if (!loops_.in_reprise()) {
    file_guard_.reset();
  } else if (!file_guard_) {
    file_guard_.emplace();
  }
  if (!has_entered_loop) {
    layouts_.replay(Moment::kAfterInnerLoop);
    variables_.replay(KeptVariables::Moment::kAfterInnerLoop);
    return {};
  }
  loops_.innermost().relayouts_before = catalog_.relayout_count();
  layouts_.replay(Moment::kStart);
  if (loops_.innermost().number > 0) variables_.replay(KeptVariables::Moment::kStart);
  if (!loops_.reentering()) restore();
  return yield();
}

core::Iteration Supersteps::yield() {
  const std::uint64_t before = loops_.innermost().relayouts_before;
  const core::Iteration next = loops_.yield();
  if (next.step != core::StepId{}) return next;
  layouts_.record(Moment::kAfterInnerLoop, before);
  variables_.record(KeptVariables::Moment::kAfterInnerLoop);
  return next;
}

core::Iteration Supersteps::end_superstep(core::StepId step, core::Ending ending) {
  if (!loops_.in_reprise()) loops_.require_arrived();
  LoopFrame& frame = loops_.find(step);
  if (&frame != &loops_.innermost()) throw UsageError("a superstep ended before its inner loop");
  variables_.end_superstep();
  if (is_under_check_) mark_own_output();
  if (loops_.in_reprise()) {
    // A jump may carry off a value that the process was to give.
    const bool runs_out = loops_.has_reprise_ended_loop() && ending == core::Ending::kNext;
    if (has_refused_child() && !runs_out) throw UsageError(FileGuard::kChildRefused);
    boundaries_.expire_views();
    stand_ins_.end_superstep();
    skip_wait(frame);
    return go_on_in(loops_.end_reprise(ending));
  }
  input_socket::report_loaded_code();
  refuse_new_library_files();
  if (ending == core::Ending::kJump) {
    frame.journal.settle();
    stand_ins_.take_sights();
  }
  stand_ins_.end_superstep();
  wait(frame);
  complete_splits(frame.level);
  boundaries_.expire_views();
  const SavePoint point = boundaries_.count_superstep(frame.level);
  footprint_.count_superstep();
  replay_check_.pass(boundaries_.position(), frame.level);
  loops_.advance(ending);
  layouts_.record(Moment::kStart, frame.relayouts_before);
  variables_.record(KeptVariables::Moment::kStart);

  // Only a save right here loses a variable that each superstep of the loop sets anew.
  const bool tries_loop_end = is_under_check_ && agent_.saves_at_intervals() && frame.has_ended();
  if (agent_.take_save_order(point) || tries_loop_end) save(point);
  if (agent_.expects_save()) prepare_save();
  if (agent_.account_due()) agent_.send_account(loops_.fraction_done());
  if (point == SavePoint{agent_.shape().pod_level(), kAdviseAt}) advise();
  return yield();
}

void Supersteps::arrive(LoopFrame& frame, const Excerpt& excerpt) {
  if (frame.phase != Phase::kRunning) return;
  if (!frame.relayouts.empty()) {
    throw UsageError("a boundary that changes a layout cannot be split. Leave out arrive()");
  }
  if (has_fetch(frame.requests)) {
    throw UsageError("a boundary that delivers a fetch cannot be split. Leave out arrive()");
  }
  footprint_.end_before_arriving(frame.level);
  complete_splits(frame.level);
  using Views = Boundaries::Views;
  boundaries_.arrive(frame.level, claim(frame), frame.collectives, frame.requests, excerpt,
                     &frame == &loops_.innermost() ? Views::kStayOpen : Views::kEnd);
  frame.phase = Phase::kArrived;
}

void Supersteps::begin_swap(LoopFrame& frame, std::span<const core::Packet> packets,
                            std::span<const int> sources) {
  footprint_.end_before_arriving(frame.level);
  complete_splits(frame.level);
  boundaries_.begin_swap(frame.level, packets, sources);
  arrive(frame);
}

void Supersteps::wait(LoopFrame& frame) {
  footprint_.end_before_boundary();
  if (frame.phase == Phase::kPassed) return;
  complete_splits(frame.level, &frame);
  const std::string& doing = claim(frame);
  if (frame.phase == Phase::kArrived) {
    boundaries_.wait(frame.level, doing, frame.requests);
  } else {
    boundaries_.pass(frame.level, doing, std::move(frame.collectives), frame.requests);
  }
  frame.collectives = {};
  frame.requests.clear();
  frame.phase = Phase::kPassed;
  if (!frame.relayouts.empty()) relayout(frame, doing);
}

void Supersteps::fence(const LoopFrame& frame) {
  footprint_.end_before_boundary();
  claim_ = "at one end of the advance at " + frame.site;
  boundaries_.fields().note_fence();
  boundaries_.pass(kJobLevel, sign_claim(), {});
}

void Supersteps::pass_empty_advance() {
  footprint_.end_before_boundary();
  claim_ = "in an advance of no steps";
  boundaries_.pass(kJobLevel, sign_claim(), {});
}

void Supersteps::publish_withheld() {
  // Only what all workers know alike may decide: a pod that arrived early has withheld nothing.
  const auto may_be_withheld = [&](const SharedArray& array) {
    return array.is_on_demand_at(kJobLevel) && boundaries_.may_read(array);
  };
  if (boundaries_.position()[kJobLevel].passed == Round{} ||
      std::ranges::none_of(catalog_.arrays(), may_be_withheld))
    return;
  footprint_.end_before_boundary();
  claim_ = "declaring a stencil's constant";
  boundaries_.publish_again(sign_claim());
}

void Supersteps::relayout(LoopFrame& frame, const std::string& doing) {
  stand_ins_.take_sights();
  refuse_stray_writes();
  const std::uint64_t before = catalog_.relayout_count();
  boundaries_.relayout(frame.level, doing, std::exchange(frame.relayouts, {}));
  layouts_.record(Moment::kAfterWait, before);
}

void Supersteps::skip_wait(const LoopFrame& frame) {
  if (&frame == &loops_.innermost()) layouts_.replay(Moment::kAfterWait);
}

// A level has one round in flight at a time, and a boundary takes rounds at all levels inside it.
void Supersteps::complete_splits(Level outermost, const LoopFrame* except) {
  for (LoopFrame& frame : std::views::reverse(loops_.frames())) {
    if (frame.phase == Phase::kArrived && frame.level >= outermost && &frame != except) wait(frame);
  }
}

void Supersteps::finish(const std::function<void()>& after_last_boundary) {
  end_take_over();
  loops_.require_arrived();
  if (!loops_.outside_loops()) throw UsageError("finish() must come after all loops");
  refuse_stray_writes();
  input_socket::report_loaded_code();
  footprint_.end_before_boundary();
  claim_ = "finishing the job";
  boundaries_.pass_last(sign_claim());
  after_last_boundary();
  note_finish();
  agent_.send_account(1.0);
  agent_.send(from_worker::Done{boundaries_.position()});
}

// Every step makes one, so this allocates nothing and parses no format.
const std::string& Supersteps::claim(const LoopFrame& frame) {
  if (is_under_check_) agent_.loop_mark = place_in_its_file(frame.opener);
  const fmt::format_int number(frame.number);
  claim_.clear();
  claim_.append("ending superstep ").append(number.data(), number.size());
  claim_.append(" of ").append(frame.site);
  for (const auto& [state, collective] : frame.collectives.by_result) {
    claim_ += fmt::format(", with {} into '{}'", name_of(collective), catalog_[state].name());
  }
  for (const auto& [state, request] : frame.requests) {
    claim_ +=
        fmt::format(", with {} into '{}'", describe(request, catalog_), catalog_[state].name());
  }
  for (const Relayout& change : frame.relayouts) {
    claim_ += fmt::format(", with the layout {:08x} for '{}'",
                          static_cast<std::uint32_t>(mix(0, encode(change).header)),
                          catalog_[change.array].name());
  }
  return sign_claim();
}

const std::string& Supersteps::sign_claim() {
  if (signature_.empty() || signed_ != catalog_.declarations().size()) {
    signed_ = catalog_.declarations().size();
    signature_ = fmt::format(" (declarations and inputs {:08x})",
                             static_cast<std::uint32_t>(catalog_.fingerprint()));
  }
  return claim_.append(signature_);
}

void Supersteps::check_declaration() const {
  if (!loops_.reentering()) return;
  const std::size_t at = catalog_.declarations().size() - 1;
  const Declaration& declared = catalog_.declarations()[at];
  const auto& saved = saved_control_.declarations;
  if (at < saved.size() && saved[at].is_same_as(declared)) return;
  if (at < saved.size() && format_1::is_same_input(saved[at], declared)) return;
  throw UsageError(fmt::format(
      "{} has changed since the save that this worker starts from. Put back what the job started "
      "with, or start it anew in another directory",
      declared.what));
}

void Supersteps::refuse_stray_writes() {
  for (SharedArray& array : catalog_.arrays()) {
    const std::optional<Point3> cell = array.tile().find_stray_write();
    if (!cell) continue;
    throw UsageError(fmt::format(
        "cell {} of array '{}' was changed through a view whose boxes did not hold it, here or in "
        "an earlier superstep. Name every box that a view changes",
        describe(*cell, array.dimensions()), array.name()));
  }
}

void Supersteps::prepare_save() {
  std::uint64_t bytes = 0;
  for (SharedArray& array : catalog_.arrays()) bytes += array.tile().history().dirty_bytes();
  agent_.prefaulted_memory().grow_toward(bytes);
}

void Supersteps::save(const SavePoint& point) {
  const ScopedTimer stopwatch(agent_.spent().saving);
  refuse_stray_writes();
  refuse_library_files();
  Snapshot state;
  if (const SavedStreams places = sync_changed_files(); !places.empty()) {
    store_string(state[space_id(ControlSpace::kStreamPlaces)], encode(places).header,
                 agent_.allocator());
  }
  catalog_.save(state, agent_.prefaulted_memory());
  agent_.prefaulted_memory().clear();
  for (std::size_t number = 0; number < loops_.sights().size(); ++number) {
    state[space_id(SpaceKind::kSight, number)] = loops_.sights()[number];
  }
  binding_space_.save(state, agent_.allocator());
  save_requests(state);
  Encoder control;
  // As in Control.
  control(agent_.edition(), catalog_.declarations(), loops_.save(), boundaries_.save(state));
  store_string(control_chain_, control.frame.header, agent_.allocator());
  state[space_id(SpaceKind::kControl)] = control_chain_;
  old_exits_.mark_as_whole(state, agent_.allocator());
  agent_.note_saved(point);
  replay_check_.note_save();
  from_worker::Saved saved{point, boundaries_.position(), std::move(state), stopwatch.elapsed()};
  footprint_.begin_after(saved);
  agent_.send(std::move(saved));
  agent_.stand_still_if_told(boundaries_.position());
}

// By the depth of their frames.
void Supersteps::save_requests(Snapshot& state) {
  std::map<std::uint64_t, Requests> waiting;
  for (std::size_t depth = 0; depth < loops_.frames().size(); ++depth) {
    const Requests& requests = loops_.frames()[depth].requests;
    if (!requests.empty()) waiting[depth] = requests;
  }
  if (waiting.empty()) return;
  store_string(state[space_id(ControlSpace::kRequests)], encode(waiting).header,
               agent_.allocator());
}

void Supersteps::restore_requests() {
  const auto space = saved_state_.find(space_id(ControlSpace::kRequests));
  if (space == saved_state_.end()) return;
  auto waiting = decode<std::map<std::uint64_t, Requests>>(load_string(space->second));
  for (auto& [depth, requests] : waiting) loops_.frames()[depth].requests = std::move(requests);
}

void Supersteps::restore() {
  const ScopedTimer stopwatch(agent_.spent().restoring);
  const std::size_t declared = catalog_.declarations().size();
  if (declared < saved_control_.declarations.size()) {
    throw UsageError(fmt::format("the save has {}, which the program no longer declares",
                                 saved_control_.declarations[declared].what));
  }
  catalog_.restore(saved_state_);
  old_messages::restore(catalog_, saved_state_);
  restore_requests();
  const auto places = saved_state_.extract(space_id(ControlSpace::kStreamPlaces));
  return_streams_to(
      places ? decode<SavedStreams>(load_string(places.mapped())) : SavedStreams(),
      [&] { boundaries_.restore(std::move(saved_control_.boundaries), saved_state_); });
  for (std::size_t number = 0; number < loops_.sights().size(); ++number) {
    loops_.sights()[number] = std::move(saved_state_[space_id(SpaceKind::kSight, number)]);
  }
  footprint_.begin_replay(saved_state_);
  saved_state_.clear();
  // All workers must take these rounds at one place, as a job save is.
  if (boundaries_.lacks_kinds() && !agent_.circumstances().resumes_a_halt) {
    footprint_.end_before_boundary();
    claim_ = "resuming with a program that reads more";
    boundaries_.publish_new_kinds(sign_claim());
  }
}

void Supersteps::advise() {
  if (agent_.rank() != Rank{} || agent_.shape().rank_count() == 1) return;
  for (const SharedArray& array : catalog_.arrays()) {
    if (!array.open_at(agent_.shape().pod_level()) || array.ever_accessed()) continue;
    agent_.send(from_worker::Hint{fmt::format(
        "array '{}' is open, but rank 0 has not used get, put, add, min or max on it. If no rank "
        "does, declare it with Access::kClosed: boundaries then copy and wait less",
        array.name())});
  }
}

}  // namespace polder::worker
