#include "shortages.hpp"

#include "check/violation.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {

std::vector<Host*> Shortages::thin_out(std::vector<Host*>& hosts) {
  const Settings& settings = world_.settings;
  must_not_resume_ = std::exchange(was_only_short_of_blanks_, false);
  is_short_ = false;
  if (!std::exchange(has_run_, false) || !settings.protect || settings.lone || random_.percent(50))
    return {};
  const std::uint64_t percent_of_the_used = random_.one_of({0, 0, 15, 30});
  std::vector<Host*> present;
  std::vector<Host*> absent;
  std::set<std::string> domains;
  for (Host* host : hosts) {
    const bool stays_away = !host->disk.record || random_.percent(percent_of_the_used);
    (stays_away ? absent : present).push_back(host);
    if (!stays_away) domains.insert(host->domain);
  }
  if (present.size() >= settings.machines || domains.size() < kDomains) return {};
  const auto is_blank = [](const Host* host) {
    return !host->disk.record && host->disk.files.empty();
  };
  was_only_short_of_blanks_ =
      hosts.size() == world_.hosts.size() && std::ranges::all_of(absent, is_blank) &&
      domains.size() == present.size() && present.size() >= 2 * settings.shape.pod_count();
  is_short_ = true;
  hosts = std::move(present);
  return absent;
}

void Shortages::on_commit(const StoreEntry& entry) {
  if (entry.key != keys::kPlan) return;
  require(!must_not_resume_ || ledger_.plan()->job != job_,
          "the job would not resume until blank hosts came");
  job_ = ledger_.plan()->job;
  has_run_ = true;
  was_only_short_of_blanks_ = false;
}

}  // namespace polder::sim
