// The job key: a certificate authority that every machine of a job holds, in one PEM file.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace polder {

// What one machine needs for mutual TLS, as client and as server. All three are PEM text.
struct Identity {
  std::string authority;
  std::string certificate;
  std::string private_key;
};

class JobKey {
 public:
  static JobKey generate();

  // Throws UsageError if the file is missing, is not a job key, or may be read by other users.
  static JobKey load(const std::filesystem::path& path);

  // With mode 0600. Throws UsageError if the file exists or cannot be written.
  void save(const std::filesystem::path& path) const;

  // A fresh identity for localhost, all of this machine's IP addresses, and these names or
  // addresses.
  Identity issue(const std::vector<std::string>& hosts = {}) const;

 private:
  explicit JobKey(std::string pem) : pem_(std::move(pem)) {}

  std::string pem_;
};

struct IdentityFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// For programs that want files, such as etcd. Makes the directory, and replaces older files.
IdentityFiles write_identity(const Identity& identity, const std::filesystem::path& directory);

}  // namespace polder
