#include "agent/inputs/modules.hpp"

#include <algorithm>
#include <ranges>

#include "agent/fingerprint.hpp"
#include "agent/inputs/contents.hpp"
#include "agent/inputs/names.hpp"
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

bool is_module(std::string_view name) { return name.ends_with(".py") || name.ends_with(".so"); }

bool has_searched_elsewhere(const Ledger& ledger, std::uint64_t search_path) {
  return std::ranges::any_of(ledger | std::views::values, [&](const Record& known) {
    return known.first.search_path != 0 && known.first.search_path != search_path;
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

std::uint64_t search_path_of(const std::vector<std::string>& program) {
  const char* variable = std::getenv("PYTHONPATH");
  std::string places = variable != nullptr ? variable : "";
  places += ':' + target_of(find_program(program.front()).parent_path());
  for (const std::string& word : program) {
    if (is_script(word)) places += ':' + fs::path(target_of(word)).parent_path().string();
  }
  return digest_of_text(places);
}

// Folders that are no packages may well hold scripts of one name, so something must have moved too.
std::optional<std::string> find_shadowed(const Ledger& ledger, const std::string& name,
                                         const Record& record) {
  std::optional<std::string> shadowed;
  const std::optional<Stamp> stamp = stamp_of(name);
  if (!stamp || !is_module(name)) return shadowed;
  const std::string_view last_name = last_name_of(name);
  for (const auto& [other, known] : ledger) {
    if (known.kind != Record::Kind::kCode || known.written || !is_module(other) ||
        last_name_of(other) != last_name || other.back() != name.back() ||
        module_of(other) != module_of(name)) {
      continue;
    }
    if (known.digest == record.digest) return std::nullopt;
    // A worker keeps the search path that it started with, so one switch can show much later.
    // A save of format 2 does not say where it searched, or when.
    const bool has_moved = has_searched_elsewhere(ledger, record.first.search_path) ||
                           (known.first.time_ns != 0 && stamp->changed_ns > known.first.time_ns);
    if (has_moved || !stamp_of(other)) shadowed = other;
  }
  return shadowed;
}

}  // namespace polder::inputs
