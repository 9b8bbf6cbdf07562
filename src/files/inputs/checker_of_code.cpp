// The checker's part for programs, libraries and modules, which are found by a search.
#include <fmt/core.h>

#include "files/inputs/checker.hpp"
#include "files/inputs/code/compiled_modules.hpp"
#include "files/inputs/code/module_lists.hpp"
#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/kinds.hpp"

namespace polder::inputs {
namespace {

using Kind = Record::Kind;

constexpr std::size_t kMostPlainFolders = 4096;

// A copy would be compiled afresh by every worker, and there are thousands.
bool is_installed(std::string_view name) {
  return name.find("-packages/") != name.npos || name.find("lib/python3.") != name.npos;
}

// Other native code is loaded by its path or preloaded, and so is not found in a listing.
bool is_for_import(const std::string& name) {
  return name.find(".cpython-") != name.npos || name.ends_with(".abi3.so") ||
         stamp_of(std::filesystem::path(name).replace_extension(".py"));
}

[[noreturn]] void refuse_code(const std::string& name, std::string_view how) {
  throw Changed(name, fmt::format("{} has changed since the job first read it: {}. Put back the "
                                  "files and links as they were to resume, or pass "
                                  "--accept-changed-program",
                                  name, how));
}

}  // namespace

void Checker::refuse_namesake(const std::string& name, std::uint64_t digest,
                              const Process& process) const {
  if (const auto shadowed = find_shadowed(ledger_, name, digest, search_path_of(command_), process))
    refuse_code(*shadowed, name + " is found in its place");
}

void Checker::refuse_if_new(const std::string& module) const {
  if (has_appeared(ledger_, module)) refuse_code(module, "it was not there at first");
}

// Python opens only the compiled form of a module, once it has looked at the source's time.
std::optional<Answer> Checker::note_script(const std::string& name, const Process& process) {
  if (const std::optional<std::uint64_t> digest = contents_.digest_of(name))
    refuse_namesake(name, *digest, process);
  if (name.ends_with("__init__.py")) refuse_if_new(name);  // its folder alone would be a package
  if (has_appeared(ledger_, name)) return hide(name, "--accept-changed-program");
  note_file(name, Kind::kCode, !is_installed(name));
  return std::nullopt;
}

// An installed module has no copy of its source, so a change to that is refused anyway.
void Checker::note_if_compiled(const std::string& name) {
  if (is_bytecode_without_source(name) || (!is_installed(name) && is_unchecked_bytecode(name)))
    note_file(name, Kind::kCode, !is_installed(name));
}

void Checker::note_imported(const std::string& name) {
  if (!find(name)) note_file(name, Kind::kCode, !is_installed(name));
}

void Checker::list_code(const std::string& folder) {
  if (find(kModulesIn + folder)) {
    const std::optional<std::string> gone = find_vanished(ledger_, folder);
    if (gone && !arguments_.contains(*gone)) refuse_code(*gone, "it is gone");
    return;
  }
  if (plain_folders_.contains(folder)) return;
  // A package that is installed changes as a whole.
  const bool is_within = is_installed(folder) && stamp_of(folder + "/__init__.py");
  if (std::optional<Record> list = is_within ? std::nullopt : list_modules(folder))
    return note(kModulesIn + folder, std::move(*list));
  if (plain_folders_.size() == kMostPlainFolders) plain_folders_.clear();
  plain_folders_.insert(folder);
}

// A plug-in that is loaded by its path has none, unless the ledger has one for that file name.
std::optional<std::string> Checker::role_of_library(const input_socket::Request& request) const {
  const std::filesystem::path path = request.path.data();
  std::optional<std::string> role = library_name(path);
  if (!role || !request.details.is_plug_in || find(*role)) return role;
  const auto searched = find_library(path.filename());
  std::error_code missing;
  return searched && equivalent(*searched, path, missing) ? role : std::nullopt;
}

// For a worker on its way back to a save. It loads what it had loaded before, so a plug-in that is
// new to the job stands in for another.
void Checker::refuse_other_plug_in(const std::string& name, std::uint64_t digest,
                                   const Process& process) const {
  std::optional<std::string> replaced;
  for (const auto& [other, known] : ledger_) {
    if (known.written || library_name(known.first.path) != library_name(name)) continue;
    if (known.digest == digest) return;
    const bool is_accepted_now = code_accepted_in_ != 0 && known.accepted_in == code_accepted_in_;
    if (!process.has_seen(other) && !is_accepted_now && known.first.time_ns < restored_at_ns_)
      replaced = other;
  }
  if (replaced) refuse_code(*replaced, name + " is loaded in its place");
}

// What is searched for has the name of its role, wherever it was found. The job's fingerprint
// covers the program of the command.
void Checker::load(const std::string& path, std::optional<std::string> role,
                   const Question& question) {
  Process& process = processes_[question.process];
  const std::optional<FileStamp> stamp = stamp_of(path);
  if (stamp && program_ && stamp->is_same_file_here(*program_)) return;
  const std::string own = names_.of(path);
  if (is_written(own) || is_written(names_.of(target_of(path)))) return;
  const bool is_new_here = process.sees_first(own);
  const bool is_second = role && !process.sees_first(*role) && is_new_here;  // so it is a plug-in
  const bool has_own_record = find(own) && find(own)->kind == Kind::kCode && library_name(path);
  const std::string name = is_second || has_own_record ? own : role.value_or(own);

  const Record* record = find(name);
  if (is_written(name)) return;
  const std::optional<std::uint64_t> digest = held_.hold(name, path, HeldFiles::Role::kCode);
  if (!digest) return;
  if (record && record->digest != *digest) refuse(name);
  if (!record) {
    refuse_namesake(name, *digest, process);
    if (!role && library_name(name) && question.request.moves <= 1)
      refuse_other_plug_in(name, *digest, process);
    if (is_for_import(name)) refuse_if_new(name);
    note(name, {.kind = Kind::kCode, .digest = *digest, .first = {.path = path}});
  }
}

}  // namespace polder::inputs
