// The checker's part for whether the files that the arguments name are there.
#include <fmt/core.h>

#include <algorithm>

#include "agent/fingerprint.hpp"
#include "agent/inputs/checker.hpp"
#include "agent/inputs/code/modules.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using Kind = Record::Kind;

// A process that looks for a file this often is waiting for it to come or to go.
constexpr std::uint64_t kLooksOfAWait = 3;

}  // namespace

// Also of a process that has changed its working directory.
bool Checker::is_argument(const std::string& name, pid_t process) {
  const auto leads_there = [&](const fs::path& word) {
    if (word.filename() != fs::path(name).filename()) return false;
    std::error_code gone;
    return names_.of(fs::read_symlink(fmt::format("/proc/{}/cwd", process), gone) / word) == name;
  };
  if (!arguments_.contains(name) && std::ranges::any_of(words_, leads_there))
    arguments_.insert(name);
  return arguments_.contains(name);
}

// A program may wait for a file, and must then see it arrive. But a process that starts later must
// first find what the one before it found.
std::optional<Answer> Checker::note_argument(const std::string& name, const Question& question) {
  Process& process = processes_[question.process];
  const std::uint64_t looks = process.look_at(name);
  const bool is_first_look = looks == 1 || question.is_repeat;
  const std::optional<Stamp> stamp = stamp_of(name);
  const Record* absence = find(kAbsenceOf + name);
  if (!stamp && !absence) note(kAbsenceOf + name, {Kind::kData});
  if (!stamp && looks >= kLooksOfAWait && !is_written(kAbsenceOf + name))
    note(kAbsenceOf + name, {.written = true});
  if (stamp && stamp->is_file && absence && !absence->written) {
    if (is_first_look && absence->first.time_ns < stamp->changed_ns &&
        stamp->changed_ns < process.first_seen_ns()) {
      return hide(name, "--accept-changed-inputs");
    }
    note(kAbsenceOf + name, {.written = true});
  }
  if (question.request.act != Act::kOpen) return std::nullopt;
  // It might read only as many bytes as the file once had.
  if (process.misjudged.contains(name)) {
    throw Changed(name, fmt::format("{} has changed since the job first looked at it. Put it back "
                                    "to resume, or pass --accept-changed-inputs",
                                    name));
  }
  note_file(name, Kind::kData, true);
  return std::nullopt;
}

// A first worker that misses the file may be on a host that never had it, and is told the truth.
void Checker::note_worker_start(bool is_from_a_save) {
  for (const std::string& name : arguments_) {
    if (find(kPresenceOf + name) && (is_from_a_save || looks_owed_.contains(name)))
      looks_owed_[name] += kLooksOfAWait - 1;
  }
}

// The same for a file that goes or grows. Processes that a worker starts use up that worker's
// looks, or a wait with a new process for each look would never end.
std::optional<Answer> Checker::note_presence(const std::string& name, const Question& question) {
  const std::string key = kPresenceOf + name;
  const Record* file = find(name);
  processes_[question.process].misjudged.erase(name);
  if ((file && (file->copied || file->written)) || is_script(name) || is_written(key) ||
      find(kAbsenceOf + name)) {
    return std::nullopt;
  }
  const std::uint64_t looks = question.is_repeat ? 1 : processes_[question.process].look_at(key);
  const bool waits = looks >= kLooksOfAWait;
  const std::optional<Stamp> stamp = stamp_of(name);
  if (stamp && stamp->is_file) {
    if (!find(key)) note(key, {.kind = Kind::kData, .first = {.detail = stamp->size}});
    if (looks > 1 && !find(key)->declared) note(key, {.declared = true});
    looks_owed_.try_emplace(name);
  }
  if (!find(key)) return std::nullopt;
  if (waits) note(key, {.written = true});
  const auto owed = looks_owed_.find(name);
  if (waits || (!question.is_repeat && (owed == looks_owed_.end() || owed->second == 0)))
    return std::nullopt;
  if (!question.is_repeat) --owed->second;
  const Sighting& first = find(key)->first;
  // Hosts may have had files of their own, of other sizes, all along.
  const bool is_resized =
      stamp && stamp->is_file && stamp->size != first.detail && stamp->changed_ns > first.time_ns;
  if ((stamp && !is_resized) || (looks > 1 && !find(key)->declared)) return std::nullopt;
  const std::string stand_in = stand_ins_.try_emplace(name, "", first.detail).first->second.path();
  if (is_resized) {
    processes_[question.process].misjudged.insert(name);
    return Answer{.other_path = stand_in,
                  .hint = fmt::format("{} had {} bytes when the job first looked, and the job goes "
                                      "on as if it still had. To take it as it is, pass "
                                      "--accept-changed-inputs",
                                      name, first.detail)};
  }
  return Answer{
      .other_path = stand_in,
      .hint = fmt::format("{} was there when the job first looked, and the job goes on as "
                          "if it still were. To do without it, pass "
                          "--accept-changed-inputs",
                          name)};
}

Answer Checker::remove(const std::string& name) {
  if (!arguments_.contains(name) || !stamp_of(name)) return {};
  if (!is_written(kPresenceOf + name)) note(kPresenceOf + name, {.written = true});
  return {.needs_store = true};
}

}  // namespace polder::inputs
