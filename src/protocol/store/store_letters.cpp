#include "protocol/store/store_letters.hpp"

#include "model/codec.hpp"

namespace polder::store {
namespace {

// Any other letter begins with its sender's id, which is never 0.
const std::string kMark(sizeof(MachineId), '\0');

}  // namespace

bool is_store_letter(const Frame& frame) { return frame.header.starts_with(kMark); }

Frame seal(const Letter& letter) {
  Encoder out;
  out.write(kMark.data(), kMark.size());
  out(letter);
  return std::move(out.frame);
}

Letter unseal(const Frame& frame) {
  if (!is_store_letter(frame)) throw Malformed("a frame is not for the store");
  return decode<Letter>(std::string_view(frame.header).substr(kMark.size()));
}

std::size_t size_of(const Call& call) {
  const auto* write = std::get_if<Write>(&call.request);
  if (write == nullptr) return 0;
  std::size_t bytes = 0;
  for (const auto& [key, value] : write->transaction.put) bytes += key.size() + value.size();
  return bytes;
}

}  // namespace polder::store
