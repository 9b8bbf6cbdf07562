#include "schedule.hpp"

#include <ranges>

#include "check/copies.hpp"
#include "check/histories.hpp"
#include "check/logs.hpp"
#include "check/output.hpp"
#include "check/progress.hpp"
#include "check/restarts.hpp"
#include "check/resumes.hpp"
#include "check/stalls.hpp"
#include "check/two_sides.hpp"
#include "check/voters.hpp"
#include "describe.hpp"
#include "leftovers.hpp"
#include "nemesis.hpp"
#include "program/generator.hpp"
#include "program/player.hpp"
#include "program/swapper.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/messages/letter.hpp"
#include "restores.hpp"
#include "shortages.hpp"

namespace polder::sim {
namespace {

constexpr std::uint64_t kRestoredPercent = 20;
constexpr const char* kWithoutMajority = "resumed without a majority";

bool plays_swaps(std::uint64_t seed) {
  return seed >= kFirstSeedOfSwaps && (seed < kFirstSeedOfLargePods || seed % 2 == 1);
}

Features features_of(std::uint64_t seed) {
  Random random(mix(seed, 3));
  const bool reads_on_demand = seed >= kFirstSeedOnDemand && seed < kFirstSeedOfSwaps;
  return {.observes = random.percent(35) || reads_on_demand,
          .relayouts = random.percent(25),
          .fetches = seed >= kFirstSeedWithFetches,
          .reads_on_demand = reads_on_demand};
}

// Seats then outlast a crash whenever they can, whatever else the program does.
bool claims_a_stencil(std::uint64_t seed) {
  return plays_swaps(seed) || Random(mix(seed, 21)).percent(40);
}

Script script_of(std::uint64_t seed, const Scenario& scenario) {
  const Shape& shape = scenario.settings.shape;
  return plays_swaps(seed) ? script_of_swaps(shape, scenario.job_supersteps, features_of(seed))
                           : random_script(seed, shape, scenario.job_supersteps, features_of(seed));
}

class Schedule : Observer {
 public:
  Schedule(std::uint64_t seed, Verbosity verbosity, Plant plant,
           const std::vector<FaultKind>& favoured)
      : scenario_(random_scenario(seed, favoured)),
        script_(script_of(seed, scenario_)),
        world_(mix(seed, 2), scenario_.settings, scenario_.weather,
               [this, seed](Port& port) {
                 const auto look = [this] { return mix(0, ++looks_); };
                 if (claims_a_stencil(seed)) port.send(from_worker::HasStencil{});
                 plays_swaps(seed) ? play_swaps(port, script_, look) : play(port, script_, look);
               }),
        trace_(world_, verbosity),
        saboteur_(world_, plant),
        random_(mix(seed, 4)),
        shortages_(world_, ledger_, mix(seed, 8)) {
    world_.observers = {&archive_keeper_, &saboteur_, &trace_,  &ledger_,   &resumes_,
                        &histories_,      &copies_,   &output_, &restarts_, &stalls_,
                        &logs_,           &progress_, &voters_, &faults_,   &nemesis_,
                        &shortages_,      this};
    if (Random(mix(seed, 6)).percent(kRestoredPercent))
      world_.observers.push_back(&restores_.emplace(world_, ledger_, mix(seed, 7)));
    world_.gives_host_list = seed % 4 != 0;
    for (const std::string& domain : scenario_.domains) world_.add_host(domain);
    if (!scenario_.within_promise && random_.percent(20)) world_.archive.emplace();
    if (random_.percent(20)) hand_out_foreign_disks(world_, random_, kFinishedStranger);
    faults_.on_fault = [this](FaultKind kind, const Agent& victim) {
      trace_.say(victim.member().name, fmt::format("FAULT: {}", name_of(kind)));
      ++coverage_[fmt::format("fault: {}", name_of(kind))];
      progress_.allow_more_time();
      if (kind == FaultKind::kStorageStall) progress_.note_stall_of_storage();
      if (!hits_machines_singly(kind)) stalls_.excuse();
      was_faulted_ = true;
      has_sickened_a_disk_ |= kind == FaultKind::kSickMachine && victim.host().disk.full;
      shortages_.note_fault();
      faults_in_run_.insert(kind);
      copies_.expect_nothing();
      was_cut_at_end_ = was_cut_at_end_ || (ledger_.has_finished() && world_.network.is_cut());
    };
    trace_.say("", describe(scenario_));
  }

