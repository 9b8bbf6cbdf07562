// The agent's end of os/ipc/write_notice.hpp: hears which files its workers write, and follows how
// far each has come. Any thread may call it, and only `listen` waits for a disk.
#pragma once

#include <mutex>

#include "files/results/request_file.hpp"
#include "os/ipc/write_notice.hpp"
#include "os/process/spawn.hpp"
#include "protocol/lifecycle/link.hpp"
#include "protocol/status.hpp"

namespace polder::results {

class WriteListener {
 public:
  WriteListener(Shape shape, const Member& self, const Instructions& instructions);

  // For a worker that is about to start. Returns the variables that it needs.
  std::map<std::string, std::string> admit(Rank rank, Seat seat, const Status& status);

  void follow(const ChainLink& link);  // of the present run

  // All workers have been stopped. `ends_run` if no machine takes their ranks in this run.
  void close(bool ends_run);

  // Reads the pipe, after waiting so long for it, and answers the workers that wait for seals.
  void listen(Duration patience);

  // What has been heard since the last call, and the stay up to that moment.
  Batch take();
  bool has_notices() const;
  bool has_removals() const;

  // Of a worker that waits until the launcher has its files.
  struct Request {
    std::size_t start = 0;
    std::uint32_t number = 0;
  };
  std::vector<Request> take_requests();
  void answer(const Request& request);

 private:
  struct Start {
    Rank rank{};
    ViewNumber view{};
    std::size_t span = 0;
    Seat seat{};
    bool is_alone = false;
  };
  struct Worker {
    Descriptor page;
    std::size_t start = 0;
    Batch unsealed;
    std::optional<FileTime> first_tool;  // since its last boundary
    std::optional<std::uint32_t> awaited_seal;
    std::uint32_t last_request = 0;  // for a seal or a delivery
  };

  void follow_workers();
  void extend_visit();
  void read_pipe();
  void end_tools(Worker& worker);
  FileTime next_time();
  void hear(const write_notice::Header& header, const std::string& path);
  void note_deed(Fates::Deeds& deeds, const std::string& path, const write_notice::Page& page);
  Worker* worker_of(std::size_t start);
  bool seal_for_a_worker();
  void seal_in_spare_time(Batch& batch);
  Place place_of(const write_notice::Page& page) const;

  const Shape shape_;
  const Instructions& instructions_;
  const std::filesystem::path folder_;     // what is written outside it is passed over
  const std::filesystem::path collected_;  // if it has a manifest
  const Pipe pipe_ = make_pipe();
  Time seals_paid_ = Time::min();  // the run time up to then has been spent. For `listen` alone

  mutable std::mutex mutex_;  // for the rest
  Stay stay_;
  Arrivals arrivals_;
  Visits visits_;
  std::vector<Start> starts_;
  std::map<Rank, Worker> workers_;  // of the machine's present seats
  std::string unread_;
  Batch heard_;
  std::vector<Request> requests_;
  FileTime last_deed_;
};

}  // namespace polder::results
