// Which files are Polder's, in a folder that a user has named. Polder reserves a few names there,
// and writes or deletes no others. It takes a folder only if none of them is in use for something
// else, and then marks it as its own.
#pragma once

#include <filesystem>
#include <map>

namespace polder {

enum class FolderUse : std::uint8_t {
  kJob,      // a launcher's --dir, which has a folder for each machine
  kMachine,  // an agent's
  kArchive,
};

inline constexpr const char* kKeyFile = "key";
inline constexpr const char* kMarkFile = ".polder";
inline constexpr const char* kLockFile = "lock";
inline constexpr const char* kHistoryFile = "events.jsonl";
inline constexpr const char* kReportFile = "status";
inline constexpr const char* kReportDraftFile = "status.new";
inline constexpr const char* kRecordFile = "record";
inline constexpr const char* kReserveFile = "record.room";
inline constexpr const char* kLeaseFile = "lease";
inline constexpr const char* kLedgersFolder = "ledgers";
inline constexpr const char* kLedgerPrefix = "inputs-of-";  // of the files in it
inline constexpr const char* kCausesFolder = ".polder-causes";
inline constexpr const char* kSicknessFile = ".polder-sickness";
inline constexpr const char* kSavesFolder = "saves";
inline constexpr const char* kAssignmentFile = "assignment";
inline constexpr const char* kUnreadOutputFile = "unread-output";
inline constexpr const char* kUnreadMessagesFile = "unread-messages";

// Makes the folder if need be. Throws UsageError if a file that is not Polder's is in the way.
void claim_folder(const std::filesystem::path& folder, FolderUse use);

// Whether a launcher may give this folder to a machine: it is missing, or it is Polder's.
bool is_free_for_a_machine(const std::filesystem::path& folder);

// As a file system becomes after an error.
bool is_read_only(const std::filesystem::path& folder);

// Makes such a folder if need be. Its agent will say so if that has failed.
void mark_machine_folder(const std::filesystem::path& folder);

// Deletes what Polder keeps in it, and the folder too unless something else is there. One that
// holds saves is left alone, unless `with_saves`.
void remove_machine_folder(const std::filesystem::path& folder, bool with_saves);

// The folders m0, m1 and so on of a launcher, by number.
std::map<unsigned, std::filesystem::path> machine_directories(const std::filesystem::path& job);

}  // namespace polder
