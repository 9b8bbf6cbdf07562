// The inputs that workers read from the file itself, and not from a copy. The agent keeps its own
// descriptor of each for the rest of the run, so it sees an edit in place whoever has the file
// open, and under any name or none. All calls block.
#pragma once

#include <deque>

#include "agent/inputs/files/contents.hpp"

namespace polder::inputs {

// A save or the finish lasts, so its check costs more than that of a printed line.
enum class Check : bool { kQuick, kFull };

class HeldFiles {
 public:
  // The files of a folder or a mosaic may be thousands, and must not displace the others.
  enum class Role : std::uint8_t { kCode, kNamedInput, kOneOfMany };

  // For each role, and fewer under a low limit on open files. Older files lose their descriptor,
  // and only a full check finds them, by name.
  static constexpr std::size_t kMostDescriptors = 512;

  explicit HeldFiles(Contents& contents) : contents_(contents) {}

  // Returns the digest of the file at `path`, if there is one, and holds the file to it.
  std::optional<std::uint64_t> hold(const std::string& name, const std::string& path, Role role);
  void forget(const std::string& name);  // the job itself writes it
  bool has_data() const { return has_data_; }

  // The name of one whose bytes have changed. A file that takes its name does no harm, since
  // whoever has the old one open keeps that.
  std::optional<std::string> find_edited(Check check);
  std::optional<std::string> find_edited(std::uint64_t inode);
  bool has(std::uint64_t inode) const;

 private:
  struct File {
    std::string path;
    Descriptor descriptor;
    std::uint64_t digest = 0;
    FileStamp stamp;
    bool was_at_rest = false;   // so an edit gives it another stamp
    bool hides_stores = false;  // through a mapping, which then leave no stamp
  };
  using Files = std::map<std::pair<std::string, std::uint64_t>, File>;  // by name and inode

  bool is_edited(File& file, Check check);

  Contents& contents_;
  Files files_;
  std::map<Role, std::deque<Files::iterator>> with_descriptors_;  // oldest first
  bool has_data_ = false;
};

}  // namespace polder::inputs
