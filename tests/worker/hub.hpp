// Plays the agent for a whole job of threads, and remembers everything, so that any worker can be
// replayed from any of its saves.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "model/worker_messages.hpp"
#include "polder/polder.hpp"

namespace polder::testing {

using Program = std::function<void(Job&)>;

class Hub {
 public:
  // Workers save at every superstep of every level, unless a test clears `save_every`.
  explicit Hub(std::string_view shape);

  // Returns the first failure's message, or nothing.
  std::string run(const Program& program);

  // Before run(). It starts from the other's job save of that number, with what that publishes.
  void resume_from(const Hub& other, std::size_t number);

  // Runs one worker again against the log. It must send the same bytes as it did before.
  std::string replay(Rank rank, const from_worker::Saved& save, const Program& program);

  struct Worker {
    std::deque<ToWorker> inbox;
    std::map<std::pair<Level, Round>, from_worker::Send> sent;
    std::map<std::pair<Level, Round>, to_worker::Deliver> delivered;
    std::map<Round, Versions> revealed;
    std::optional<from_worker::Read> reading;
    std::uint64_t first_ticket = 0;
    std::map<std::size_t, Blob> cells;  // by the lookup of that read
    std::vector<from_worker::Saved> saves;
    std::vector<from_worker::Observed> observed;
    std::vector<std::string> hints;
    std::vector<from_worker::Footprint> footprints;
    std::size_t reads = 0;
  };

  Shape shape;
  std::map<Level, std::uint64_t> save_every;
  std::vector<Rank> seat_starts;  // each rank has a seat of its own, unless a test says otherwise
  std::optional<std::vector<Rank>> first_seat_starts;  // if the job has resumed on other seats
  std::vector<to_worker::SaveAt> orders;
  std::vector<Snapshot> origins;  // by rank, for a job that resumes
  to_worker::Circumstances circumstances;
  bool wants_addenda = true;
  std::uint64_t edition = 0;  // another than the origins' lets loops stand on other lines
  std::vector<Worker> workers;
  std::vector<std::string> lines;

 private:
  class Line;
  class ReplayLine;

  void take(Rank rank, FromWorker message);
  void try_delivery(Rank rank, Level level, Round round);
  const Version* find(const Lookup& lookup) const;
  Version saved(const Lookup& lookup) const;
  void answer_readers();
  to_worker::Found answer(const from_worker::Read& read);
  void fail(const std::string& message);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string failure_;
  std::uint64_t next_ticket_ = 1;
};

// Expects the program to succeed, and to do the same again from every save. Returns the hub.
std::unique_ptr<Hub> run_and_replay(std::string_view shape, const Program& program);

}  // namespace polder::testing
