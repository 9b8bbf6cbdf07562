// The messages that boundaries have delivered. Long ones stay in the pieces that they came in.
#pragma once

#include "worker/arrays/private_bytes.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {

// Runs of messages, as in message_runs.hpp, with gaps for the bytes that lie in pieces.
struct Mail {
  struct Gap {
    std::size_t place = 0;  // in `runs`
    Piece piece;
    Bytes bytes;
  };

  std::string runs;
  std::vector<Gap> gaps;

  std::size_t size() const;
  void copy_to(std::span<std::byte> room) const;
  std::vector<core::Packet> by_sender() const;
};

class HeldMail {
 public:
  HeldMail(std::string_view name, core::Element element) : held_(name, element, {}) {}

  const PrivateBytes& declared() const { return held_; }  // for its name and element
  PrivateBytes& whole();                                  // with no gaps

  void begin_run(Rank sender);
  void add_to_run(BlobReader& parcel, std::size_t size);
  void take(Mail& mail);  // which gives its memory in exchange

 private:
  PrivateBytes held_;
  std::vector<Mail::Gap> gaps_;
  std::size_t run_start_ = 0;
};

}  // namespace polder::worker
