// `--collect`: copies what the program writes in one folder, on any host, to the same folder on the
// launcher's. A file appears there whole, and the one that was written last wins.
#pragma once

#include <algorithm>

#include "cli/remote/transport/messages.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

// The name of an empty file. A host that sees it in a folder shares that with the launcher.
inline std::string receiver_mark(const Order& order) {
  std::string mark = order.marker + '-' + order.name;
  std::ranges::replace(mark, '/', '+');
  return mark;
}

// Where `name` in `folder` leads, relative to the folder if that is within it. Empty for nowhere.
std::string destination_of(const std::filesystem::path& folder, const std::filesystem::path& name);

// Whether the folder has this version of the file, or a later one.
bool has_copy_of(const SentFile& sent, const std::filesystem::path& folder);

class FileReceiver {
 public:
  // It lists its drafts and marks in the file `notes`, and removes those that are listed there.
  FileReceiver(const Order& order, std::filesystem::path notes);
  ~FileReceiver();

  // The program may have emptied the folder, and so removed the launcher's marker.
  void renew_marker();

  // Once a part is refused, so is the rest of its file.
  PartReceipt receive(const FilePart& part);
  PartReceipt receive(const Inventory& inventory) const;

 private:
  bool may_be_the_original(const FilePart& part, const std::filesystem::path& target);
  void mark(const std::filesystem::path& folder);
  void begin_draft(const FilePart& part, const std::filesystem::path& name);
  void append(const FilePart& part, const std::filesystem::path& target);
  void install(const FilePart& part, const std::filesystem::path& target);
  void drop_draft();
  void note_litter(const std::filesystem::path& path);
  void remove_litter();

  std::filesystem::path folder_;
  std::string marker_;
  std::string mark_;
  std::filesystem::path notes_;
  std::set<std::filesystem::path> litter_;
  std::optional<PartReceipt> refusal_;
  std::filesystem::path draft_;  // beside its target
  Descriptor file_;
  std::uint64_t size_ = 0;  // of the draft
};

// If a killed launcher has left a marker with that prefix: removes it, and the drafts of its run.
void remove_leftovers(const std::filesystem::path& folder, const std::string& prefix);

bool is_interim_file(const std::filesystem::path& folder, const std::filesystem::path& name);

// Once the job has finished and all its files have arrived: removes the subfolders that the program
// has marked as of use only until then. Hosts that wrote them may be gone, so none can say so.
void remove_interim_folders(const std::filesystem::path& folder);

}  // namespace polder::remote
