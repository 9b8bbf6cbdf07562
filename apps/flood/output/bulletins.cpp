#include "output/bulletins.hpp"

#include <utility>

#include "input/forcing_record.hpp"
#include "output/job_mark.hpp"
#include "output/result_files.hpp"
#include "output/staging.hpp"
#include "output/tables.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

class BulletinFiles final : public Bulletins {
 public:
  BulletinFiles(const Scenario& scenario, fs::path folder, std::uint64_t job)
      : scenario_(scenario),
        folder_(std::move(folder)),
        job_(job),
        mark_(mark_for(job, scenario.problem)),
        staging_(folder_, new_draft_number()),
        results_(open_result_files(scenario, folder_ / kSoFarFolder, Stage::kSoFar)) {}

  void take_over() override try {
    if (mark_in(folder_) == mark_) return;
    mark_folder(folder_, std::nullopt);
    fs::remove_all(folder_ / kSoFarFolder);
    set_results_aside(scenario_, folder_);
    prepare_folder(folder_ / kSoFarFolder);
    sync_folder(folder_);
    mark_folder(folder_, mark_);
  } catch (const fs::filesystem_error& error) {
    cannot_write(folder_, error.code().message());
  }

  std::vector<FeedRow> shown_forcing(bool has_begun) const override {
    const std::optional<std::uint64_t> mark = mark_in(folder_);
    // A save has checked the scenario, and allows for a statement that was added.
    const bool is_ours = has_begun ? !mark || is_mark_of_job(*mark, job_) : mark == mark_;
    if (!is_ours || !fs::exists(folder_ / kForcingTable)) return {};
    return ForcingRecord(folder_ / kForcingTable).rows();
  }

  void show_forcing(std::span<const FeedRow> rows) override {
    replace(kForcingTable, forcing_table(scenario_.problem, rows));
    sync_folder(folder_);
    mark_folder(folder_, mark_);
  }

  void show(const Tables& tables) override {
    for (const auto& [name, text] : table_files(scenario_, tables)) replace(name, text);
  }

  const Results& results() const override { return *results_; }

 private:
  // The final results sweep the staging folder away. It is made only once, so that a machine which
  // was given up for lost cannot put its tables over those when it wakes.
  void replace(const std::string& name, std::string_view text) {
    if (!std::exchange(has_begun_, true)) staging_.create([](const fs::path&) {});
    staging_.replace(name, text);
  }

  const Scenario& scenario_;
  fs::path folder_;
  std::uint64_t job_;
  std::uint64_t mark_;
  Staging staging_;
  std::unique_ptr<Results> results_;
  bool has_begun_ = false;
};

}  // namespace

std::unique_ptr<Bulletins> open_bulletins(const Scenario& scenario, const fs::path& folder,
                                          std::uint64_t job) {
  return std::make_unique<BulletinFiles>(scenario, folder, job);
}

}  // namespace flood
