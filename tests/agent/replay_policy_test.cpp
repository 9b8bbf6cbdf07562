// Ranks change files at random, and pods crash at random. Whatever the policy lets them do must
// leave the files of a serial run. POLDER_POLICY_SEEDS asks for more programs.
#include "files/changes/replay_policy.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <random>
#include <utility>

namespace polder::changes {
namespace {

constexpr std::size_t kRanks = 6;
constexpr std::size_t kPodSize = 2;
constexpr Stretch kSteps = 7;

using Files = std::map<std::string, std::string>;

struct Action {
  Kind kind{};
  std::string name;
  std::string bytes;
  std::string source;  // of a rename, whose kind is kReplace

  // False if the program would fail.
  bool apply_to(Files& files) const {
    if (!source.empty()) {
      const auto moved = files.extract(source);
      if (moved) files[name] = moved.mapped();
      return !moved.empty();
    }
    if (kind == Kind::kEdit && !files.contains(name)) return false;
    if (kind == Kind::kEdit) files[name].replace(bytes.back() % 2, bytes.size(), bytes);
    if (kind == Kind::kAppend) files[name] += bytes;
    if (kind == Kind::kReplace) files[name] = bytes;
    if (kind == Kind::kRemove) files.erase(name);
    return true;
  }
};

using Program = std::array<std::array<std::vector<Action>, kRanks>, kSteps>;

// In each superstep, at most one rank changes each name.
Program draw_program(std::mt19937& random) {
  Program program;
  for (Stretch step = 0; step < kSteps; ++step) {
    for (const std::string name : {"/out/latest", "/out/log", "/out/table", "/out/emptied"}) {
      if (random() % 3 == 0) continue;
      const std::size_t rank = random() % kRanks;
      const std::string bytes = fmt::format("{}{}", step, rank);
      const std::string draft = fmt::format("{}.{}", name, rank);
      std::vector<Action>& actions = program.at(step).at(rank);
      const std::size_t way = random() % 3;
      if (name == "/out/table") {
        actions.push_back({Kind::kEdit, name, bytes});  // through a mapping
      } else if (name == "/out/log" || (name == "/out/emptied" && way > 0)) {
        actions.push_back({Kind::kAppend, name, bytes});
      } else if (way < 2) {
        actions.push_back({way == 0 ? Kind::kReplace : Kind::kRemove, name, bytes});
      } else {
        actions.push_back({Kind::kReplace, draft, bytes});
        actions.push_back({Kind::kReplace, name, "", draft});
      }
    }
  }
  return program;
}

const Files kFirstFiles{{"/out/table", "...."}};

Files run_serially(const Program& program) {
  Files files = kFirstFiles;
  for (const auto& step : program) {
    for (const std::vector<Action>& actions : step) {
      for (const Action& action : actions) action.apply_to(files);
    }
  }
  return files;
}

Moment moment_at(Stretch step) { return {step, {step, 0}}; }

// Ranks that take turns at random, and that note their changes as an agent does.
class Job : public FileFacts {
 public:
  Job(const Program& program, std::mt19937& random, bool heeds_policy)
      : program_(program), random_(random), heeds_policy_(heeds_policy) {
    for (std::size_t rank = 0; rank < kRanks; ++rank) start(rank, {}, 0);
  }

  // None if all pods must go back to the job save.
  std::optional<Files> run() {
    const auto is_done = [](const Worker& worker) { return worker.sent == kSteps; };
    for (int crashes = 3; !std::ranges::all_of(workers_, is_done) && !must_go_back_;) {
      if (random_() % 40 == 0 && crashes-- > 0) crash(random_() % kRanks / kPodSize);
      take_turn(random_() % kRanks);
    }
    return must_go_back_ ? std::nullopt : std::optional(files_);
  }

  const std::string& story() const { return story_; }

