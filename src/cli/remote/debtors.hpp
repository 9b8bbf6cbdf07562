// The hosts that may hold results which were never collected. A host is one from its first file
// until a last round has emptied it, in whichever run that is.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace polder::remote {

class Debtors {
 public:
  explicit Debtors(const std::filesystem::path& job) : folder_(job / ".polder-uncollected") {}

  const std::filesystem::path& folder() const { return folder_; }
  std::set<std::string> hosts() const;

  // A job does not need its launcher's disk, so these ignore failures.
  void add(const std::string& host) const;
  void remove(const std::string& host) const;
  void clear() const;

 private:
  std::filesystem::path folder_;  // with an empty folder for each
};

}  // namespace polder::remote
