#include "cli/drill/trial.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "agent/signals.hpp"
#include "model/errors.hpp"
#include "os/files/folder_listing.hpp"
#include "os/process/process.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWatchGap = std::chrono::milliseconds(20);

Digest digest_of_range(const fs::path& path, std::uint64_t from, std::uint64_t to) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(from));
  std::vector<char> block(kMaxPieceBytes);
  std::array<Digest, 2> chain{};
  for (; from < to; from += block.size()) {
    file.read(block.data(), static_cast<std::streamsize>(std::min(to - from, block.size())));
    chain[1] = digest_of(std::as_bytes(std::span(block).first(file.gcount())));
    chain[0] = digest_of(std::as_bytes(std::span(chain)));
  }
  return chain[0];
}

// Those of src/zarr name the job and its run.
bool is_mark_of_progress(const fs::path& file) {
  return file.filename().string().starts_with(".progress") &&
         fs::exists(file.parent_path() / ".zarray");
}

// The next run must not find it. It may be on another file system, which rules out a rename.
void move_into(const fs::path& folder, const fs::path& result) {
  if (!fs::exists(result)) return;
  fs::create_directories(folder);
  fs::copy(result, folder, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  fs::remove_all(result);
}

std::optional<std::string> difference(const std::vector<std::string>& calm,
                                      const std::vector<std::string>& other, std::size_t repeats) {
  auto next = calm.begin();
  for (const std::string& line : other) {
    if (next == calm.end() || *next != line) {
      const auto earlier = std::find(std::reverse_iterator(next), calm.rend(), line);
      if (repeats-- == 0 || earlier == calm.rend()) {
        return fmt::format("line {} of the output is '{}', and was {}", next - calm.begin() + 1,
                           line, next == calm.end() ? "not there" : "'" + *next + "'");
      }
      next = std::prev(earlier.base());
    }
    ++next;
  }
  if (next == calm.end()) return std::nullopt;
  return fmt::format("the output ends before line {}, '{}'", next - calm.begin() + 1, *next);
}

}  // namespace

void add_trial_flags(CLI::App& command, TrialOptions& options) {
  command.add_option("--shape", options.shape, "As in `polder run`")
      ->type_name("SHAPE")
      ->required();
  command.add_option("--dir", options.directory, "Keep each run's history and results here")
      ->type_name("DIR");
  command
      .add_option("--result", options.results,
                  "A file or folder that the program writes. It is compared, and then removed")
      ->type_name("PATH")
      ->allow_extra_args(false);
}

Trials::Trials(const TrialOptions& options) : options_(options), directory_(options.directory) {
  if (options.program.empty()) throw UsageError("name the program last, as in `-- ./model`");
  if (!directory_.empty() && !fs::create_directories(directory_) && !fs::is_empty(directory_)) {
    throw UsageError(fmt::format("--dir {} is not empty. Name a new one", directory_.string()));
  }
  for (const fs::path& result : options.results) {
    if (!fs::exists(fs::symlink_status(result))) continue;
    throw UsageError(fmt::format("--result {} exists. Move it away first", result.string()));
  }
  catch_signals();
  if (directory_.empty()) {
    std::string name = fs::temp_directory_path() / "polder-XXXXXX";
    if (!::mkdtemp(name.data())) throw std::system_error(errno, std::generic_category(), name);
    directory_ = name;
  }
  directory_ = fs::absolute(directory_);
}

Trials::~Trials() {
  std::error_code ignored;
  if (options_.directory.empty()) fs::remove_all(directory_, ignored);
}

// What lies behind a link is not ours to remove, so a file there may be an earlier run's.
void Trials::digest_files(const fs::path& result, FileTime began, Trial& trial) {
  const Listing listing = list_files(result, {});
  if (!listing.unreadable.empty()) throw std::runtime_error(listing.unreadable.begin()->second);
  for (const ListedFile& file : listing.files) {
    const fs::path path = file.name.empty() ? result : result / file.name;
    if (is_mark_of_progress(path)) continue;
    const std::uint64_t size = file.stamp.size;
    trial.files[path] = digest_of_range(path, 0, size);
    if (file.stamp.changed < began) trial.untouched.insert(path);
    if (file.links.empty()) continue;
    const Leftover old = std::exchange(leftovers_[path], {size, trial.files[path]});
    if (0 < old.size && old.size < size && digest_of_range(path, 0, old.size) == old.digest) {
      trial.files[path] = digest_of_range(path, old.size, size);
      trial.appended.insert(path);
    }
  }
}

