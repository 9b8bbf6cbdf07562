#include "output/bulletins.hpp"

#include <fmt/core.h>

#include <utility>

#include "input/feed_reader.hpp"
#include "output/result_files.hpp"
#include "output/staging.hpp"
#include "output/tables.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

class BulletinFiles final : public Bulletins {
 public:
  BulletinFiles(const Scenario& scenario, fs::path folder)
      : scenario_(scenario),
        folder_(std::move(folder)),
        staging_(folder_, new_draft_number()),
        results_(open_result_files(scenario, folder_ / kSoFarFolder, Stage::kSoFar)) {}

  void take_for(std::uint64_t job) override try {
    if (are_of(job)) return;
    fs::remove_all(folder_ / kSoFarFolder);
    set_results_aside(scenario_, folder_);
    prepare_folder(folder_ / kSoFarFolder);
    sync_folder(folder_);
    write_file(mark_of(job), "");
    sync_folder(folder_ / kSoFarFolder);
  } catch (const fs::filesystem_error& error) {
    cannot_write(folder_, error.code().message());
  }

  bool are_of(std::uint64_t job) const override { return fs::exists(mark_of(job)); }

  std::vector<FeedRow> shown_forcing() const override {
    if (!fs::exists(folder_ / kForcingTable)) return {};
    return read_record(folder_ / kForcingTable);
  }

  void show_forcing(std::span<const FeedRow> rows) override {
    replace(kForcingTable, forcing_table(scenario_.problem, rows));
    sync_folder(folder_);
  }

  void show(const Tables& tables) override {
    for (const auto& [name, text] : table_files(scenario_, tables)) replace(name, text);
  }

  const Results& results() const override { return *results_; }

 private:
  fs::path mark_of(std::uint64_t job) const {
    return folder_ / kSoFarFolder / fmt::format(".polder-job-{:016x}", job);
  }

  // The final results sweep the staging folder away. It is made only once, so that a machine which
  // was given up for lost cannot put its tables over those when it wakes.
  void replace(const std::string& name, std::string_view text) {
    if (!std::exchange(has_begun_, true)) staging_.create([](const fs::path&) {});
    staging_.replace(name, text);
  }

  const Scenario& scenario_;
  fs::path folder_;
  Staging staging_;
  std::unique_ptr<Results> results_;
  bool has_begun_ = false;
};

}  // namespace

std::unique_ptr<Bulletins> open_bulletins(const Scenario& scenario, const fs::path& folder) {
  refuse_to_replace_inputs(scenario, folder);
  return std::make_unique<BulletinFiles>(scenario, folder);
}

}  // namespace flood
