// The latest summary of every pod, and what follows from them. Leaders keep it fresh by passing
// bulletins up and down a tree of pods.
#pragma once

#include "protocol/context.hpp"

namespace polder {

std::vector<Pod> tree_neighbours(Pod pod, const Seating& seating);

// The pods that all members of a pod know: itself, and its neighbours in the ring and in the tree.
std::set<Pod> surroundings(Pod pod, const Context& context);

class Board {
 public:
  Board(Context& context, Pod pod);

  const std::vector<Summary>& summaries() const { return summaries_; }
  const Summary& own() const { return summaries_.at(index(pod_)); }
  std::span<const Summary> group(Level level) const;
  const std::vector<Pod>& neighbours() const { return neighbours_; }

  void learn(std::vector<Summary> summaries);
  void publish(Summary own);

  // For leaders only.
  void circulate();

  bool is_any_log_full() const;

  // No pod of the group will need this round again.
  Round floor(Level level) const;

  // A full log drains only if the pods that pin it can save, and they may have to pass more rounds
  // to do so. This is as far as they need the group to go.
  Round permit(Level level) const;

  // The time between saves that loses the least, by Young's formula.
  Duration save_interval() const;
  Duration save_cost() const;

 private:
  void send(Pod to);
  void check_neighbour(Pod pod);

  Context& context_;
  Pod pod_;
  std::vector<Pod> neighbours_;
  std::map<Pod, Stopwatch> silences_;  // of the neighbours' leaders
  std::vector<Summary> summaries_;
  Time run_began_;
  Directions circulated_;
  bool news_from_below_ = false;
  bool news_ = false;
  Throttle heartbeat_;
  Throttle hurrying_;
};

}  // namespace polder
