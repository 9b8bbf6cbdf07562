#include "model/read_size.hpp"

#include <algorithm>
#include <numeric>

namespace polder {

std::size_t answer_size(const Lookup& lookup) {
  std::size_t size = 0;
  for (const ByteSpan& span : lookup.spans) size += span.size;
  return size;
}

ReadSize size_of(const std::vector<Lookup>& lookups) {
  ReadSize size;
  for (const Lookup& lookup : lookups) {
    size.spans += lookup.spans.size();
    size.bytes += answer_size(lookup);
  }
  return size;
}

std::vector<Instalment> cut_into_instalments(std::vector<Lookup> lookups) {
  std::vector<Instalment> instalments;
  if (size_of(lookups).fits(kInstalment)) {
    std::vector<std::size_t> places(lookups.size());
    std::iota(places.begin(), places.end(), 0);
    instalments.push_back({std::move(lookups), std::move(places)});
    return instalments;
  }
  const ReadSize share{std::max(kInstalment.bytes / lookups.size(), kMaxPieceBytes),
                       kInstalment.spans / lookups.size() + 1};
  for (std::size_t place = 0; place < lookups.size(); ++place) {
    const Lookup& whole = lookups[place];
    std::size_t begun = 0;
    ReadSize taken = share;  // so that the first span begins an instalment
    for (ByteSpan rest : whole.spans) {
      while (rest.size > 0) {
        // A span is cut where stored pieces end, so that they can be sent as they are.
        const std::uint64_t end = (rest.offset + share.bytes) / kMaxPieceBytes * kMaxPieceBytes;
        const ByteSpan part{rest.offset, std::min(rest.size, end - rest.offset)};
        rest = {rest.offset + part.size, rest.size - part.size};
        taken = {taken.bytes + part.size, taken.spans + 1};
        if (!taken.fits(share)) {
          taken = {part.size, 1};
          instalments.resize(std::max(instalments.size(), ++begun));
          instalments[begun - 1].lookups.push_back(
              {whole.owner, whole.level, whole.round, whole.space});
          instalments[begun - 1].places.push_back(place);
        }
        instalments[begun - 1].lookups.back().spans.push_back(part);
      }
    }
  }
  return instalments;
}

}  // namespace polder
