// A stand-in's side of the copying: answers offers, and puts files in their places. A file appears
// there whole. All calls block.
#pragma once

#include "cli/remote/results/result_messages.hpp"
#include "cli/remote/transport/order.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

class FileReceiver {
 public:
  // It lists its drafts and marks in the file `notes`, and removes those that are listed there.
  FileReceiver(const Order& order, std::filesystem::path notes);
  ~FileReceiver();

  // The program may have emptied the folder, and so removed the launcher's marker.
  void renew_marker();

  PartReceipt receive(const Offer& offer);
  PartReceipt receive(const FilePart& part);  // once one is refused, so is the rest of its file
  PartReceipt receive(const Stays& stays) const;

 private:
  bool wants(const LauncherManifest& manifest, const Offer::Item& item);
  void mark(const std::filesystem::path& folder);
  void begin_draft(const FilePart& part);
  void append(const FilePart& part);
  void install(const FilePart& part);
  void drop_draft();
  void note_litter(const std::filesystem::path& path);
  void remove_litter();

  std::filesystem::path folder_;
  std::string marker_;
  std::string mark_;
  std::filesystem::path notes_;
  std::set<std::filesystem::path> litter_;
  std::string refusal_;
  std::filesystem::path draft_;  // beside its target
  Descriptor file_;
  std::uint64_t size_ = 0;                           // of the draft
  std::map<std::string, Replacement> replacements_;  // so that each name holds one old copy
};

}  // namespace polder::remote
