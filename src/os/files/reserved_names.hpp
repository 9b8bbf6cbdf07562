// What Polder keeps in a job's folder, a machine's or an archive. See docs/formats.md.
#pragma once

namespace polder {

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

}  // namespace polder
