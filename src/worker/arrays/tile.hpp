// A worker's own cells of one array, with their halo.
#pragma once

#include <optional>

#include "model/operations.hpp"
#include "worker/arrays/tile_history.hpp"
#include "worker/arrays/undo_log.hpp"

namespace polder::worker {

// The front buffer holds the values of the last boundary. Views write to the back buffer, and
// commit() swaps the two. They differ only in the boxes `stale_` and `written_`, so a program that
// overwrites the same boxes in every step never causes a copy.
class Tile {
 public:
  Tile(const TileFormat& format, core::Type type);

  const TileFormat& format() const { return format_; }
  const std::byte* front() const { return front_.data(); }

  // The buffer for a view that may change `boxes`. Throws UsageError if modes are mixed.
  std::byte* open_view(core::ViewMode mode, std::span<const Box3> boxes);
  bool has_writable_view() const { return !written_.empty(); }
  const std::vector<Box3>& written() const { return written_; }
  bool is_updating() const { return has_writable_view() && in_place_; }
  void commit();
  // A buffer with the values of the last boundary, whatever open views have changed since. If those
  // update, it must have remembered the moment before. Throws UsageError.
  const std::byte* committed();

  // From now until forget(), it can make a snapshot of front() as it is at this moment.
  std::size_t remember();
  Chain recollect(std::size_t moment, Allocator& allocator) const;
  void forget();

  // The same for one more moment, which is independent of those.
  void pin() { remember_in(pinned_); }
  void unpin() { pinned_.forget(); }
  std::size_t changes_since_pin() const { return pinned_.undo.size(); }
  void read_pinned(std::uint64_t offset, std::span<std::byte> out) const;
  Chain recollect_pinned(Allocator& allocator) const { return recollect(pinned_, 0, allocator); }

  // A cell that a view has changed outside its boxes, if a save taken now would not restore the
  // tile as it is. It reads all touched pages that no view has named since the last snapshot.
  std::optional<Point3> find_stray_write();

  // Most of it will be written.
  bool is_dense() const { return dense_; }
  void expect_dense();

  // Puts the buffers into shared memory that is all zeros. No view may be open.
  void move_to(std::span<std::byte> first, std::span<std::byte> second);
  // Makes the back buffer equal to the front, and returns it. Views that update() leave it so.
  const std::byte* copy_front();

  const TileHistory& history() const { return history_; }
  TileHistory& history() { return history_; }

  // The buffer with the newest values, those of open views included.
  const std::byte* newest() const { return writing_back() ? back_->data() : front(); }

  // While a view is open, only apply() may be used, and it changes newest() alone.
  struct Write {
    std::uint64_t offset = 0;
    Bytes values;
  };
  void apply(Operation operation, const Write& write);
  void put_in_halo(const Write& write);                               // which no other worker reads
  void apply_pieces(Operation operation, std::vector<Write> writes);  // that do not overlap

  // Each record starts with a cell's offset, in 4 or 8 bytes, and ends with a value.
  struct RecordLayout {
    std::size_t offset_bytes = 0;
    std::size_t value_at = 0;
  };
  void apply_to_cells(Operation operation, Bytes records, RecordLayout layout);

  // Of the newest values.
  const Chain& snapshot(Allocator& allocator, Purpose purpose);
  Version publish(Allocator& allocator);  // the same, but scattered writes copy no pages
  // The same for what was front() at the last boundary. Since then there may have been views and a
  // commit(), but no change in place, and no snapshot of newer values.
  Version publish_earlier(const std::byte* buffer, Allocator& allocator);
  void restore(Chain chain);
  void clear();  // to zeros, which take no memory

 private:
  // A swap leaves the old front behind, so it costs no copy until that buffer is needed again.
  struct Past {
    UndoLog undo;
    bool is_remembered = false;
    bool undoes_back = false;
    std::size_t moment = 0;       // the last
    bool has_logged_all = false;  // since then
    std::vector<Box3> logged;     // some of the updated boxes, since the last moment

    bool logs() const { return is_remembered && !has_logged_all; }
    void forget();
  };

  bool writing_back() const { return has_writable_view() && !in_place_; }
  std::optional<Point3> find_difference(std::uint64_t page, const std::byte* other) const;
  void look_for_stray_write(std::span<const Box3> boxes);
  void poison_margins(std::span<const Box3> boxes) const;
  void create_back();
  void refresh_back();  // but for what open views may change
  bool changes_nothing(Operation operation, const Write& write) const;
  void combine(Operation operation, const Write& write) const;
  std::size_t remember_in(Past& past);
  Chain recollect(const Past& past, std::size_t moment, Allocator& allocator) const;
  const std::byte* undo_base(const Past& past) const {
    return past.undoes_back ? back_->data() : front();
  }
  bool logs() const { return seen_.logs() || pinned_.logs(); }
  void log_span(Past& past, std::uint64_t offset, std::uint64_t size);
  void log_span(std::uint64_t offset, std::uint64_t size);
  void log_write(const Write& write);
  void log_box(Past& past, const Box3& box);
  void log_update(Past& past, std::span<const Box3> boxes);
  void release_back(Past& past);
  void release_back();

  TileFormat format_;
  core::Type type_;
  SparseMemory front_;
  std::optional<SparseMemory> back_;
  std::span<std::byte> room_for_back_;  // if the front is in shared memory
  bool dense_ = false;
  std::vector<Box3> stale_;                   // where the back buffer is behind the front
  std::vector<Box3> written_;                 // what open views may change
  bool in_place_ = false;                     // open views write to the front
  std::optional<std::size_t> before_update_;  // that moment, if it is remembered
  bool back_is_committed_ = false;            // during an update
  bool may_have_strayed_ = false;  // a view has named less than the tile, since the last search
  std::optional<Point3> stray_;    // that a later view would have hidden
  TileHistory history_;            // of the front

  Past seen_;
  Past pinned_;
};

}  // namespace polder::worker
