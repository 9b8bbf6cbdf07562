// The files that the code in an image came from.
#pragma once

#include <optional>
#include <string>

#include "image/machine/address_space.hpp"
#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::image {

class CodeFiles {
 public:
  // These addresses hold the file's bytes from `offset` on.
  void note(const std::string& path, Address begin, std::size_t size, std::uint64_t offset);

  // An image goes on with the code that it holds, so a resume must not pretend to run other code.
  // The system's own libraries may be updated meanwhile. Throws UsageError.
  void require_unchanged() const;

  // As in "./model+0x1a2b", for addr2line.
  std::string describe(Address instruction) const;

  POLDER_FIELDS(parts_)

 private:
  struct Part {
    std::string path;
    Address begin = 0;
    std::uint64_t size = 0;
    std::uint64_t offset = 0;
    std::optional<Digest> digest;  // of the whole file, unless it is the system's
    POLDER_FIELDS(path, begin, size, offset, digest)
  };

  std::vector<Part> parts_;
};

}  // namespace polder::image
