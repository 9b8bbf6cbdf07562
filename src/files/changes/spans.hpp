// Whose bytes a log holds, as far as the records of its openings show. No I/O. See log_book.hpp.
#pragma once

#include <span>

#include "files/changes/overwrites.hpp"

namespace polder::changes {

// As it lies in a log's book. No record crosses a page, so a power cut leaves it whole or zero.
struct LogRecord {
  enum class Event : std::uint32_t {
    kNone,
    kOpening,
    kRewriting,  // an opening, after which the rank's earlier bytes are as of this moment
    kCutting,    // an opening that replaces all bytes from `size` on
    kClosing,
    kExactClosing,  // the opening has written all of `bytes`, and nothing else
  };

  Event event{};
  std::uint32_t rank = 0;
  std::uint64_t run = 0;
  std::uint64_t boundaries = 0;  // of the job, that the rank has passed
  Stretch stretch = 0;
  ByteRange bytes;            // of an opening only the beginning counts
  std::uint64_t size = 0;     // of the log
  std::uint64_t earlier = 0;  // so many records were there before that size was taken
};
static_assert(sizeof(LogRecord) == 64);

// Where one opening's bytes lie. Unless it is exact, others' may lie among them.
struct Span {
  LogRecord opening;
  ByteRange bytes;
  bool is_exact = false;
  bool is_open = true;
};

// For a log that has this size now.
std::vector<Span> spans_of(std::span<const LogRecord> records, std::uint64_t size);

// False if all bytes within that span are shown to be others'.
bool may_have_written(const Span& span, const std::vector<Span>& all);

// The bytes within that range which lie in no span, in order.
std::vector<ByteRange> gaps_in(ByteRange range, const std::vector<Span>& all);

// The bytes of the chosen spans, in order. None if they cannot be told from those of other spans.
// What somebody else has added is among them only if it lies in a span that is not exact.
std::optional<std::vector<ByteRange>> bytes_of(const std::vector<Span>& all,
                                               const std::function<bool(const Span&)>& is_chosen);

}  // namespace polder::changes
