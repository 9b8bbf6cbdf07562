// A relay's part in `--collect`.
#pragma once

#include <functional>

#include "cli/remote/file_courier.hpp"
#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/wire.hpp"

namespace polder::remote {

class RelayResults {
 public:
  RelayResults(Wire& wire, const Order& order) : wire_(wire), order_(order) {}

  // Before a new agent starts, in this order.
  std::string open_ledger();
  void prepare(const std::filesystem::path& disk) const;
  ResultsGreeting greeting(const std::string& ledger) const;

  // Instead of those, after a broken connection.
  void find_again();

  void start(const std::filesystem::path& disk);
  bool is_active() const { return files_.has_value(); }
  void note_start(const std::filesystem::path& disk, JobId job) const;
  void note_agent(JobId job, MachineId machine);
  void take(const ResultsOrder& order);
  Duration pass_on();
  void give_up() { files_.reset(); }

  // Returns why some file has no receipt.
  std::string take_leave(const std::filesystem::path& disk, bool has_started,
                         const std::function<void(Duration)>& heed_requests);

 private:
  std::optional<JobId> job_found_finished(const std::filesystem::path& disk) const;

  Wire& wire_;
  const Order& order_;
  std::optional<FileCourier> files_;
  std::optional<HostRoster> roster_;
};

}  // namespace polder::remote
