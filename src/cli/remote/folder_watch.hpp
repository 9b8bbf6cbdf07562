// Tells a relay which of its agent's files to read. The agent writes them on this host, so the
// kernel hears of each change even where the folder is on shared storage.
#pragma once

#include <filesystem>
#include <map>

#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

class FolderWatch {
 public:
  // Until then, and where the user has no inotify instance left, any file may have changed.
  void begin(const std::filesystem::path& folder);

  // Since this was last true for that name. It is also true now and then, in case of a miss.
  bool may_have_changed(const std::string& name);

  // Makes it true the next time, as for a file that was not read to its end.
  void look_again(const std::string& name) { looks_due_.erase(name); }

 private:
  Descriptor events_;
  std::map<std::string, Time, std::less<>> looks_due_;  // of files that have not changed
};

}  // namespace polder::remote
