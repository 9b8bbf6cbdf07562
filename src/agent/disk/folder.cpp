#include "agent/disk/folder.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <vector>

#include "agent/disk/migration/migration.hpp"
#include "agent/disk/save_folder.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr const char* kControlFolder = "control";

std::vector<std::string> reserved_names(FolderUse use) {
  if (use == FolderUse::kArchive)
    return {kRecordFile, migration::kInterimRecordFile, kSavesFolder, kLedgersFolder, kLeaseFile};
  std::vector<std::string> names{kHistoryFile, kUnreadOutputFile, kUnreadMessagesFile,
                                 std::string(kUnreadMessagesFile) + ".old"};
  if (use == FolderUse::kJob) {
    names.emplace_back(kKeyFile);
  } else {
    names.insert(names.end(), {kRecordFile, migration::kInterimRecordFile, kReserveFile,
                               kLedgersFolder, kSavesFolder, kCausesFolder, kControlFolder,
                               kReportFile, kReportDraftFile, kAssignmentFile, kSicknessFile});
  }
  for (const std::string& name : std::vector(names)) {
    names.push_back(name + std::string(kTemporarySuffix));
  }
  return names;
}

bool is_there(const fs::path& path) { return fs::exists(fs::symlink_status(path)); }

bool is_polders(const fs::path& folder) {
  return is_there(folder / kMarkFile) || migration::is_polders(folder);
}

// Such as a disk that is mounted there.
bool is_unused(const fs::path& folder) {
  return std::ranges::all_of(fs::directory_iterator(folder),
                             [](const fs::path& path) { return path.filename() == "lost+found"; });
}

// An agent whose folder was deleted under it may have made some of its files again.
bool has_only_machine_names(const fs::path& folder) {
  const std::vector<std::string> names = reserved_names(FolderUse::kMachine);
  return std::ranges::all_of(fs::directory_iterator(folder), [&](const fs::path& path) {
    return path.filename() == kLockFile || std::ranges::count(names, path.filename().native()) > 0;
  });
}

std::optional<fs::path> find_obstacle(const fs::path& folder, FolderUse use) {
  const bool is_ours = is_polders(folder);
  for (const std::string& name : reserved_names(use)) {
    const fs::path path = folder / name;
    const bool is_empty = name == kSavesFolder && fs::is_directory(path) && fs::is_empty(path);
    if (!is_ours && is_there(path) && !is_empty) return path;
  }
  if (use != FolderUse::kJob) return std::nullopt;
  for (const auto& [number, path] : machine_directories(folder)) {
    const bool is_leftover = is_ours && fs::is_directory(path) && has_only_machine_names(path);
    if (!is_leftover && !is_free_for_a_machine(path)) return path;
  }
  return std::nullopt;
}

void mark(const fs::path& folder) {
  if (is_there(folder / kMarkFile)) return;
  // Empty, so that several machines may make it at once, and on a disk that is full.
  std::ofstream(folder / kMarkFile, std::ios::app);
}

}  // namespace

void claim_folder(const fs::path& folder, FolderUse use) {
  const char* flag = use == FolderUse::kArchive ? "--archive" : "--dir";
  try {
    create_directories_durably(folder);
    // Another machine may be claiming an archive at this moment, and marks it before it writes.
    const std::optional<fs::path> obstacle = find_obstacle(folder, use);
    if (obstacle && find_obstacle(folder, use)) {
      throw UsageError(fmt::format(
          "{} is not Polder's, and Polder needs that name. Move it, or give {} a folder of its own",
          obstacle->string(), flag));
    }
    mark(folder);
  } catch (const std::system_error& error) {
    throw UsageError(
        fmt::format("cannot use {} as {}: {}", folder.string(), flag, error.code().message()));
  }
}

bool is_free_for_a_machine(const fs::path& folder) {
  if (!is_there(folder)) return true;
  return fs::is_directory(folder) && (is_unused(folder) || is_polders(folder));
}

bool is_read_only(const fs::path& folder) {
  return ::access(folder.c_str(), W_OK) != 0 && errno == EROFS;
}

void mark_machine_folder(const fs::path& folder) {
  try {
    create_directories_durably(folder);
    mark(folder);
  } catch (const std::system_error&) {
    return;
  }
}

void remove_machine_folder(const fs::path& folder, bool with_saves) {
  try {
    if (!with_saves && SaveFolder(folder).holds_anything()) return;
    SaveFolder(folder).remove_all();
    for (const fs::path& file : list_directory(folder / kLedgersFolder)) {
      if (file.filename().native().starts_with(kLedgerPrefix)) fs::remove(file);
    }
  } catch (const std::system_error&) {
    return;  // what stays is only a waste of space
  }
  std::error_code ignored;
  for (const char* name : {"etcd", "tls", "keepers"}) {
    fs::remove_all(folder / kControlFolder / name, ignored);
  }
  for (const std::string& name : reserved_names(FolderUse::kMachine)) {
    fs::remove(folder / name, ignored);
  }
  for (const char* name : {kLockFile, kMarkFile}) fs::remove(folder / name, ignored);
  if (!fs::is_symlink(folder, ignored) && !fs::remove(folder, ignored) && ignored) mark(folder);
}

std::map<unsigned, fs::path> machine_directories(const fs::path& job) {
  std::map<unsigned, fs::path> found;
  for (const fs::path& path : list_directory(job)) {
    const std::string name = path.filename();
    unsigned number = 0;
    std::from_chars(name.data() + 1, name.data() + name.size(), number);
    if (name == fmt::format("m{}", number)) found[number] = path;
  }
  return found;
}

}  // namespace polder
