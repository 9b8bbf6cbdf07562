// Worker's calls on the cells of arrays and fields: views, reads and writes.
#include "worker/call_guards.hpp"

namespace polder::worker {
namespace {

// A reprise has zeros for a read that its journal lacks.
void copy_unless_same(std::optional<Bytes> value, std::span<std::byte> out) {
  if (!value || value->empty()) {
    std::ranges::fill(out, std::byte{});
  } else if (value->data() != out.data()) {
    copy_bytes(*value, out.data());
  }
}

bool is_on_demand(SharedArray& array, std::span<const Index> points) {
  bool found = false;
  if (!array.is_on_demand_at(kJobLevel)) return found;
  array.locate(points, [&](std::size_t, Rank owner, std::uint64_t) {
    found |= array.level_of(owner) == kJobLevel;
  });
  return found;
}

bool is_on_demand(SharedArray& array, const Box3& box) {
  if (!array.is_on_demand_at(kJobLevel)) return false;
  array.require_inside(box);
  return std::ranges::any_of(array.shares(box), [&](const SharedArray::Share& share) {
    return array.level_of(share.owner) == kJobLevel;
  });
}

}  // namespace

std::byte* Worker::open_view(SharedArray& array, core::ViewMode mode, std::span<const Box3> boxes) {
  for (const Box3& box : boxes) array.require_owned(box);
  if (loops_.reentering()) return supersteps_.stand_ins().tile(array).open_view(mode, boxes);
  if (mode != core::ViewMode::kRead && loops_.innermost().phase == LoopFrame::Phase::kPassed) {
    throw UsageError(fmt::format(
        "a writable view of array '{}' was taken after wait(), so no boundary would follow it. "
        "Take it in an inner loop, or in the next superstep",
        array.name()));
  }
  // A split boundary shows others the whole tile, with the cells that are yet to be set. They get
  // their old values, unless this loop has shown that it does not split.
  const bool shown = catalog_.traffic(agent_.shape().pod_level()).watched.contains(array.id()) &&
                     (loops_.innermost().number == 0 || boundaries_.may_split_pod());
  if (mode == core::ViewMode::kOverwrite && shown) mode = core::ViewMode::kWrite;
  // A read by index takes the values before an update from the same log as a jump.
  const bool may_be_read = mode == core::ViewMode::kUpdate && boundaries_.may_read(array);
  if (loops_.innermost().id != without_jump_ || may_be_read)
    supersteps_.stand_ins().note_view(array, boundaries_.view_clock());
  if (mode == core::ViewMode::kUpdate) {
    loops_.journal().settle_reads_of(array.id());
    boundaries_.publisher().prepare_update(array.id());
  }
  return array.tile().open_view(mode, boxes);
}

core::RawView Worker::view(StepId step, ArrayId id, core::ViewMode mode,
                           std::span<const Box3> boxes) {
  if (is_field(id) && (mode == core::ViewMode::kRead || mode == core::ViewMode::kUpdate)) {
    const Field& field = *running([&] { return &fields().accessible(id); });
    core::RawView view =
        field.grid->holder->view(step, field.number, mode == core::ViewMode::kUpdate);
    view.clock = &boundaries_.view_clock();
    view.taken_at = *view.clock;
    return view;
  }
  begin_view(step);
  boundaries_.open_view();
  std::byte* const buffer = checked([&] { return open_view(catalog_[id], mode, boxes); });
  const bool writable = mode != core::ViewMode::kRead;
  const TileFormat& format = catalog_[id].tile().format();
  const std::uint64_t& clock = boundaries_.view_clock();
  return {buffer + format.origin,
          format.tile,
          writable ? format.tile : format.reach,
          format.plane_bytes,
          format.row_bytes,
          &clock,
          clock};
}

void Worker::begin_view(StepId step) {
  effect(step, [](LoopFrame&) {});
  checked([&] { loops_.note_view(); });
}

bool Worker::view_keepsake(StepId step) {
  begin_view(step);
  return !loops_.reentering();
}

std::optional<std::string> Worker::recall(std::function<std::vector<Bytes>()> describe) {
  if (loops_.reentering()) return supersteps_.stand_ins().keepsake();
  supersteps_.stand_ins().note_keepsake(std::move(describe));
  return std::nullopt;
}

void Worker::run_once(const std::function<void()>& work) {
  if (loops_.reentering()) return;
  const bool was_paused = loops_.journal().set_paused(true);
  try {
    work();
  } catch (...) {
    loops_.journal().set_paused(was_paused);
    throw;
  }
  loops_.journal().set_paused(was_paused);
}

void Worker::refuse_view(ArrayId id, const core::RawView& view, Point3 point) {
  const core::ArrayInfo array = info(id);
  if (*view.clock != view.taken_at) {
    fail(fmt::format("a view of array '{}' was used after its superstep's boundary. Take it again",
                     array.name));
  }
  fail(fmt::format("index {} is out of range for this view of array '{}', which reaches {}",
                   describe(point, array.dimensions), array.name,
                   describe(view.reach, array.dimensions)));
}

void Worker::gather(StepId step, ArrayId array, std::span<const Index> points,
                    std::span<std::byte> out) {
  if (is_field(array)) {
    const auto cells =
        running([&] { return fields().accessible(array).checked(points, out.size()); });
    return read_field(step, array, out, [&](FieldRead& read) { read.gather(cells); });
  }
  const auto read = [&]() -> Bytes {
    SharedArray& found = catalog_[array];
    const auto gather = [&] { reader_.gather(found, points, out); };
    if (is_on_demand(found, points)) return observe_read(array, out, gather);
    gather();
    return out;
  };
  copy_unless_same(
      journalled(step, source_of_value(ValueKind::kArray, index(array), out.size()), read), out);
}

void Worker::read_box(StepId step, ArrayId array, const Box3& box, std::span<std::byte> out) {
  if (is_field(array)) {
    running([&] { fields().accessible(array).check(box, out.size()); });
    return read_field(step, array, out, [&](FieldRead& read) { read.read_box(box); });
  }
  const auto read = [this, array, box](std::span<std::byte> room) {
    reader_.read_box(catalog_[array], box, room);
    return room;
  };
  const std::uint64_t source = source_of_value(ValueKind::kArray, index(array), out.size());
  if (!loops_.reentering() && checked([&] { return is_on_demand(catalog_[array], box); })) {
    const auto observe = [&] { return observe_read(array, out, [&] { read(out); }); };
    return copy_unless_same(journalled(step, source, observe), out);
  }
  // The tile may change under an open update(), and when a view follows an arrive().
  const bool stays = loops_.innermost().phase != LoopFrame::Phase::kArrived &&
                     !checked([&] { return catalog_[array].tile().is_updating(); });
  const auto first_read = [&] { return read(out); };
  copy_unless_same(journalled(step, source, first_read, stays ? Reread(read) : Reread()), out);
}

void Worker::scatter(StepId step, ArrayId array, Operation operation, std::span<const Index> points,
                     Bytes values) {
  effect(step, [&](LoopFrame&) {
    if (is_field(array)) {
      boundaries_.field_writes().scatter(array, operation, points, values);
      const Field& field = fields()[array];
      return supersteps_.footprint().note_writes(field.name, field.element, std::as_bytes(points),
                                                 values);
    }
    boundaries_.outbox().scatter(catalog_[array], operation, points, values, agent_.allocator());
    supersteps_.footprint().note_writes(catalog_[array], std::as_bytes(points), values);
  });
}

void Worker::write_box(StepId step, ArrayId array, Operation operation, const Box3& box,
                       Bytes values) {
  effect(step, [&](LoopFrame&) {
    if (is_field(array)) {
      boundaries_.field_writes().write_box(array, operation, box, values);
      const Field& field = fields()[array];
      return supersteps_.footprint().note_writes(field.name, field.element, core::bytes_of(box),
                                                 values);
    }
    boundaries_.outbox().write_box(catalog_[array], operation, box, values, agent_.allocator());
    supersteps_.footprint().note_writes(catalog_[array], core::bytes_of(box), values);
  });
}

ArrayId Worker::declare_field(const core::HeldField& field) {
  return running([&] { return fields().add(field); });
}

void Worker::will_move(ArrayId field) {
  if (fields()[field].grid != nullptr && fields().are_open() && boundaries_.split(kJobLevel)) {
    fail(
        "revert() of an open stencil cannot come between the job's arrive() and wait(). Move it "
        "before");
  }
  will_change(field);
}

void Worker::fence_fields(StepId step) {
  if (fields().are_open()) effect(step, [&](LoopFrame& frame) { supersteps_.fence(frame); });
}

void Worker::pass_empty_advance() {
  if (!loops_.reentering()) running([&] { supersteps_.pass_empty_advance(); });
}

void Worker::declare_constant() {
  if (fields().has_constants()) return;  // no round has withheld anything since the first
  fields().note_constant();
  if (!loops_.reentering()) running([&] { supersteps_.publish_withheld(); });
}

void Worker::load_constant(const core::FieldHolder& stencil,
                           const std::function<void()>& load) try {
  fields().set_loading(&stencil);
  load();
  fields().set_loading(nullptr);
} catch (...) {
  fields().set_loading(nullptr);
  throw;
}

// A replay can read again whatever a round has published, and may need other cells of it.
Bytes Worker::observe_read(ArrayId id, std::span<std::byte> out,
                           const std::function<void()>& read) {
  const bool is_loading = fields().is_loading();
  if (!is_loading) supersteps_.footprint().end_before_observing();
  if (is_loading ||
      (is_field(id) ? boundaries_.publishes_fields() : !boundaries_.has_withheld_arrays())) {
    read();
    return out;
  }
  const Bytes values = read_observer_.observe(boundaries_.position(), [&] {
    read();
    return std::vector(out.begin(), out.end());
  });
  if (values.size() == out.size()) return values;
  throw UsageError(fmt::format(
      "the program is not deterministic: a replay reads other cells of '{}'", info(id).name));
}

void Worker::read_field(StepId step, ArrayId field, std::span<std::byte> out,
                        const std::function<void(FieldRead&)>& read) {
  if (out.empty()) return;
  const auto first_read = [&]() -> Bytes {
    const Field& found = fields()[field];
    if (boundaries_.split(kJobLevel)) {
      throw UsageError(
          fmt::format("field '{}' was read between the job's arrive() and wait(). Move the read "
                      "before or after",
                      found.name));
    }
    boundaries_.require_published(core::read_kind(found.element.type, found.dimensions), kJobLevel,
                                  found.name);
    FieldRead one(agent_, fields(), field, boundaries_.position()[kJobLevel].passed, out);
    return observe_read(field, out, [&] { read(one); });
  };
  const auto source = source_of_value(ValueKind::kField, number_of_field(field), out.size());
  copy_unless_same(journalled(step, source, first_read), out);
}

}  // namespace polder::worker
