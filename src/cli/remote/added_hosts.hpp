// `polder add-hosts`, and the launcher's end of it.
#pragma once

#include <functional>

#include "cli/remote/hosts.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

// The words are as in a host file. Returns the exit status.
int add_hosts(const std::filesystem::path& directory, const std::vector<std::string>& words);

// Only the launcher's user is served.
class HostDesk {
 public:
  explicit HostDesk(const std::string& run);

  // Answers a caller, if one is waiting. `add` throws UsageError to refuse.
  void serve(const std::function<void(const std::vector<Host>&)>& add) const;

 private:
  Descriptor listener_;
};

}  // namespace polder::remote
