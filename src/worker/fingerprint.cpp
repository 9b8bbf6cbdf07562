#include "worker/fingerprint.hpp"

#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::worker {

std::uint64_t mix(std::uint64_t fingerprint, std::string_view more) {
  const Digest both{fingerprint, digest_of(bytes_in(more))[0]};
  return digest_of(core::bytes_of(both))[0];
}

}  // namespace polder::worker
