#include "cli/remote/results/stand_in_results.hpp"

#include "cli/remote/debts.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

constexpr const char* kLitterFile = "litter";

}  // namespace

StandInResults::StandInResults(const std::filesystem::path& directory, Order& order,
                               std::string host, std::string ledger)
    : job_(directory.parent_path()),
      order_(order),
      host_(std::move(host)),
      ledger_(std::move(ledger)) {
  if (order.collect.empty()) return;
  files_.emplace(order, directory / kLitterFile);
  rosters_.emplace(job_, order.collect, order.run);
}

void StandInResults::begin_call() {
  if (files_) files_->forget_receipts();  // they were for the last relay
  if (rosters_) rosters_->forget_news();
}

void StandInResults::take(const ResultsGreeting& greeting) {
  ledger_ = greeting.ledger;
  if (rosters_) rosters_->hear(greeting, host_);
  if (ledger_.empty()) {
    order_.collect.clear();
  } else {
    files_.value().renew_marker();
  }
}

void StandInResults::take(const ResultsNews& news) {
  std::visit([this](const auto& message) { receive(message); }, news);
}

void StandInResults::send_receipts(Wire& wire) {
  if (!files_) return;
  if (const std::optional<HostRoster> roster = rosters_.value().news()) wire.send(Request(*roster));
  while (const std::optional<PartReceipt> receipt = files_->next_receipt()) {
    if (!receipt->failure.empty() && !std::exchange(has_warned_, true))
      terminal().say(receipt->failure);
    wire.send(Request(*receipt));
  }
}

void StandInResults::receive(const Collected& collected) {
  std::set<MachineId> at_work;
  if (collected.at_work) at_work = {*collected.at_work, machine_};
  const Debts debts(job_);
  debts.settle(collected.ledger, order_, at_work);
  debts.note_delivery(collected.ledger, collected.request);
  if (collected.ledger == ledger_) delivered_ = collected.request;
  rosters_.value().note_check(collected);
  files_.value().add_empty_receipt();
}

void StandInResults::note_report(const AgentReport& report) {
  const Status& status = report.status;
  machine_ = report.member.id;
  if (rosters_ && status.job && !std::exchange(has_joined_, true))
    rosters_->join(*status.job, ledger_, host_);
  if (ledger_.empty() || !status.pod) return;
  Debts(job_).add({.ledger = ledger_,
                   .machine = machine_,
                   .host = host_,
                   .run = order_.run,
                   .name = order_.name,
                   .job = status.job.value(),
                   .pod = *status.pod,
                   .view = status.pods.at(index(*status.pod)).view.number,
                   .delivered = delivered_.machine == machine_ ? delivered_.ordinal : 0});
}

}  // namespace polder::remote
