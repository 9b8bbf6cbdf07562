// `--collect`: copies what the program writes in one folder, on any host, to the same folder on the
// launcher's. A file appears there whole, and the one that was written last wins.
#pragma once

#include "cli/remote/messages.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

bool lies_within(const std::filesystem::path& inner, const std::filesystem::path& outer);

class FileReceiver {
 public:
  // Each receiver for one folder needs a `name` of its own, among those of all jobs.
  FileReceiver(const std::filesystem::path& folder, const std::string& name);
  ~FileReceiver();

  // Once a part has failed, so does the rest of its file.
  PartReceipt receive(const FilePart& part);

 private:
  void begin_draft(const FilePart& part, const std::filesystem::path& name);
  void append(const FilePart& part, const std::filesystem::path& target);
  void install(const FilePart& part, const std::filesystem::path& target);
  void drop_draft();

  std::filesystem::path folder_;
  std::string draft_name_;
  std::filesystem::path draft_;  // beside its target
  Descriptor file_;
  std::uint64_t size_ = 0;  // of the draft
};

// Once the job has finished and all its files have arrived: removes the subfolders that the program
// has marked as of use only until then. Hosts that wrote them may be gone, so none can say so.
void remove_interim_folders(const std::filesystem::path& folder);

}  // namespace polder::remote