  Coverage run_to_end() && {
    bool all_hosts = true;
    while (true) {
      run_once(all_hosts);
      if (has_finished()) break;
      // An archive has all votes, and keeps runs apart by its lease.
      if (!coverage_.contains(kWithoutMajority) && !world_.archive)
        require_one_side_at_most(world_, Random(world_.agents.size()));
      const bool was_refused = prepare_resume(all_hosts && !shortages_.is_short());
      all_hosts = was_refused || world_.random.percent(70);
      const bool was_whole = all_hosts && !was_refused && halted_whole();
      if (!was_refused && world_.random.percent(was_whole ? 20 : 50)) {
        change_machines();
      } else if (was_whole) {
        copies_.expect_to_resume_from_memory();
        ++coverage_["halted with every copy"];
      }
      if (!was_refused && !was_whole) change_disks();
    }
    output_.require_complete();
    if (looks_ > script_.tokens.size()) ++coverage_["observed a value afresh"];
    if (logs_.needed_third_superstep()) ++coverage_["a log needed its third superstep"];
    if (logs_.needed_lead()) ++coverage_["a log needed another pod's lead"];
    ++coverage_[scenario_.within_promise ? "within the promise" : "beyond the promise"];
    if (restores_) restore_a_backup();
    return std::move(coverage_);
  }

 private:
  // The other checks follow one history, and no further fault comes. Workers still check each read.
  void restore_a_backup() {
    nemesis_.retire();
    faults_.on_run();
    shortages_.retire();
    ledger_.listeners.clear();
    world_.observers = {&archive_keeper_, &saboteur_, &trace_,    &ledger_,
                        &histories_,      &progress_, &*restores_};
    const std::string outcome = restores_->play([this] { run_once(true); });
    if (!outcome.empty()) ++coverage_[outcome];
  }

  // As after a power cut in a run's first moment.
  bool lacks_a_first_record() const {
    const auto is_recorded = [&](MachineId voter) {
      return std::ranges::any_of(world_.hosts, [&](const Host& host) {
        return host.disk.record && host.disk.record->ids.contains(voter);
      });
    };
    return std::ranges::any_of(world_.hosts, [&](const Host& host) {
      const std::optional<DiskRecord>& record = host.disk.record;
      return record && !record->voters.are_confirmed() &&
             !std::ranges::all_of(record->voters.present, is_recorded);
    });
  }

  // The last run's, unless its disks are away.
  void choose_a_history(const Ending& refusal) {
    require(histories_.may_have_forked(), "a resume was wrongly refused: {}", refusal.reason);
    const std::vector<std::string> runs = offered_runs(refusal);
    const auto is_offered = [&](const std::string& run) {
      return std::ranges::count(runs, run) > 0;
    };
    world_.settings.resume_from = *std::ranges::find_if(std::views::reverse(runs_), is_offered);
    const bool had_voters =
        world_.settings.protect && !world_.archive && !coverage_.contains(kWithoutMajority);
    ++coverage_[had_voters ? "a fault left two histories in spite of the voters"
                           : "a fault left two histories"];
  }

  bool needs_relay(const effect::Transmit& sent) const {
    if (!scenario_.settings.most_direct_seats) return false;
    const Letter letter = unseal(sent.frame);
    const auto* bundle = std::get_if<Bundle>(&letter.message);
    return bundle != nullptr && bundle->letters.front().to.id != letter.to;
  }

