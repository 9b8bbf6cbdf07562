#include "restores.hpp"

#include <regex>

#include "check/violation.hpp"
#include "describe.hpp"

namespace polder::sim {
namespace {

constexpr std::size_t kMostBackups = 6;

}  // namespace

std::vector<std::string> offered_runs(const Ending& refusal) {
  if (!refusal.reason.ends_with("--resume-from RUN")) return {};
  static const std::regex kRun("Run ([0-9a-f-]+)");
  const std::string& text = refusal.reason;
  return {std::sregex_token_iterator(text.begin(), text.end(), kRun, 1), {}};
}

void Restores::on_effect(Agent&, Effect& effect) {
  const auto* note = std::get_if<effect::Note>(&effect);
  const bool is_job_save = note != nullptr && note->kind == "job_save";
  if (is_job_save || std::holds_alternative<effect::Print>(effect)) awaits_work_ = false;
  if (std::holds_alternative<effect::WriteRecord>(effect) && !awaits_work_ &&
      records_until_the_cut_ && (*records_until_the_cut_)-- == 0) {
    records_until_the_cut_.reset();
    for (Agent* agent : world_.living()) agent->die();
    return;
  }
  if (is_playing_ || !is_job_save || backups_.size() == kMostBackups) return;
  const Plan& plan = *ledger_.plan();
  if (plan.link.parent == 0 && !backups_.empty() && backups_.back().run != plan.run)
    backups_.clear();
  Backup& backup =
      backups_.emplace_back(Backup{.archive = world_.archive,
                                   .machines = world_.settings.machines,
                                   .run = plan.run,
                                   .job_save = Superstep(note->numbers.at("superstep"))});
  for (const Host& host : world_.hosts) backup.disks.push_back(host.disk);
}

void Restores::restore(const Backup& backup) {
  for (Host& host : world_.hosts)
    host.disk = host.number < backup.disks.size() ? backup.disks[host.number] : Disk();
  world_.archive = backup.archive;
  world_.settings.machines = backup.machines;
  world_.settings.start_over = world_.settings.accept_older_save = false;
  world_.settings.former_job.reset();
  world_.settings.resume_from.clear();
  world_.settings.without_majority = true;  // crashes may have taken disks just before the backup
}

// On hosts of their own, so that both histories are whole.
void Restores::bring_back(const Backup& strays) {
  for (std::size_t number = 0; number < strays.disks.size(); ++number)
    world_.add_host(world_.hosts[number].domain).disk = strays.disks[number];
}

std::optional<Ending> Restores::refusal() const {
  for (const auto& [agent, ending] : ledger_.farewells()) {
    if (ending.outcome == Outcome::kRefused && !ledger_.plan()) return ending;
  }
  return std::nullopt;
}

void Restores::choose_a_history(const RunOnce& run_once) {
  const std::vector<std::string> runs = offered_runs(*refusal());
  world_.settings.resume_from = random_.pick(runs);
  run_once();
  require(
      !ledger_.plan() || name_of_run(ledger_.plan()->link.parent) == world_.settings.resume_from,
      "the job went on from another run than the user chose");
}

std::string Restores::play(const RunOnce& run_once) {
  is_playing_ = true;
  if (backups_.size() < 2) return "";
  const std::size_t restored = random_.below(backups_.size() - 1);
  restore(backups_[restored]);
  // From before its first record until after its first job save, and perhaps twice.
  for (auto runs = random_.between(1, 2); runs > 0; --runs) {
    awaits_work_ = random_.percent(45);
    records_until_the_cut_ = random_.below(2 * world_.hosts.size());
    run_once();
    records_until_the_cut_.reset();
    if (ledger_.has_finished() || refusal()) return "";
  }
  bring_back(backups_[random_.between(restored + 1, backups_.size() - 1)]);
  run_once();
  const bool has_forked = refusal() && !offered_runs(*refusal()).empty();
  if (has_forked) choose_a_history(run_once);
  // A backup lacks what crashes had taken by then, and another job's disks may be in it.
  if (refusal()) {
    require(offered_runs(*refusal()).empty(), "the job {} after the user's choice",
            describe(*refusal()));
    return "a restored backup was refused";
  }
  require(ledger_.has_finished(), "a restored job with no fault did not finish");
  return has_forked ? "chose between two histories" : "disks came back to a restored job's chain";
}

}  // namespace polder::sim
