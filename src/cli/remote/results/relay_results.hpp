// A relay's part in `--collect`.
#pragma once

#include <functional>

#include "cli/remote/results/file_courier.hpp"
#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/wire.hpp"

namespace polder::remote {

// None until the agent has started a run, or has found its job finished.
std::optional<JobRun> job_in(const AgentReport& report);

class RelayResults {
 public:
  RelayResults(Wire& wire, const Order& order) : wire_(wire), order_(order) {}

  // Before a new agent starts, in this order.
  void open_folder();
  void instruct(const std::filesystem::path& disk) const;
  ResultsGreeting greeting() const { return {is_apart_}; }

  void start(const std::filesystem::path& disk, bool has_agent) {
    disk_ = disk;
    has_missed_end_ = !has_agent;
  }
  void take(JobRun job);
  void take(const ResultsOrder& order);
  void note_request() {  // the agent may have made one
    if (files_) files_->note_request();
  }
  Duration pass_on();
  void give_up() { files_.reset(); }

  // Returns why some file has no receipt.
  std::string take_leave(const std::function<void(Duration)>& heed_requests);

 private:
  void show_life() const;
  void await(const std::function<void()>& task) const;  // with signs of life
  void enter_what_is_left(JobRun job) const;

  Wire& wire_;
  const Order& order_;
  std::filesystem::path disk_;
  bool is_apart_ = !order_.collect.empty();  // a stand-in that knows better calls with no folder
  bool has_job_ = false;
  bool has_missed_end_ = false;  // the agent's
  std::string failure_;          // for which nothing is sent
  std::optional<FileCourier> files_;
};

}  // namespace polder::remote
