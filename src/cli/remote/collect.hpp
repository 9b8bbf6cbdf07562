// `--collect`: copies what the program writes in one folder, on any host, to the same folder on the
// launcher's. A file appears there whole, and the one that was written last wins.
#pragma once

#include <deque>
#include <fstream>

#include "agent/disk/lock.hpp"
#include "cli/remote/messages.hpp"

namespace polder::remote {

// The relays of a host take turns, and share one list of what has been sent.
class FileSender {
 public:
  explicit FileSender(const Order& order);

  // Starts a round of sending what has changed. False if a round is under way on this host.
  bool begin_round();

  // None once the round is over.
  std::optional<FilePart> next();

  bool is_in_round() const { return turn_.has_value(); }

 private:
  using Version = std::pair<std::filesystem::file_time_type, std::uint64_t>;  // and size

  static std::optional<Version> version_of(const std::filesystem::path& path);
  void find_changes();

  std::filesystem::path folder_;
  std::filesystem::path ledger_;
  std::filesystem::file_time_type since_;
  bool trusts_ledger_;
  std::optional<DirectoryLock> turn_;
  std::map<std::string, Version> sent_;
  std::deque<std::pair<std::string, Version>> due_;
  bool has_sent_ = false;
  std::ifstream file_;
  std::uint64_t offset_ = 0;
};

class FileReceiver {
 public:
  // Each receiver for one folder needs a `name` of its own.
  FileReceiver(const std::filesystem::path& folder, const std::string& name);
  ~FileReceiver();

  // Throws std::runtime_error if the file cannot be written.
  void receive(const FilePart& part);

 private:
  std::filesystem::path folder_;
  std::filesystem::path draft_;
};

// Once the job has finished and all its files have arrived: removes the subfolders that the program
// has marked as of use only until then. Hosts that wrote them may be gone, so none can say so.
void remove_interim_folders(const std::filesystem::path& folder);

}  // namespace polder::remote