  void on_effect(Agent&, Effect& effect) override {
    if (std::holds_alternative<effect::Spill>(effect)) coverage_["spilled a log"] = 1;
    if (const auto* sent = std::get_if<effect::Transmit>(&effect); sent && needs_relay(*sent))
      coverage_["sent a letter through a relay"] = 1;
    const auto* write = std::get_if<effect::WriteFile>(&effect);
    if (write && !is_line(write->file.save)) coverage_["a halt wrote a pod's own save"] = 1;
    const auto* note = std::get_if<effect::Note>(&effect);
    if (!note) return;

    was_cut_at_end_ = was_cut_at_end_ || (ledger_.has_finished() && world_.network.is_cut());
    if (note->text.find(" is sick") != std::string::npos)
      ++coverage_["moved a sick machine's seats"];
    if (note->text.ends_with("a deputy leads")) ++coverage_["a slow leader gave up its office"];
    if (note->text.find(" gives way") != std::string::npos)
      ++coverage_["one end of a broken link gave way"];
    const bool resumes = note->kind == "plan" && note->numbers.at("superstep") > 0;
    ++coverage_[resumes ? "resumed from a job save" : "noted: " + note->kind];
  }

  void on_commit(const StoreEntry& entry) override {
    was_cut_at_end_ = was_cut_at_end_ || (ledger_.has_finished() && world_.network.is_cut());
    if (entry.key != keys::kPlan) return;
    if (ledger_.plan()->former_seat_count) ++coverage_["resumed on other seats"];
    const auto is_short = [](const PodView& view) { return machines_of(view) != view.seats; };
    if (std::ranges::any_of(ledger_.plan()->views, is_short)) ++coverage_["resumed short-handed"];
    job_ = ledger_.plan()->job;
    runs_.push_back(name_of_run(ledger_.plan()->run));
  }

  void run_once(bool all_hosts) {
    trace_.say("", "a run begins");
    was_faulted_ = false;
    faults_in_run_.clear();
    world_.network.heal();
    world_.begin_run();
    boot(all_hosts);
    while (booting_ > 0 || world_.has_living()) {
      world_.clock.step();
      progress_.require_progress();
    }
  }

  // With each number of seats. A halt's saves need one of the two disks of every seat.
  std::set<std::pair<std::size_t, Seat>> seats_saved_on(const std::vector<Host*>& hosts) const {
    std::set<std::pair<std::size_t, Seat>> seats;
    for (const Host* host : hosts) {
      for (const Disk::File& held : host->disk.files) {
        const SaveFile& file = held.name;
        if (file.job == job_ && job_superstep(file.save) >= copies_.expected())
          seats.emplace(file.seat_count, file.seat);
      }
    }
    return seats;
  }

  // The founders are in three domains, and come first. The others come within a moment.
  void boot(bool all_hosts) {
    std::vector<Host*> hosts;
    for (Host& host : world_.hosts) {
      host.disk.full = host.disk.is_dead = false;
      host.refuses = true;
      hosts.insert(hosts.begin() + world_.random.between(0, hosts.size()), &host);
    }
    const auto saved_seats = seats_saved_on(hosts);
    const std::size_t machines = world_.settings.machines;
    std::vector<Host*> late(
        hosts.begin() + (all_hosts ? std::ssize(hosts) : static_cast<std::ptrdiff_t>(machines)),
        hosts.end());
    hosts.resize(hosts.size() - late.size());
    std::ranges::copy(shortages_.thin_out(hosts), std::back_inserter(late));
    if (seats_saved_on(hosts) != saved_seats) copies_.expect_nothing();
    if (!late.empty() && random_.percent(50)) boot_late(late);
    const bool spares_stand_by = all_hosts && world_.random.percent(50);
    std::set<std::string> founding;
    for (Host* host : hosts) {
      const bool standby = spares_stand_by && host->number >= machines;
      if (!standby && founding.size() < 3 && founding.insert(host->domain).second) {
        world_.boot(*host, true, false);
        continue;
      }
      ++booting_;
      world_.clock.after(world_.random.up_to(20ms), [this, host, standby] {
        --booting_;
        world_.boot(*host, false, standby);
      });
    }
  }

