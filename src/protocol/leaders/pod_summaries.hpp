// The latest summaries of pods, and what follows from them. Leaders keep it fresh by passing
// bulletins up and down a tree of pods. Only the root goes by every pod's summary. The others go by
// those that concern their branch, and by the root's outlook in place of the rest.
#pragma once

#include "protocol/context.hpp"
#include "protocol/saves/crash_rate.hpp"

namespace polder {

// Young's interval, which loses the least time. The optimum is flat, so it is cut by up to a
// quarter for a shorter replay, which loses 4% more.
Duration interval_between_saves(Duration cost, Duration crash_gap);

// Between those that carry no news.
std::size_t beats_between_bulletins(const PodView& sender, bool is_down);

class PodSummaries {
 public:
  PodSummaries(Context& context, Pod pod);

  const std::vector<Summary>& summaries() const { return summaries_; }
  const Summary* find(Pod pod) const;
  const Summary& own() const { return *find(pod_); }
  // Its pod has changed its view since, and may have lost copies with the machines that left.
  bool is_outdated(const Summary& summary) const;
  // Of a pod whose leader is lost, nothing more comes until it has another.
  bool is_fresh(const Summary& summary) const;
  const std::vector<Pod>& neighbours() const { return neighbours_; }

  void learn(std::vector<Summary> summaries);
  void learn(Bulletin bulletin);

  // The rest is for leaders only, from this call on.
  void take_the_lead();
  void publish(Summary own);
  void circulate();
  std::vector<Summary> for_members() const;
  std::vector<Summary> for_the_ring() const;  // without the neighbours in the tree

  // At the job level, only those that it has.
  std::span<const Summary> group(Level level) const;

  bool is_any_log_full() const;

  // No pod of the group will need this round again.
  Round floor(Level level) const;

  // Some pod of the group has let go of this round.
  Round dropped(Level level) const;

  // A full log drains only if the pods that pin it can save, and they may have to pass more rounds
  // to do so. This is as far as they need the group to go.
  Round permit(Level level) const;

  Duration save_interval() const;
  Duration save_cost() const;

 private:
  std::set<Pod> with_watched(std::set<Pod> pods) const;
  void keep(const std::set<Pod>& pods);
  void replace(Summary summary);
  bool sees_all(Level level = kJobLevel) const;
  Outlook outlook() const;
  std::vector<Summary> with_watched_summaries(std::set<Pod> pods) const;
  bool concerns(Pod pod, Pod neighbour) const;
  void send(Pod to);
  void check_neighbour(Pod pod);

  Context& context_;
  Pod pod_;
  std::vector<Pod> neighbours_;
  std::map<Pod, ConditionTimer> silences_;  // of the neighbours' leaders
  std::vector<Summary> summaries_;          // in the order of their pods
  std::map<Pod, std::set<Pod>> concerns_;   // of each child's branch
  std::map<Pod, Time> renewed_;             // of the summaries
  Outlook outlook_;
  CrashRate crash_rate_;
  JobDecisions circulated_;
  Outlook circulated_outlook_;
  std::set<Pod> news_;  // of these pods, since the last bulletins
  bool has_news_for_all_ = false;
  std::size_t beats_ = 0;
  Throttle heartbeat_;
  Throttle hurrying_;
};

}  // namespace polder
