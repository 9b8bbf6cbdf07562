#include "files/inputs/arguments.hpp"

#include <fmt/core.h>

#include <ranges>

#include "files/inputs/changed.hpp"
#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/listings.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Place;

bool is_the_jobs_own(const Ledger& ledger, const std::string& name) {
  return is_written(ledger, name) || is_written(ledger, kStateOf + name);
}

bool is_known(const Ledger& ledger, const std::string& state, std::uint64_t finding) {
  return ledger.contains(state) && ledger.at(state).parts.find(finding);
}

std::uint64_t finding_at(const std::string& name) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp) return number_of(Finding::kMissing);
  if (stamp->is_file()) return number_of(Finding::kEmptyFile, stamp->size);
  return number_of(stamp->is_folder() ? Finding::kFolder : Finding::kSpecial);
}

// A worker is shown the job's copy, if there is one.
std::uint64_t finding_shown(const Ledger& ledger, const std::string& name) {
  const auto file = ledger.find(name);
  if (file != ledger.end() && file->second.kind == Record::Kind::kSmallFolder && !stamp_of(name))
    return number_of(Finding::kFolder);
  if (file == ledger.end() || !file->second.copied) return finding_at(name);
  return number_of(Finding::kEmptyFile, file->second.size - 1);
}

std::uint64_t link_finding_at(const std::string& name) {
  std::error_code missing;
  return number_of(fs::is_symlink(name, missing) ? Finding::kLink : Finding::kNoLink);
}

}  // namespace

std::string argument_of(const std::string& state) {
  return state.substr((state.starts_with(kStateOf) ? kStateOf : kStateInLoopsOf).size());
}

// Another host may never have had the file.
bool has_changed_state(const Ledger& ledger, const std::string& state) {
  const Record& record = ledger.at(state);
  const std::uint64_t now = finding_at(argument_of(state));
  return !is_the_jobs_own(ledger, argument_of(state)) && !record.parts.find(now) &&
         (now != number_of(Finding::kMissing) || record.first.host == this_host());
}

Arguments::Arguments(const std::vector<std::string>& program, Names& names) : names_(names) {
  for (const std::string& argument : program | std::views::drop(1)) {
    for (const std::string& word : std::set{argument, argument.substr(argument.find('=') + 1)}) {
      if (word.empty()) continue;
      if (stamp_of(word).value_or(FileStamp{}).is_file() || word.starts_with('/'))
        names.adopt_word(word);
      words_.emplace(fs::path(word.substr(0, word.find_last_not_of('/') + 1)).filename(), word);
    }
  }
  for (const fs::path& folder : folders_of_modules(program)) names.adopt_word(folder);
  for (const auto& [last, word] : words_) arguments_.insert(names.of(word));
}

bool Arguments::may_be_one(const fs::path& path) const {
  return words_.contains((path.has_filename() ? path : path.parent_path()).filename());
}

bool Arguments::recognize(const std::string& name, pid_t process) {
  const auto [first, last] = words_.equal_range(fs::path(name).filename());
  for (auto word = first; word != last && !contains(name); ++word) {
    std::error_code gone;
    const fs::path folder = fs::read_symlink(fmt::format("/proc/{}/cwd", process), gone);
    if (names_.of(folder / word->second) == name) arguments_.insert(name);
  }
  return contains(name);
}

std::vector<std::string> Arguments::touched_by(const std::string& name, bool with_all_in_it) const {
  std::vector<std::string> touched;
  for (fs::path path = name; path.has_relative_path(); path = path.parent_path()) {
    if (contains(path)) touched.push_back(path);
  }
  for (auto inner = arguments_.lower_bound(name + '/');
       with_all_in_it && inner != arguments_.end() && inner->starts_with(name + '/'); ++inner) {
    touched.push_back(*inner);
  }
  return touched;
}

void Arguments::note_worker_start(const Ledger& ledger, bool must_find_the_same) {
  first_looks_.clear();
  doubts_.clear();
  binding_.clear();
  for (const auto& [name, record] : ledger) {
    if (must_find_the_same && record.kind == Record::Kind::kState && !record.declared)
      binding_.insert(name);
  }
}

Ledger Arguments::look(const Ledger& ledger, const std::string& name,
                       const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  const bool is_in_loops = request.place != Place::kOutsideLoops;
  const std::string state = (is_in_loops ? kStateInLoopsOf : kStateOf) + name;
  if (is_the_jobs_own(ledger, name) || is_written(ledger, state)) return {};
  const bool is_of_link = request.act == input_socket::Act::kStatLink;
  const std::uint64_t found = finding_shown(ledger, name);
  const auto known = ledger.find(state);
  const auto [earlier, is_first] =
      first_looks_.try_emplace({state, is_of_link}, found, question.process, request.moves);
  FirstLook& first = earlier->second;
  if (!is_in_loops && first.found == found) first.askers.try_emplace(request.worker, request.moves);
  if (!is_first && first.found == found) {
    const bool polls = request.place == Place::kInSuperstep && question.process == first.process &&
                       request.moves != first.moves;
    if (!polls || known == ledger.end() || known->second.declared) return {};
    return {{state, {.declared = true}}};
  }
  if (!is_first && is_in_loops) return {{state, {.written = true}}};

  const std::uint64_t link = link_finding_at(name);
  if (!is_first) {
    const auto asker = first.askers.find(request.worker);
    const bool has_waited = asker != first.askers.end() && asker->second == request.moves;
    if (!has_waited) return {};
    // A worker that starts again may have to wait again, for what the job has found before.
    if (is_known(ledger, state, found)) doubts_.erase(state);
  } else if (binding_.contains(state) && request.place != Place::kInSuperstep) {
    if (!is_known(ledger, state, found)) doubts_.emplace(state, found);
    if (is_of_link && !is_known(ledger, state, link)) doubts_.emplace(state, link);
    return {};
  }
  Record news{.kind = Record::Kind::kState};
  for (const std::uint64_t number : {found, link}) {
    if (!is_known(ledger, state, number)) news.parts.add(number, 0);
  }
  return news.parts.empty() ? Ledger() : Ledger{{state, std::move(news)}};
}

void Arguments::judge(const Ledger& ledger) {
  for (const auto& [state, found] : doubts_) {
    const std::string name = argument_of(state);
    if (is_the_jobs_own(ledger, name) || is_written(ledger, state) ||
        is_known(ledger, state, found))
      continue;
    throw Changed(
        kStateOf + name,
        fmt::format("{} has changed since the job first asked whether it is there, or for its kind "
                    "or size, and a worker that starts again would get another answer. Put it "
                    "back to resume, or pass --accept-changed-inputs",
                    name));
  }
  doubts_.clear();
}

}  // namespace polder::inputs
