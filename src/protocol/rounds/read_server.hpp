// Answers other workers' reads from the publication store, or from windows. An answer is copied
// while the machine is silent, so each turn makes only so many, and the rest wait. So does a read
// within the pod, until its owners have revealed or shown what it asks for. A read of what a round
// has withheld waits until each owner has sent the very cells.
#pragma once

#include <deque>

#include "model/read_size.hpp"
#include "model/window.hpp"
#include "protocol/rounds/publication_store.hpp"

namespace polder {

class ReadServer {
 public:
  ReadServer(Context& context, PublicationStore& publication_store,
             std::function<bool(Rank)> is_running, std::function<Round(Rank)> passed_in_pod)
      : context_(context),
        publication_store_(publication_store),
        is_running_(std::move(is_running)),
        passed_in_pod_(std::move(passed_in_pod)) {}

  void receive(const Contact& asker, Query query);
  void receive(Rank owner, from_worker::Reveal reveal);
  void work();  // call it in every turn
  // Whether readers keep asking that worker in vain for a round before this one.
  bool awaits(Rank owner, Round round) const;
  // The same for cells that it has withheld, in a round up to the last that it was given.
  bool awaits_cells(Rank owner, Level level, Round delivered) const;

 private:
  struct Waiting {
    Contact asker;
    Query query;
    Time came;
    std::uint64_t first_ticket = 0;     // each lookup has one
    std::map<std::size_t, Blob> cells;  // of fields, by lookup
  };

  struct Unanswered {
    Lookup lookup;  // without its spans
    Time first;
    Time last;
  };

  void note_unanswered(const Lookup& lookup);
  std::optional<Window> window_of(const Lookup& lookup) const;
  bool awaits_owner(const Lookup& lookup) const;
  bool awaits_owners(const Waiting& one) const;
  bool demand(const Query& query, std::uint64_t first_ticket);
  bool look_up(const Lookup& lookup, Answers& answers) const;  // false if it is not here
  Answer answer(const Waiting& one) const;
  Answer no_answer(const Query& query) const;
  void answer_some();

  Context& context_;
  PublicationStore& publication_store_;
  std::function<bool(Rank)> is_running_;
  std::function<Round(Rank)> passed_in_pod_;  // by the seat of a worker that runs
  std::deque<Waiting> waiting_;
  std::vector<Waiting> demanding_;
  std::map<Rank, std::pair<Round, Time>> last_demands_;
  std::map<Rank, std::vector<Unanswered>> unanswered_;  // for cells, since the owner last sent any
  ReadSize answered_;                                   // in this turn
  Time turn_;
  std::uint64_t next_ticket_ = 1;
};

}  // namespace polder