  std::optional<Found> at(const std::string& name) const override {
    if (name == "/out") return Found{.is_folder = true};
    if (!files_.contains(name)) return std::nullopt;
    return Found{.size = files_.at(name).size(), .is_file = true};
  }
  bool leads_anywhere(const std::string& name) const override { return at(name).has_value(); }
  bool is_database(const std::string& /*name*/) const override { return false; }

 private:
  struct Worker {
    Execution execution;
    Stretch sent = 0;  // supersteps
    std::size_t actions_done = 0;
    std::map<std::string, Kind> changed;  // these three in this superstep
    Files shadows;
    bool has_left_out_append = false;
  };

  void start(std::size_t rank, ViewNumber view, Stretch save) {
    workers_.at(rank) = {
        {static_cast<Rank>(rank), view, moment_at(save), moment_at(save), false, true}, save};
  }

  void crash(std::size_t pod) {
    const Worker first = workers_.at(pod * kPodSize);
    const Stretch least = first.execution.start.stretch;
    const Stretch most = std::min(first.execution.now.stretch,
                                  workers_.at(pod * kPodSize + 1).execution.now.stretch);
    const Stretch save = least + random_() % (most - least + 1);
    story_ += fmt::format("pod {} goes on from {}\n", pod, save);
    for (std::size_t place = 0; place < kPodSize; ++place)
      start(pod * kPodSize + place, first.execution.view + 1, save);
  }

  void take_turn(std::size_t rank) {
    Worker& worker = workers_.at(rank);
    const Stretch step = worker.execution.now.stretch;
    if (worker.sent > step) {
      // Other pods' rounds are in their logs.
      for (std::size_t other = 0; other < kRanks; ++other) {
        const bool is_mate = other / kPodSize == rank / kPodSize;
        if ((is_mate ? workers_.at(other).sent : ever_sent_.at(other)) <= step) return;
      }
      if (step + 1 < kSteps) worker.execution.now = moment_at(step + 1);
    } else if (const auto& actions = program_.at(step).at(rank);
               worker.actions_done < actions.size()) {
      act(worker, actions[worker.actions_done++]);
    } else {
      end_stretch(worker);
      ever_sent_.at(rank) = std::max(ever_sent_.at(rank), ++worker.sent);
    }
  }

  ReplayPolicy policy_for(const Worker& worker) const {
    return {run_, worker.execution, notes_, *this};
  }
  Author author_of(const Worker& worker) const { return {run_.id, worker.execution.rank}; }
  std::uint64_t size_of(const std::string& name) const { return at(name).value_or(Found()).size; }

  bool is_left_out(const Worker& worker, const std::string& name, Kind kind) {
    if (!heeds_policy_ || worker.execution.view == ViewNumber{}) return false;
    const ReplayPolicy policy = policy_for(worker);
    const Verdict verdict = policy.verdict_on(name, kind);
    must_go_back_ |= verdict == Verdict::kSpoilt;
    return verdict == Verdict::kOvertaken ||
           (!policy.is_repeat(name) && policy.is_replaced_ahead(name)) ||
           (kind == Kind::kAppend && size_of(name) > 0 &&
            policy.holds_append(name, kind, 1, size_of(name)));
  }

  void act(Worker& worker, Action action) {
    const bool stays = is_left_out(worker, action.name, action.kind);
    story_ += fmt::format("rank {} in {}: change {} of {} {}\n", index(worker.execution.rank),
                          worker.execution.now.stretch, static_cast<int>(action.kind), action.name,
                          stays ? "is left out" : "is made");
    if (worker.shadows.contains(action.source)) {
      if (stays) return;
      note(worker, action.name, action.kind, action.source);
      files_[action.name] = worker.shadows.at(action.source);
      return;
    }
    if (!action.source.empty()) note(worker, action.source, Kind::kRemove, action.name);
    if (stays) {
      worker.shadows[action.name] = action.bytes;
      worker.has_left_out_append |= action.kind == Kind::kAppend;
      files_.erase(action.source);
      return;
    }
    note(worker, action.name, action.kind, action.source);
    if (!action.apply_to(files_)) files_["/failed"] = action.name;
    const Moment& now = worker.execution.now;
    if (action.kind == Kind::kAppend) {
      notes_.enter(
          action.name, author_of(worker),
          {.first = now, .last = now, .last_append = {now.stretch, 1, size_of(action.name)}});
    }
  }

