// Runs a program's loops: ends each superstep with its boundary, saves, and restores.
#pragma once

#include "model/environment.hpp"
#include "worker/loops/file_guard.hpp"
#include "worker/loops/kept_variables.hpp"
#include "worker/loops/layout_journal.hpp"
#include "worker/loops/replay_check.hpp"
#include "worker/loops/save_footprint.hpp"
#include "worker/loops/stand_ins.hpp"
#include "worker/rounds/boundaries.hpp"
#include "worker/saves/binding_space.hpp"
#include "worker/saves/idle_loop.hpp"
#include "worker/saves/inherited_state.hpp"
#include "worker/saves/old_exits.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class Supersteps {
 public:
  Supersteps(AgentConnection& agent, Catalog& catalog, Boundaries& boundaries, LoopStack& loops);

  void note_opener(const void* code) { next_opener_ = code; }
  core::Iteration open_loop(Level level, Index count, core::Site site);
  core::Iteration end_superstep(core::StepId step, core::Ending ending);
  void arrive(LoopFrame& frame, const Excerpt& excerpt = {});
  void begin_swap(LoopFrame& frame, std::span<const core::Packet> packets,
                  std::span<const int> sources);
  void wait(LoopFrame& frame);
  void fence(const LoopFrame& frame);  // one more boundary of the job
  void pass_empty_advance();
  void publish_withheld();  // in one more round of the job, if its last one withheld an array
  void skip_wait(const LoopFrame& frame);  // on the way back in
  bool has_refused_child() const { return file_guard_ && file_guard_->has_refused_child(); }
  StandIns& stand_ins() { return stand_ins_; }
  const OldExits& old_exits() const { return old_exits_; }
  KeptVariables& variables() { return variables_; }
  BindingSpace& binding_space() { return binding_space_; }
  SaveFootprint& footprint() { return footprint_; }
  void finish(const std::function<void()>& after_last_boundary);

  std::optional<core::Predecessor> take_over(std::string_view name);
  void inherit(core::ArrayId array);
  void inherit(core::StateId state);
  std::optional<bool> save_declares(std::string_view name) const {
    if (!loops_.reentering()) return std::nullopt;
    return std::ranges::count(names_in(saved_control_.declarations), name) > 0;
  }
  std::vector<core::SavedState> saved_states() { return inherited_state().states(); }
  void inherit_if_saved(core::StateId state);  // does nothing outside a take-over

  // On the way back in, the newest declaration must be the one that the save has.
  void check_declaration() const;

 private:
  // What a save holds besides arrays, private state and mailboxes.
  struct Control {
    std::uint64_t edition = 0;  // of the program that saved it
    std::vector<Declaration> declarations;
    std::vector<LoopFrame> frames;
    Boundaries::Control boundaries;
    POLDER_FIELDS(edition, declarations, frames, boundaries)
  };

  // These return `claim_`, which is good until the next call of either.
  const std::string& claim(const LoopFrame& frame);
  const std::string& sign_claim();

  InheritedState& inherited_state();
  std::optional<core::Predecessor> answer(std::uint64_t source, std::string_view name);
  void end_take_over();
  core::Iteration go_on_in(bool has_entered_loop);
  core::Iteration yield();
  void relayout(LoopFrame& frame, const std::string& doing);
  void complete_splits(Level outermost, const LoopFrame* except = nullptr);
  void refuse_stray_writes();
  void prepare_save();
  void save(const SavePoint& point);
  void save_requests(Snapshot& state);
  void restore();
  void restore_requests();
  void advise();

  AgentConnection& agent_;
  Catalog& catalog_;
  Boundaries& boundaries_;
  LoopStack& loops_;
  ReplayCheck replay_check_{agent_, catalog_};
  SaveFootprint footprint_{agent_, catalog_, loops_};
  LayoutJournal layouts_{catalog_, loops_};
  KeptVariables variables_{loops_};
  BindingSpace binding_space_;
  bool is_under_check_ = is_set(kCheckVariable);
  const void* next_opener_ = nullptr;
  Chain control_chain_;
  std::string claim_;
  std::string signature_;  // of the first `signed_` declarations
  std::size_t signed_ = 0;

  // Held until the program is back at the saved position.
  Snapshot saved_state_;
  Control saved_control_;
  StandIns stand_ins_{catalog_, loops_, saved_state_, agent_.allocator()};
  std::optional<FileGuard> file_guard_;            // during reprises
  std::optional<core::Predecessor> predecessor_;   // that this process has taken over
  std::vector<std::uint64_t> names_denied_;        // by take_over(), as sources of a journal
  std::optional<InheritedState> inherited_state_;  // from a take-over to the first loop

  // For saves of earlier releases.
  OldExits old_exits_;
  IdleLoop idle_loop_;
};

}  // namespace polder::worker
