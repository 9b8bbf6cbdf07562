// The fields of stencils, as global arrays: who holds their cells, and what those held at the job's
// last boundary outside an advance. See journal/fields-as-arrays.md.
#pragma once

#include <deque>
#include <mutex>

#include "model/collectives.hpp"
#include "model/snapshot.hpp"
#include "polder/field_holder.hpp"
#include "polder/read_kinds.hpp"
#include "worker/fields/box_owners.hpp"
#include "worker/fields/field_copy.hpp"

namespace polder::worker {

inline constexpr std::size_t kFirstFieldId = 0x10000;  // beyond all arrays
inline bool is_field(core::ArrayId id) { return index(id) >= kFirstFieldId; }
inline std::size_t number_of_field(core::ArrayId id) { return index(id) - kFirstFieldId; }
inline core::ArrayId id_of_field(std::size_t number) {
  return static_cast<core::ArrayId>(kFirstFieldId + number);
}

// Reads and writes name bytes of a holder's box as if its rows had no gaps. This visits them.
void for_each_run(const core::RawView& cells, std::size_t element_size, ByteSpan span,
                  const std::function<void(std::span<std::byte>)>& visit);

struct FieldGrid {
  // Outlives the program's stencil until the next boundary, since others may still read it.
  std::shared_ptr<core::FieldHolder> holder;
  Box3 bounds;
  BoxOwners owners;
  bool has_passed_boundary = false;

  bool is_live() const { return holder.use_count() > 1; }
};

struct Field {
  FieldGrid* grid = nullptr;  // none if the stencil is closed
  std::size_t number = 0;     // in the holder
  std::string name;
  core::Element element;
  std::size_t dimensions = 0;
  Box3 bounds;
  std::string before_change;  // this worker's box at the boundary, if it has changed since
  FieldCopy copy;
  bool has_open_view = false;  // through which the program may change it at any time

  // These throw UsageError unless the cells are in bounds, and have that many bytes.
  std::vector<Point3> checked(std::span<const Index> indices, std::size_t bytes) const;
  void check(const Box3& box, std::size_t bytes) const;

  core::RawView shown_cells(Rank self);  // as they were at the boundary
};

class Fields {
 public:
  explicit Fields(Rank self) : self_(self) {}

  core::ArrayId add(core::HeldField held);
  Field& operator[](core::ArrayId id);  // like the next, throws UsageError
  Field& accessible(core::ArrayId id);  // to get, put and their kin

  // If so, each boundary of the job outside an advance waits for all workers.
  bool are_open() const { return !grids_.empty() && !are_shut_; }
  void shut() { are_shut_ = true; }  // for a job of 0.3.0 or before, whose rounds must stay
  void set_advancing(const core::FieldHolder* holder) { advancing_ = holder; }

  // The `load` of a constant may read other stencils' fields, also during an advance.
  void note_constant() { has_constants_ = true; }
  bool has_constants() const { return has_constants_; }
  void set_loading(const core::FieldHolder* holder) { loading_ = holder; }
  bool is_loading() const { return loading_ != nullptr; }

  void keep_before_change(core::ArrayId id);  // any thread may call this
  void end_views();
  void note_wait();

  // At such a boundary, in this order.
  bool have_all_owners() const;
  void hold_all();  // so that the next announcement leaves no cell without an owner
  void announce(Collectives& tally);
  void take_announcements(const Collectives& total);
  void pass_boundary();

  // An advance of an open stencil lies between two of these, and nobody reads it meanwhile.
  void note_fence();
  void note_all_changed();

  enum class Values : bool { kOfLastBoundary, kPresent };
  void publish(core::ReadKinds kinds, Values values, Versions& versions, Allocator& allocator);

  void save(Snapshot& state, Allocator& allocator) const;
  void restore(const Snapshot& state);

 private:
  bool can_be_read(const Field& field, core::ReadKinds kinds) const;

  Rank self_;
  std::deque<FieldGrid> grids_;
  std::deque<Field> fields_;
  bool is_between_fences_ = false;
  bool are_shut_ = false;
  bool has_constants_ = false;
  const core::FieldHolder* advancing_ = nullptr;
  const core::FieldHolder* loading_ = nullptr;
  std::mutex copying_;
};

}  // namespace polder::worker