  void note(Worker& worker, const std::string& name, Kind kind, const std::string& renamed_with) {
    const Execution& execution = worker.execution;
    const bool is_repeat = policy_for(worker).is_repeat(name);
    Note note{.first = execution.now,
              .last = execution.now,
              .first_in_loop = execution.now.stretch,
              .least_size_found = size_of(name),
              .has_written = kind != Kind::kRemove,
              .has_altered = true,
              .has_appended = kind == Kind::kAppend,
              .has_unheard_edits = kind == Kind::kEdit,
              .noted_in = execution.view};
    if (replaces(kind)) note.replaced = execution.now;
    if (kind == Kind::kRemove) note.first_removal = execution.now.stretch;
    if (!renamed_with.empty()) note.renamed_with = {renamed_with};
    if (kind == Kind::kRemove) note.renamed_to = note.renamed_with;
    if (is_repeat) note.repeated_from = {{execution.view, execution.now.stretch}};
    must_go_back_ |= heeds_policy_ && is_repeat && (kind != Kind::kRemove || at(name)) &&
                     policy_for(worker).is_outdone(name, kind);
    notes_.enter(name, author_of(worker), note);
    must_go_back_ |=
        heeds_policy_ && is_repeat && policy_for(worker).may_undo_unheard(name, execution.now);
    worker.changed[name] = kind;
  }

  void end_stretch(Worker& worker) {
    const Moment& now = worker.execution.now;
    for (const auto& [name, kind] : worker.changed) {
      Note left{.first = now, .last = now, .has_edited_within = kind == Kind::kEdit};
      if (at(name)) left.size_left = size_of(name);
      if (kind == Kind::kEdit) left.last_edit = now;
      if (notes_.notes_on(name).at(author_of(worker)).last.stretch <= now.stretch)
        left.made_in = worker.execution.view;
      notes_.enter(name, author_of(worker), left);
    }
    if (std::exchange(worker.has_left_out_append, false) || !worker.changed.empty())
      notes_.enter("", author_of(worker), {.last = {now.stretch}});
    worker.changed.clear();
    worker.shadows.clear();
    worker.actions_done = 0;
  }

  const Program& program_;
  std::mt19937& random_;
  bool heeds_policy_;
  changes::Run run_{.id = 1, .shape = Shape::parse("3x2"), .origins = std::vector(3, moment_at(0))};
  NoteIndex notes_;
  Files files_ = kFirstFiles;
  std::array<Worker, kRanks> workers_;
  std::array<Stretch, kRanks> ever_sent_{};
  bool must_go_back_ = false;
  std::string story_;
};

unsigned seed_count() {
  const char* const given = std::getenv("POLDER_POLICY_SEEDS");
  return given != nullptr ? std::stoul(given) : 10000;
}

TEST(ReplayPolicy, LeavesTheFilesOfASerialRun) {
  unsigned gone_back = 0;
  for (unsigned seed = 0; seed < seed_count(); ++seed) {
    std::mt19937 random(seed);
    const Program program = draw_program(random);
    Job job(program, random, true);
    const std::optional<Files> files = job.run();
    gone_back += files ? 0 : 1;
    ASSERT_EQ(files.value_or(run_serially(program)), run_serially(program))
        << "seed " << seed << "\n"
        << job.story();
  }
  RecordProperty("gone_back", static_cast<int>(gone_back));
  EXPECT_LT(gone_back, seed_count() / 20);
}

TEST(ReplayPolicy, IsWhatKeepsThoseFilesRight) {
  unsigned wrong = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    const Program program = draw_program(random);
    wrong += Job(program, random, false).run() != run_serially(program) ? 1 : 0;
  }
  EXPECT_GT(wrong, 50U);
}

}  // namespace
}  // namespace polder::changes
