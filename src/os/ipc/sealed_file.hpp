#pragma once

#include <string>
#include <string_view>

#include "os/descriptor.hpp"

namespace polder {

// Memory that this process's children can open by a path, but not change.
class SealedFile {
 public:
  explicit SealedFile(std::string_view content);  // throws std::system_error
  std::string path() const;
  int descriptor() const { return file_.get(); }

 private:
  Descriptor file_;
};

}  // namespace polder
