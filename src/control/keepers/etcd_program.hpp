// What Polder needs to know of the etcd on this host: where it is, its flags and its complaints.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

namespace polder::control {

using EtcdVersion = std::array<std::size_t, 3>;

// These two throw UsageError: if there is none, and if it is too old. The second runs it.
std::filesystem::path find_etcd();
EtcdVersion check_etcd(const std::filesystem::path& program);

// Those that are the same for every member.
std::vector<std::string> tuning_flags(EtcdVersion version);

// Picks the cause of a member's end from its output, which ends in a stack trace or in its usage.
class EtcdComplaint {
 public:
  void hear(std::string_view line);
  const std::string& text() const { return text_; }

 private:
  std::string text_;
  bool is_final_ = false;
};

}  // namespace polder::control
