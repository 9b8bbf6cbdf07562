// The stacks that this machine's workers tell. They go to the job's messages, or to the
// `polder stack` that has asked. See journal/debugging-a-worker.md.
#pragma once

#include <list>

#include "agent/output/report.hpp"
#include "os/process/process.hpp"

namespace polder {

class Stacks {
 public:
  Stacks(asio::io_context& loop, std::function<void(Rank, std::string_view line)> print)
      : loop_(loop), print_(std::move(print)) {}

  // Without a request, the stack is printed.
  void ask(Rank rank, pid_t process, std::optional<StackRequest> request = {});

  // Of a worker's standard error. Returns what of it is no part of a stack, if anything.
  std::optional<std::string_view> sift(Rank rank, std::string_view line);

  // For a worker that has ended. False unless it left a stack, and that or the same from another is
  // yet to be printed. Then `then` follows, unless the rank is forgotten first.
  bool print_last(Rank rank, std::function<void()> then);
  void forget(Rank rank);

  void tick(Time now);
  const std::map<StackRequest, std::string>& answers() const { return answers_; }

 private:
  struct Stack {
    Rank rank{};
    std::vector<StackRequest> requests;
    std::vector<std::string> frames;
    std::vector<std::string> lines;  // for people
    Time due;                        // when no more frames are expected
    std::unique_ptr<Process> namer;
  };
  using Place = std::list<Stack>::iterator;

  Place find_open(Rank rank);
  Stack& open(Rank rank);
  bool is_naming() const;
  void name_frames(Place stack);
  void deliver(Place stack);

  asio::io_context& loop_;
  std::function<void(Rank, std::string_view)> print_;
  std::list<Stack> stacks_;
  std::map<Rank, std::function<void()>> waiting_;
  std::set<std::size_t> printed_;  // hashes, since many workers crash at one place
  std::map<StackRequest, std::string> answers_;
  Time answers_expire_;
};

}  // namespace polder
