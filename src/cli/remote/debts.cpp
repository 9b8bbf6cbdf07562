#include "cli/remote/debts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "model/codec.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

std::optional<Debt> read_debt(const fs::path& path) {
  try {
    return decode<Debt>(read_file(path));
  } catch (const std::runtime_error&) {
    return std::nullopt;  // it has just been removed, or was never whole
  }
}

bool is_redone(const Debt& debt, const JobStatus& status, const std::string& run) {
  if (index(debt.pod) >= status.pods.size()) return false;
  const PodStatus& pod = status.pods[index(debt.pod)];
  return pod.start && pod.start->ordinal() <= debt.delivered &&
         (debt.run != run || pod.view.number > debt.view) &&
         std::ranges::count(pod.view.seats, debt.machine, &Member::id) == 0;
}

}  // namespace

fs::path Debts::file_of(const std::string& ledger, MachineId machine) const {
  return folder_ / ledger / fmt::format("{:016x}", index(machine));
}

std::vector<Debt> Debts::read(const fs::path& ledger) const {
  std::vector<Debt> debts;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder_ / ledger.filename(), missing)) {
    if (std::optional<Debt> debt = read_debt(path)) debts.push_back(std::move(*debt));
  }
  return debts;
}

std::set<std::string> Debts::hosts() const {
  std::set<std::string> names;
  for (const fs::path& ledger : list_directory(folder_)) {
    for (const Debt& debt : read(ledger)) names.insert(debt.host);
  }
  return names;
}

void Debts::add(const Debt& debt) const {
  try {
    const fs::path file = file_of(debt.ledger, debt.machine);
    if (fs::exists(file)) return;
    create_directories_durably(file.parent_path());
    write_durably(file, encode(debt).header);
  } catch (const std::system_error&) {
    return;
  }
}

// In place and with no sync: an older figure only makes the debt harder to forgive.
void Debts::note_delivery(const std::string& ledger, const ResultsRequest& request) const {
  const fs::path file = file_of(ledger, request.machine);
  std::optional<Debt> debt = read_debt(file);
  if (!debt || std::exchange(debt->delivered, request.ordinal) == request.ordinal) return;
  std::ofstream(file, std::ios::binary | std::ios::in) << encode(*debt).header;
}

void Debts::remove(const Debt& debt) const {
  const fs::path file = file_of(debt.ledger, debt.machine);
  std::error_code ignored;
  fs::remove(file, ignored);
  fs::remove(file.string() + std::string(kTemporarySuffix), ignored);
}

void Debts::settle(const std::string& ledger, const Order& order,
                   const std::set<MachineId>& at_work) const {
  for (const Debt& debt : read(ledger)) {
    if (debt.run != order.run || (debt.name == order.name && !at_work.contains(debt.machine)))
      remove(debt);
  }
}

void Debts::forgive(const JobStatus& status, JobId job, const std::string& run,
                    const Beginnings& beginnings) const {
  std::error_code missing;
  for (const fs::path& ledger : fs::directory_iterator(folder_, missing)) {
    for (Debt& debt : read(ledger)) {
      if (const auto began = beginnings.find(debt.machine); began != beginnings.end())
        debt.delivered = std::max(debt.delivered, began->second);
      if (debt.job != job || is_redone(debt, status, run)) remove(debt);
    }
  }
}

}  // namespace polder::remote
