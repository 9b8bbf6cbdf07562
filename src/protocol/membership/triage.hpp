// The one rule for a machine that lives and cannot do its work. Its seats move, and it stays out
// for a while. A symptom that repeats at the same place on two others is the job's own.
// journal/sick-machines.md has the reasons.
#pragma once

#include "protocol/membership/view_changer.hpp"

namespace polder {

// Each machine judges itself.
class Triage {
 public:
  // `fail` is told of a death or an error that is the program's fault, perhaps again and again.
  using Fail = std::function<void(Rank, from_worker::Fail)>;

  Triage(Context& context, Pod pod, Fail fail)
      : context_(context), pod_(pod), fail_(std::move(fail)) {}

  void enter_view();
  void note_death(const input::WorkerEnded& ended, const Position& position, const Save& base);
  bool can_seats_move() const { return context_.settings.protect && !context_.settings.lone; }
  // `summary` is all that people are shown of it at once, since it may yet turn out the job's.
  void note_error(Rank rank, from_worker::Fail error, const std::string& summary,
                  const Position& position, const Save& base);
  // So nothing more that its workers say or do counts.
  bool has_an_error() const { return finding_ && finding_->error; }
  // As in the leader's orders: the error is the job's own, and no seat need move to show that.
  void note_error_is_shared() { is_error_shared_ = true; }
  void note_hang(Rank rank, const Position& position, Duration length);
  // A worker was ended as hung there, so the superstep may now take as long as it likes.
  bool is_second_try(const Position& position) const;
  bool has_a_symptom() const { return finding_ || !context_.disk_failure.empty(); }

  // The change of view that a symptom calls for. None while it looks for a spare, or if it
  // concludes the job instead. Call it on every turn until the view changes.
  std::optional<Change> judge(ViewChanger& view_changer);

 private:
  struct Finding {
    Symptom symptom{};
    std::uint64_t place = 0;
    std::string what;
    bool condemns = true;  // this machine
    Rank rank{};           // that has died, hung or met the error
    std::optional<from_worker::Fail> error;
  };

  void count_death(const Save& base);
  bool awaits_others();
  Casualty casualty_so_far(Symptom symptom, std::uint64_t place) const;
  std::optional<bool> can_be_spared(ViewChanger& view_changer);
  void give_up();

  Context& context_;
  Pod pod_;
  Fail fail_;
  std::optional<Finding> finding_;  // the first of this view
  std::map<Symptom, std::vector<Time>> deaths_;
  std::pair<std::uint64_t, std::uint32_t> deaths_since_base_;  // after its ordinal
  ConditionTimer searching_;
  ConditionTimer erring_;
  bool is_error_shared_ = false;
};

}  // namespace polder
