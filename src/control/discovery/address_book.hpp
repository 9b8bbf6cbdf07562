// The latest keepers, kept on disk so that an agent that comes back can find its run.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace polder::control {

// It is only a hint, so a file that cannot be read or written is no error.
class AddressBook {
 public:
  explicit AddressBook(std::filesystem::path file);

  const std::vector<std::string>& addresses() const { return addresses_; }  // newest first
  void remember(const std::vector<std::string>& addresses);

 private:
  std::filesystem::path file_;
  std::vector<std::string> addresses_;
};

}  // namespace polder::control
