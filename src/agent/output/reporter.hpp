// All that an agent writes for people. It is written on threads of its own, so that a slow disk or
// terminal never delays a step.
#pragma once

#include <atomic>
#include <functional>

#include "agent/disk/folder.hpp"
#include "agent/output/echo_filter.hpp"
#include "agent/output/receipt.hpp"
#include "agent/output/report.hpp"
#include "os/files/line_sink.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/agent_options.hpp"

namespace polder {

class Reporter {
 public:
  explicit Reporter(const AgentOptions& options);

  // To standard error.
  void say(const std::string& message);
  void relay(Pod pod, Rank rank, std::string_view line);

  // None is dropped, so whoever has many to relay must wait while it is backed up.
  bool has_lines_to_write() const { return unwritten_bytes_ > 0; }
  bool is_backed_up() const;

  void record(effect::Note note, std::string machine);
  void publish(AgentReport report);

  // As of the last report that was written.
  bool memory_is_short() const { return memory_is_short_; }

 private:
  void show(std::string line);
  void write(std::string line);
  void bound_relayed_messages() const;

  std::filesystem::path directory_;
  std::filesystem::path history_;
  EchoFilter echoes_;
  std::atomic<std::uint64_t> newest_report_ = 0;
  std::atomic<bool> memory_is_short_ = false;
  std::atomic<std::size_t> unwritten_bytes_ = 0;
  LineSink messages_;
  std::optional<ReceiptFile> receipts_;  // only behind a relay
  TaskThread terminal_;
  TaskThread disk_;
};

}  // namespace polder
