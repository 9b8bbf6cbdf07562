#include "files/inputs/code/module_lists.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/contents.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostEntries = 4096;

// Of what may be imported.
std::optional<std::set<std::string>> names_in(const std::string& folder) {
  std::set<std::string> names;
  std::size_t entries = 0;
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    if (++entries > kMostEntries) return std::nullopt;
    const std::string name = at->path().filename();
    if (std::error_code gone; is_module(name) || at->is_directory(gone)) names.insert(name);
  }
  return error ? std::nullopt : std::optional(names);
}

// The file, or its package.
fs::path entry_of(const std::string& module) {
  const fs::path path = module;
  return path.filename() == "__init__.py" && path.has_parent_path() ? path.parent_path() : path;
}

std::string folder_around(const fs::path& entry) {
  return entry.has_parent_path() ? entry.parent_path() : ".";
}

bool has(const Record& list, const fs::path& name) {
  return list.parts.find(digest_of_text(name.native())).has_value();
}

bool is_read_module(const std::string& name, const Record& record) {
  return record.kind == Record::Kind::kCode && !record.written && is_module(name) &&
         !name.starts_with(kLibrary);
}

}  // namespace

std::optional<Record> list_modules(const std::string& folder) {
  const auto names = names_in(folder);
  if (!names || std::ranges::none_of(*names, is_module)) return std::nullopt;
  Record list{.kind = Record::Kind::kCode};
  for (const std::string& name : *names) list.parts.add(digest_of_text(name), 0);
  return list;
}

bool has_appeared(const Ledger& ledger, const std::string& module) {
  const fs::path entry = entry_of(module);
  const auto list = ledger.find(kModulesIn + folder_around(entry));
  return is_module(module) && list != ledger.end() && !has(list->second, entry.filename()) &&
         stamp_of(module);
}

std::optional<std::string> find_vanished(const Ledger& ledger, const std::string& folder) {
  const Record& list = ledger.at(kModulesIn + folder);
  const auto names = names_in(folder);
  const auto is_listed = [&](const std::string& name) { return has(list, name); };
  if (!names || std::cmp_equal(std::ranges::count_if(*names, is_listed), list.parts.size()))
    return std::nullopt;
  for (const auto& [name, record] : ledger) {
    const fs::path entry = entry_of(name);
    if (is_read_module(name, record) && folder_around(entry) == folder &&
        !names->contains(entry.filename())) {
      return name;
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_namesake(const Ledger& ledger, const std::string& folder) {
  for (const std::string& added : names_in(folder).value_or(std::set<std::string>())) {
    if (has(ledger.at(kModulesIn + folder), added)) continue;
    const fs::path path = fs::path(folder) / added;
    const std::string module = is_module(added) ? path : path / "__init__.py";
    if (!stamp_of(module)) continue;
    for (const auto& [name, record] : ledger) {
      if (is_read_module(name, record) && are_namesakes(name, module) &&
          !fs::equivalent(name, module)) {
        return name;
      }
    }
  }
  return std::nullopt;
}

}  // namespace polder::inputs
