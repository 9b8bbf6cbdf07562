// Answers other workers' reads from the library. An answer is copied while the machine is silent,
// so each turn makes only so many, and the rest wait.
#pragma once

#include <deque>

#include "model/read_size.hpp"
#include "protocol/library.hpp"

namespace polder {

class ReadServer {
 public:
  ReadServer(Context& context, const Library& library) : context_(context), library_(library) {}

  void receive(const Contact& asker, Query query);
  void work();  // call it in every turn

 private:
  struct Waiting {
    Contact asker;
    Query query;
  };

  void answer_some();

  Context& context_;
  const Library& library_;
  std::deque<Waiting> waiting_;
  ReadSize answered_;  // in this turn
  Time turn_;
};

}  // namespace polder
