// The inputs that workers read from the file itself, and not from a copy. The agent keeps its own
// descriptor of each for the rest of the run, so it sees an edit in place whoever has the file
// open, and under any name or none. All calls block.
#pragma once

#include <deque>
#include <functional>

#include "files/inputs/files/contents.hpp"

namespace polder::inputs {

// What lasts longer gets a dearer check. A save or the finish gets the last.
enum class Check : std::uint8_t { kQuick, kForALine, kFull };

class HeldFiles {
 public:
  // The files of a folder or a mosaic may be thousands, and must not displace the others.
  enum class Role : std::uint8_t { kCode, kNamedInput, kOneOfMany };

  // A file that takes the name of one does no harm, since whoever has the old one open keeps that.
  enum class Finding : std::uint8_t {
    kEdited,
    kRestamped,   // its bytes are the same, but may not have been all the time
    kOutOfSight,  // the limit on open files took its descriptor, and now its name is gone too
  };
  using Report = std::function<void(const std::string& name, Finding)>;

  // Of each role. Only a full check looks at older ones.
  static constexpr std::size_t kMostInQuickCheck = 512;

  explicit HeldFiles(Contents& contents) : contents_(contents) {}

  // Returns the digest of the file at `path`, if there is one. The file is held to its first.
  std::optional<std::uint64_t> hold(const std::string& name, const std::string& path, Role role);
  void forget(const std::string& name);  // the job itself writes it
  bool has_data() const { return has_data_; }

  // Of code, it reports only edits.
  void check(Check check, const Report& report);

 private:
  struct File {
    std::string path;
    Role role{};
    Descriptor descriptor;
    std::uint64_t digest = 0;
    FileStamp stamp;
    bool was_at_rest = false;   // so an edit gives it another stamp
    bool hides_stores = false;  // through a mapping, which then leave no stamp

    std::optional<FileStamp> look(Check check) const;
  };
  using Files = std::map<std::pair<std::string, std::uint64_t>, File>;  // by name and inode

  std::optional<Finding> examine(File& file, Check check);

  Contents& contents_;
  Files files_;
  std::map<Role, std::deque<Files::iterator>> with_descriptors_;  // oldest first
  bool has_data_ = false;
};

}  // namespace polder::inputs
