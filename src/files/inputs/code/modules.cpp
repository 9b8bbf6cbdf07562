#include "files/inputs/code/modules.hpp"

#include <algorithm>
#include <functional>
#include <sstream>

#include "files/inputs/files/contents.hpp"
#include "files/inputs/files/kinds.hpp"
#include "files/inputs/files/names.hpp"
#include "os/process/process.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPackageFile = "/__init__.py";

// Its path without the ending, or that of its package.
std::string_view stem_of(std::string_view script) {
  if (script.ends_with(kPackageFile)) return script.substr(0, script.size() - kPackageFile.size());
  return script.substr(0, script.rfind('.'));
}

std::string_view last_name_of(std::string_view script) {
  const std::string_view stem = stem_of(script);
  return stem.substr(stem.rfind('/') + 1);
}

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::vector<fs::path> folders_in(const char* name) {
  std::vector<fs::path> folders;
  std::istringstream list(variable(name));
  for (std::string folder; std::getline(list, folder, ':');) folders.emplace_back(folder);
  return folders;
}

bool has_searched_elsewhere(const Ledger& ledger, std::uint64_t search_path) {
  return std::ranges::any_of(ledger, [&](const auto& one) {
    const Sighting& first = one.second.first;
    return first.search_path != 0 &&
           (first.search_path != search_path ||
            (is_script(one.first) && first.place != place_of(one.first, one.second)));
  });
}

// As `import` names it.
fs::path module_of(const std::string& script) {
  fs::path module = last_name_of(script);
  for (fs::path folder = fs::path(stem_of(script)).parent_path();
       folder.has_filename() && stamp_of(folder / "__init__.py"); folder = folder.parent_path()) {
    module = folder.filename() / module;
  }
  return module;
}

}  // namespace

bool is_module(std::string_view name) { return name.ends_with(".py") || name.ends_with(".so"); }

bool is_archive_of_modules(std::string_view name) {
  return name.ends_with(".egg") || name.ends_with(".pyz") ||
         ((name.ends_with(".zip") || name.ends_with(".whl")) &&
          (name.find("-packages/") != name.npos ||
           variable("PYTHONPATH").find(name) != std::string::npos));
}

bool are_namesakes(const std::string& module, const std::string& other) {
  return last_name_of(module) == last_name_of(other) && module.back() == other.back() &&
         module_of(module) == module_of(other);
}

std::optional<std::string> library_name(const fs::path& path) {
  const std::string file = path.filename();
  const bool is_of_python = file.find(".cpython-") != file.npos || file.ends_with(".abi3.so");
  if (!file.starts_with("lib") || file.find(".so") == file.npos || is_of_python)
    return std::nullopt;
  return kLibrary + file;
}

std::optional<fs::path> find_library(const fs::path& file) {
  for (const fs::path& folder : folders_in("LD_LIBRARY_PATH")) {
    if (stamp_of(folder / file)) return folder / file;
  }
  return std::nullopt;
}

std::vector<fs::path> folders_of_modules(const std::vector<std::string>& program) {
  std::vector<fs::path> folders = folders_in("PYTHONPATH");
  const fs::path prefix = fs::path(program.front()).parent_path().parent_path();
  if (stamp_of(prefix / "pyvenv.cfg")) folders.push_back(prefix);
  for (const std::string& word : program) {
    if (is_script(word)) folders.push_back(fs::path(word).parent_path());
  }
  std::erase_if(folders, std::mem_fn(&fs::path::is_relative));
  return folders;
}

std::string place_of(const std::string& name, const Record& record) {
  if (!record.first.path.empty()) return variable("LD_LIBRARY_PATH");
  const fs::path folder = fs::path(target_of(name)).parent_path();
  return folder == fs::path(name).parent_path() ? "" : folder / "";
}

std::string source_of(const Ledger& ledger, const std::string& script) {
  const std::string place = place_of(script, {});
  if (place.empty()) return script;
  for (const auto& [other, known] : ledger) {
    const std::string_view folder(other.data(), other.rfind('/') + 1);
    if (known.first.place.empty() || !is_script(other) || !script.starts_with(folder)) continue;
    const std::string now = place_of(other, known);
    std::string beside = known.first.place + script.substr(folder.size());
    if (!now.empty() && now != known.first.place && place.starts_with(now) && stamp_of(beside))
      return beside;
  }
  return script;
}

std::uint64_t search_path_of(const std::vector<std::string>& program) {
  std::string places = variable("PYTHONPATH");
  places += ':' + target_of(find_program(program.front()).parent_path() / ".");
  for (const std::string& word : program) {
    if (is_script(word)) places += ':' + fs::path(target_of(word)).parent_path().string();
  }
  return digest_of_text(places);
}

// Folders that are no packages may well hold scripts of one name, so something must have moved too.
std::optional<std::string> find_shadowed(const Ledger& ledger, const std::string& name,
                                         std::uint64_t digest, std::uint64_t search_path,
                                         const Process& reader) {
  std::optional<std::string> shadowed;
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (!stamp || !is_module(name)) return shadowed;
  for (const auto& [other, known] : ledger) {
    if (known.kind != Record::Kind::kCode || known.written || !is_module(other) ||
        !are_namesakes(other, name)) {
      continue;
    }
    if (known.digest == digest) return std::nullopt;
    // A worker keeps the search path that it started with, so one switch can show much later.
    // A save of format 2 does not say where it searched, or when.
    const bool has_moved =
        has_searched_elsewhere(ledger, search_path) ||
        (known.first.time_ns != 0 && nanoseconds_of(stamp->changed) > known.first.time_ns &&
         !reader.has_seen(other));
    if (has_moved || !stamp_of(other)) shadowed = other;
  }
  return shadowed;
}

}  // namespace polder::inputs