  void boot_late(const std::vector<Host*>& hosts) {
    ++coverage_["hosts came late"];
    for (Host* host : hosts) {
      ++booting_;
      world_.clock.after(random_.up_to(world_.settings.cut_off), [this, host] {
        --booting_;
        if (!host->agent && !ledger_.is_over() && world_.has_living())
          world_.boot(*host, false, false);
      });
    }
  }

  void change_disks() {
    if (random_.percent(30) && return_old_disks(world_, random_))
      ++coverage_["old disks came back"];
    if (world_.archive && random_.percent(40)) {
      for (Host& host : world_.hosts) world_.crash(host, true);
      ++coverage_["moved to blank hosts with an archive"];
    }
    if (random_.percent(40)) {
      ++coverage_["blank hosts were given foreign disks"];
      hand_out_foreign_disks(world_, random_, random_.one_of({kFinishedStranger, kSavedStranger}));
    }
  }

  // A spare is told by the root or the store, and cannot be if it has yet to find either. Nor can
  // a pod tell a spare that it has just seated, before it hears so itself.
  bool may_miss_the_end(const Agent& agent) const {
    const bool was_rough = was_faulted_ || scenario_.weather.store_mishap_percent > 0;
    return agent.struck_at || was_cut_at_end_ || (was_rough && ledger_.was_spare_at_finish(agent));
  }

  // A power cut can come after the end is on a disk, and before any agent has said so.
  bool has_finished() const {
    bool finished = std::ranges::any_of(world_.hosts, [](const Host& host) {
      return host.disk.record && host.disk.record->finished &&
             host.disk.record->job != kFinishedStranger;
    });
    for (const auto& [agent, ending] : ledger_.farewells()) {
      const bool may_halt = !scenario_.within_promise || may_miss_the_end(*agent);
      require(
          ending.outcome == Outcome::kFinished || (ending.outcome != Outcome::kFailed && may_halt),
          "{} {}", agent->member().name, describe(ending));
      finished = finished || ending.outcome == Outcome::kFinished;
    }
    require(finished || !scenario_.within_promise, "the job ended without finishing: {}",
            ledger_.farewells().empty() ? "" : describe(ledger_.farewells().front().ending));
    return finished;
  }

  // By a cut, after faults that lose no machine for good before the pod has its copies again.
  bool halted_whole() const {
    using enum FaultKind;
    const auto loses_nothing = [](FaultKind kind) {
      return kind <= kKillWorker || kind == kCutPod || kind == kLongCut;
    };
    return faults_in_run_.contains(kLongCut) && std::ranges::all_of(faults_in_run_, loses_nothing);
  }

  void change_machines() {
    Settings& settings = world_.settings;
    const std::size_t pods = settings.shape.pod_count();
    const std::size_t least = settings.lone || !settings.protect ? pods : kDomains * pods;
    const std::size_t most = std::max(settings.shape.rank_count(), least + 1);
    const std::size_t drawn = world_.random.between(least, most - 1);
    settings.machines = drawn == std::min(settings.machines, most) ? most : drawn;
    while (world_.hosts.size() < settings.machines) {
      world_.add_host(fmt::format("d{}", settings.lone ? 0 : world_.hosts.size()));
    }
  }

  // The user's job is the one that ran last.
  void clear_other_jobs(const std::string& reason) {
    std::vector<Disk*> disks;
    for (Host& host : world_.hosts) disks.push_back(&host.disk);
    if (world_.archive) disks.push_back(&*world_.archive);
    std::erase_if(disks, [&](const Disk* disk) {
      return !disk->record || disk->record->job == job_ || disk->record->finished;
    });
    require(!disks.empty() || was_faulted_, "a resume was wrongly refused: {}", reason);
    for (Disk* disk : disks) *disk = {};
    ++coverage_["cleared another job's disks"];
  }

