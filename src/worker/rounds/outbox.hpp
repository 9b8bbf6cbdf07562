// One-sided writes, messages and lines that wait for their boundary.
#pragma once

#include <map>

#include "model/tally.hpp"
#include "worker/arrays/catalog.hpp"
#include "worker/rounds/cell_sorter.hpp"
#include "worker/rounds/outgoing_bytes.hpp"

namespace polder::worker {

// Saves hold records, so these numbers must stay.
enum class RecordKind : std::uint8_t {
  kSpan,
  kMessages,
  kCells,     // each is a CellOffset and one value
  kQuestion,  // of a fetch: offsets in the tile
  kAnswer,    // the values there
  kField,     // a span of a stencil's field
  kTerms,     // a slice of a row that the receiver reduces
  kResults    // the sender's slice, reduced
};

// Comes before the values of each record, in an outbox and in a parcel.
struct WriteHeader {
  std::uint64_t offset = 0;  // of a span, in the owner's tile
  std::uint32_t size = 0;    // of the values, in bytes
  std::uint16_t target = 0;  // an array, a field, a mailbox, or the list of a fetch
  Operation operation{};
  RecordKind kind{};
};
static_assert(std::has_unique_object_representations_v<WriteHeader>);

// What waits for one level.
struct Batch {
  std::map<Rank, OutgoingBytes> records;  // by destination, in program order
  bool wrote = false;                     // to an array
  std::vector<Line> lines;
  POLDER_FIELDS(records, wrote, lines)
};

// Its functions throw UsageError.
class Outbox {
 public:
  Outbox() = default;
  explicit Outbox(std::size_t levels) : batches_(levels) {}

  void scatter(SharedArray& array, Operation operation, std::span<const Index> points, Bytes values,
               Allocator& allocator);
  void write_box(SharedArray& array, Operation operation, const Box3& box, Bytes values,
                 Allocator& allocator);
  // Gives the cells of this worker's old tile to their new owners. Those that stay land at once.
  void hand_over(SharedArray& array, const Tile& old, Allocator& allocator);
  void post(Level level, Rank to, core::MailboxId mailbox, std::size_t element_size, Bytes values,
            Allocator& allocator);
  void print(Line line) { batches_[index(kJobLevel)].lines.push_back(std::move(line)); }

  Batch take(Level level) { return std::exchange(batches_[index(level)], {}); }

  POLDER_FIELDS(batches_)

 private:
  void scatter_some(SharedArray& array, Operation operation, std::span<const Index> points,
                    Bytes values, Allocator& allocator);
  OutgoingBytes& records_for(SharedArray& array, Rank owner);

  std::vector<Batch> batches_;
  CellSorter sorter_;
};

}  // namespace polder::worker
