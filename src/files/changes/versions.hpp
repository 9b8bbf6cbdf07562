// Copies of one name's shadows, for the pod-mates that read them. They lie beside the notes, so a
// host sees them if it sees the file. Failures throw std::system_error.
#pragma once

#include <filesystem>

#include "files/changes/note.hpp"

namespace polder::changes {

class Versions {
 public:
  explicit Versions(std::filesystem::path folder) : folder_(std::move(folder)) {}

  bool exist() const;

  // What a stretch has left: that file, or else something unknown.
  void add(Stretch stretch, const std::optional<std::string>& file) const;

  std::optional<std::string> last_before(Stretch stretch) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace polder::changes
