// A stand-in's part in `--collect`.
#pragma once

#include "cli/remote/file_writer.hpp"
#include "cli/remote/roster_book.hpp"
#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/wire.hpp"

namespace polder::remote {

class StandInResults {
 public:
  // The order is the one for later calls. `ledger` is the last stand-in's, if this succeeds one.
  StandInResults(const std::filesystem::path& directory, Order& order, std::string host,
                 std::string ledger);

  const std::string& ledger() const { return ledger_; }

  void begin_call();
  void take(const ResultsGreeting& greeting);
  void take(const ResultsNews& news);
  void note_report(const AgentReport& report);
  void send_receipts(Wire& wire);
  bool owes_receipts() const { return files_ && files_->owes_receipts(); }

 private:
  void receive(const FilePart& part) { files_.value().add(part); }
  void receive(const Inventory& inventory) { files_.value().add(inventory); }
  void receive(const Confirmed& confirmed) { rosters_.value().note_confirmed(confirmed); }
  void receive(const Collected& collected);

  std::filesystem::path job_;
  Order& order_;
  std::string host_;
  std::string ledger_;
  std::optional<FileWriter> files_;
  std::optional<RosterBook> rosters_;
  bool has_joined_ = false;   // the roster
  MachineId machine_{};       // in the last report
  ResultsRequest delivered_;  // the last
  bool has_warned_ = false;   // of a file that could not be written
};

}  // namespace polder::remote
