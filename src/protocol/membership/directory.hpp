// Keeps the roster up with the pods that this machine deals with, and with no others.
//
// The store announces only the views of the pods that the plan covers. Any other pod is looked up
// when it is first needed, and again when there is word of a newer view. That word always comes:
// whoever lacks something asks for it, every answer names its sender's view, and a machine that
// does not answer has its pod looked up.
#pragma once

#include "protocol/io.hpp"
#include "protocol/messages/letter.hpp"
#include "protocol/messages/router.hpp"
#include "protocol/timer.hpp"

namespace polder {

struct Context;

// The keys and values that start a run. The plan keeps only its first `watched_pods` pods.
std::map<std::string, std::string> entries_of(Plan plan, const Seating& seating,
                                              std::size_t watched_pods);

class Directory {
 public:
  explicit Directory(Context& context) : context_(context) {}

  // Takes the plan's views and origins into the roster. A machine's number in the list of hosts
  // tells which pod to look for it in first.
  void begin(Plan& plan, std::optional<std::size_t> host_number = {});

  Range<Pod> watched() const { return {Pod{0}, watched_pods_}; }
  bool watches(Pod pod) const { return watched().contains(pod); }
  std::size_t unwatched_count() const;
  std::string view_key(Pod pod) const;

  // Whether the pod's view is in the roster and not known to be outdated. If not, it is looked up.
  bool knows(Pod pod) { return watches(pod) || follow(pod); }
  bool knows_all();

  // Where the pod starts in this run. Of one that it does not know, only the job's superstep.
  const Save& origin(Pod pod) const;

  // To whoever fills the seat, once that is known. With the seat that it is from, it may be routed.
  void send(Seat to, LetterBody message, Lane lane, std::optional<Seat> from = {});
  void ask(Seat to, LetterBody message, std::optional<Seat> from = {}, Router::Corner corner = {});

  // Neither has an effect on a pod that this machine has never needed.
  void hear_of(Pod pod, ViewNumber number);
  void doubt(Pod pod);

  // Whether the plan is known to have left this machine out, and no pod to have taken it since.
  bool is_spare() const { return has_read_roll_ && !appointment_; }
  bool is_enlisted() const { return is_enlisted_; }  // the store has this spare's offer

  // The pod that has seated this machine, even if it has given it up since.
  std::optional<Pod> appointment() const { return appointment_; }
  void appoint(Pod pod) { appointment_ = pod; }

  // Returns the views in a listing that this asked for, oldest first.
  std::vector<ViewNews> receive(const input::StoreListed& listing);
  void think();

 private:
  struct Followed {
    std::optional<Save> origin;  // once the pod's opening has been read
    ViewNumber rumoured{};
  };

  struct Held {
    Seat to{};
    LetterBody message;
    Lane lane{};
    bool asks = false;
    std::optional<Seat> from;
    Router::Corner corner{};
  };

  bool needs_roll() const { return !has_read_roll_ && !appointment_; }
  bool follow(Pod pod);
  bool is_current(Pod pod) const;
  void dispatch(Held letter);
  std::optional<std::string> next_prefix();
  void take(const StoreEntry& entry, std::vector<ViewNews>& views);

  Context& context_;
  std::size_t watched_pods_ = 0;
  std::vector<Save> watched_origins_;
  Save common_origin_;
  std::map<Pod, Followed> followed_;
  std::set<Pod> behind_;   // followed, and not known to be current
  std::set<Pod> doubted_;  // followed, and to be looked up once
  std::vector<Held> held_;
  bool has_read_roll_ = false;
  bool is_enlisted_ = false;
  std::optional<Pod> likeliest_pod_;  // until it has been asked for
  std::optional<Pod> appointment_;

  std::optional<std::string> asked_;  // one at a time
  ConditionTimer waiting_;
  Throttle asking_;
  Throttle doubting_;
  Throttle checking_seen_;
};

}  // namespace polder
