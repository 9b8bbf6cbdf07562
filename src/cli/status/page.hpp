#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace polder {

// Serves a job's read-only status page at /, and its Prometheus metrics at /metrics.
class StatusPage {
 public:
  // `address` is PORT, on loopback, or HOST:PORT. Port 0 is any free one. Throws UsageError.
  StatusPage(const std::filesystem::path& directory, const std::string& address);
  ~StatusPage();

  const std::string& url() const { return url_; }

 private:
  class Server;
  std::unique_ptr<Server> server_;
  std::string url_;
};

}  // namespace polder