Trial Trials::run(const Recipe& recipe) {
  const fs::path folder = directory_ / recipe.name;
  Command command{.arguments = {own_program(), "run", "--page=off",
                                "--shape=" + (recipe.shape.empty() ? options_.shape : recipe.shape),
                                "--dir=" + folder.string()},
                  .environment = recipe.environment,
                  .own_group = true};
  std::ranges::copy(recipe.flags, std::back_inserter(command.arguments));
  command.arguments.emplace_back("--");
  std::ranges::copy(options_.program, std::back_inserter(command.arguments));

  Trial trial;
  bool has_ended = false;
  const auto on_error = [&](std::string_view line) {
    if (line.starts_with("polder: ")) {
      trial.last_words = line.substr(line.find(' ') + 1);
    } else {
      trial.last_words.append("\n").append(line);
    }
  };
  const Time began = Time::clock::now();
  const FileTime began_on_disk = FileTime::clock::now();
  asio::io_context loop;
  Process launcher(loop, command,
                   {.on_end = [&](ProcessEnd end) { trial.end = end, has_ended = true; },
                    .on_output = [&](std::string_view line) { trial.lines.emplace_back(line); },
                    .on_error = on_error});
  const auto is_interrupted = [] { return signals().ask_to_end(); };
  std::optional<std::string> given_up;
  while (!has_ended) {
    loop.run_for(kWatchGap);
    trial.status = read_job_status(folder).value_or(JobStatus());
    if (recipe.why_give_up && !given_up && !has_ended) given_up = recipe.why_give_up(trial.status);
    if (is_interrupted() || given_up) {
      launcher.signal(SIGINT);  // the second one halts it at once
    } else if (recipe.watch && !has_ended) {
      recipe.watch(trial.status);
    }
  }
  trial.time = Time::clock::now() - began;
  if (is_interrupted()) throw std::runtime_error("interrupted");
  if (given_up) trial.end = {.status = exit_status(Outcome::kFailed)}, trial.last_words = *given_up;
  if (trial.end.status == exit_status(Outcome::kRefused)) throw UsageError(trial.last_words);

  for (std::size_t number = 0; const fs::path& result : options_.results) {
    digest_files(result, began_on_disk, trial);
    move_into(folder / fmt::format("result-{}", ++number), result);
  }
  return trial;
}

void Trials::require_results(const Trial& trial) const {
  for (const fs::path& result : options_.results) {
    const auto lies_there = [&](const auto& file) {
      return file.first == result || file.first.starts_with((result / "").string());
    };
    if (std::ranges::any_of(trial.files, lies_there)) continue;
    throw UsageError(fmt::format(
        "the job wrote no file at --result {}, so there is nothing to compare. Check the path",
        result.string()));
  }
}

std::optional<std::string> difference(const Trial& calm, const Trial& other, std::size_t repeats) {
  if (!other.end.success()) return "the job " + other.last_words;
  if (auto found = difference(calm.lines, other.lines, repeats)) return found;
  for (const auto& [one, another] : {std::pair(&calm, &other), std::pair(&other, &calm)}) {
    for (const auto& [path, digest] : one->files) {
      const auto match = another->files.find(path);
      if (match == another->files.end() ||
          one->untouched.contains(path) != another->untouched.contains(path)) {
        return path + " was written in only one run";
      }
      if (match->second != digest ||
          one->appended.contains(path) != another->appended.contains(path)) {
        return path + " has other bytes";
      }
    }
  }
  return std::nullopt;
}

std::size_t count_rollbacks(const JobStatus& job) {
  std::size_t count = 0;
  for (const PodStatus& pod : job.pods) count += pod.view.rollbacks;
  return count;
}

}  // namespace polder