  // Does what a user would, and only what the refusal asks for. True if there was one.
  bool prepare_resume(bool had_all_hosts) {
    const auto& farewells = ledger_.farewells();
    const auto refusal = std::ranges::find(farewells, Outcome::kRefused,
                                           [](const auto& left) { return left.ending.outcome; });
    if (shortages_.is_short() && !ledger_.plan()) return true;
    if (refusal == farewells.end()) {
      require(was_faulted_, "a run with no fault {}",
              farewells.empty() ? "ended" : describe(farewells.front().ending));
      world_.settings.without_majority = world_.settings.start_over = false;
      world_.settings.former_job.reset();
      world_.settings.accept_older_save = false;
      world_.settings.resume_from.clear();
      return false;
    }
    const std::string& reason = refusal->ending.reason;
    if (reason.ends_with("another --dir") || reason.ends_with("the folders of one") ||
        reason.ends_with("clear that folder")) {
      clear_other_jobs(reason);
      return true;
    }
    if (reason.ends_with("correct --resume-from")) {
      world_.settings.resume_from.clear();
      return true;
    }
    if (was_faulted_ || !had_all_hosts || reason.ends_with("together")) return true;
    if (!offered_runs(refusal->ending).empty()) {
      choose_a_history(refusal->ending);
    } else if (reason.find("--accept-older-save") != std::string::npos) {
      require(!copies_.named_save_survives(), "a resume was wrongly refused: {}", reason);
      world_.settings.accept_older_save = true;
      ++coverage_["went back to an older save"];
    } else if (reason.ends_with("--without-majority")) {
      const bool lost_a_record = !world_.wrecks.empty() || coverage_.contains("fault: full disk") ||
                                 coverage_.contains("fault: dead disk") || has_sickened_a_disk_ ||
                                 lacks_a_first_record();
      require(lost_a_record && !world_.settings.without_majority,
              "a resume was wrongly refused: {}", reason);
      world_.settings.without_majority = true;
      ++coverage_[kWithoutMajority];
    } else {
      require(reason.ends_with("--start-over") && !copies_.named_save_survives(),
              "a resume was wrongly refused: {}", reason);
      world_.settings.start_over = true;
      world_.settings.resume_from.clear();
      world_.settings.former_job = job_;
      ++coverage_["lost every copy of a job save"];
    }
    return true;
  }

  const Scenario scenario_;
  const Script script_;
  World world_;
  Trace trace_;
  Saboteur saboteur_;
  Random random_;  // for what happens between runs
  ArchiveKeeper archive_keeper_{world_};
  Ledger ledger_{world_};
  ResumeCheck resumes_{world_, ledger_};
  HistoryCheck histories_{world_, ledger_};
  VoterCheck voters_{world_, ledger_};
  CopyCheck copies_{world_, ledger_, scenario_.within_promise};
  OutputCheck output_{world_, ledger_, script_.lines};
  RestartCheck restarts_{world_, ledger_};
  StallCheck stalls_{world_, ledger_, scenario_.within_promise};
  LogCheck logs_{world_};
  ProgressCheck progress_{world_};
  Faults faults_{world_, ledger_, scenario_};
  Nemesis nemesis_{world_, faults_, scenario_.faults};
  Shortages shortages_;
  std::optional<Restores> restores_;
  Coverage coverage_;
  std::vector<std::string> runs_;
  JobId job_{};
  std::set<FaultKind> faults_in_run_;
  std::size_t booting_ = 0;
  std::uint64_t looks_ = 0;  // that programs have taken, to observe something

  bool was_cut_at_end_ = false;  // so some could not be told that the job had finished
  bool has_sickened_a_disk_ = false;
  bool was_faulted_ = false;  // in this run
};

}  // namespace

Coverage run_schedule(std::uint64_t seed, Verbosity verbosity, Plant plant,
                      const std::vector<FaultKind>& favoured) {
  return Schedule(seed, verbosity, plant, favoured).run_to_end();
}

}  // namespace polder::sim
