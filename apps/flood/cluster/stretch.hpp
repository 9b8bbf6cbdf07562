#pragma once

#include <map>

#include "cluster/pending_refusal.hpp"
#include "cluster/recorder.hpp"
#include "cluster/step_notes.hpp"
#include "core/model.hpp"

namespace flood {

// Some steps in a row that are known beforehand: the model as the rules of a stencil.
class Stretch {
 public:
  // `recorder` may be null. `found` is raised to what the clock's next review needs to know.
  // `has_reached` hears of each exchange, though its steps may yet be taken back.
  Stretch(const Problem& problem, const Fields& fields, Recorder* recorder,
          polder::State<Evidence> found, std::function<void(double time)> has_reached);

  // Those before the stretch's end. The calls are those of polder::Rules.
  struct Reviews {
    std::vector<Index> after;  // so many steps
    std::function<void(const polder::Step&, Index end)> survey;
    std::function<bool(const polder::Step&, Index end)> review;
  };

  // Takes the clock's next `steps` steps, or fewer if a review ends it. Returns how many.
  Index take(const Clock& clock, Index steps, const Reviews& reviews = {});

  // For a problem that has been completed, before any step is prepared.
  void renew_model() { model_ = std::make_unique<Model>(problem_); }

 private:
  std::vector<polder::Box<2>> prepare(const Window& cells, Index first, Index end);
  const Model::Terms* terms(Index step) const;
  void step_slice(const Slice& slice);
  void note(const Slice& slice, const Tick& tick, const Survey& survey);
  void show_end_of(Index step) const;
  void settle(const polder::Step& step, Index end, std::span<const Index> reviews);
  void undo(Index first);

  const Problem& problem_;
  const Fields& fields_;
  Recorder* recorder_;
  polder::State<Evidence> found_;
  std::function<void(double time)> has_reached_;
  std::unique_ptr<Model> model_;

  Clock clock_;                             // after the last step that was prepared
  Index origin_ = 0;                        // the clock's count of steps when the stretch began
  std::map<Index, Model::Terms> prepared_;  // by step, until it is settled

  bool has_advanced_ = false;
  std::optional<PendingRefusal> refusal_;  // of this stretch
  StepNotes<Survey> surveys_;
  StepNotes<Soundings> soundings_;
};

}  // namespace flood
