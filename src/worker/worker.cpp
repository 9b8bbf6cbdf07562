#include "worker/worker.hpp"

#include <fmt/core.h>

#include <cmath>

#include "model/environment.hpp"
#include "model/reductions.hpp"
#include "os/ipc/input_socket.hpp"
#include "worker/rounds/message_runs.hpp"
#include "worker/saves/old_messages.hpp"

namespace polder::worker {
namespace {

using core::ArrayId;
using core::MailboxId;
using core::StateId;
using core::StepId;

// A reprise has zeros for a read that its journal lacks.
void copy_unless_same(std::optional<Bytes> value, std::span<std::byte> out) {
  if (!value || value->empty()) {
    std::ranges::fill(out, std::byte{});
  } else if (value->data() != out.data()) {
    copy_bytes(*value, out.data());
  }
}

std::vector<int> as_ints(const std::vector<Rank>& ranks) {
  std::vector<int> ints;
  for (const Rank rank : ranks) ints.push_back(static_cast<int>(rank));
  return ints;
}

input_socket::Place place_in(const LoopStack& loops) {
  using enum input_socket::Place;
  if (loops.outside_loops()) return kOutsideLoops;
  return loops.reentering() ? kOnTheWayIn : kInSuperstep;
}

void check_collective(const LoopFrame& frame, const PrivateBytes& state, bool is_only_one) {
  if (frame.phase != LoopFrame::Phase::kRunning) {
    throw UsageError(
        fmt::format("the collective into '{}' comes after arrive(). Move it before", state.name()));
  }
  if (is_only_one) return;
  throw UsageError(fmt::format(
      "two different collectives of one superstep go into '{}'. Give each its own state",
      state.name()));
}

}  // namespace

Worker::Worker(Port& port)
    : agent_(port),
      catalog_(agent_.shape(), agent_.rank()),
      boundaries_(agent_, catalog_),
      reader_(agent_, boundaries_),
      supersteps_(agent_, catalog_, boundaries_, loops_) {}

void Worker::report(std::string_view message) {
  if (std::exchange(status_, Status::kFailed) == Status::kFailed) return;
  if (supersteps_.has_refused_child()) message = FileGuard::kChildRefused;  // the cause of the rest
  failure_ = fmt::format("rank {}, {}: {}", rank(), loops_.describe(), message);
  agent_.send(from_worker::Fail{failure_});
}

void Worker::fail(std::string_view message) {
  report(message);
  throw UsageError(failure_);
}

void Worker::refuse(std::string_view message) {
  if (std::exchange(status_, Status::kFailed) != Status::kFailed)
    agent_.send(from_worker::Fail{failure_ = message});
  throw UsageError(failure_);
}

template <class Call>
auto Worker::checked(Call call) {
  std::string mistake;
  try {
    return call();
  } catch (const UsageError& error) {
    mistake = error.what();
  }
  fail(mistake);  // outside the handler, as a port may switch fibers
}

template <class Call>
auto Worker::running(Call call) {
  if (status_ == Status::kFinished) fail("the job was used after finish()");
  if (status_ == Status::kObserving) {
    fail(
        "the function given to observe() called Polder. A replay skips it, so make the call "
        "outside");
  }
  if (status_ != Status::kRunning) {
    fail("an exception left this superstep before its boundary. Catch it inside the loop's body");
  }
  return checked(call);
}

template <class Call>
auto Worker::declaration(Call call) {
  const auto declared = running([&] {
    if (!loops_.outside_loops()) throw UsageError("declarations must come outside all loops");
    return call();
  });
  checked([&] { supersteps_.check_declaration(); });
  return declared;
}

template <class Call>
void Worker::effect(StepId step, Call call) {
  running([&] {
    if (step == StepId{}) throw UsageError("only a superstep may write");
    LoopFrame& frame = loops_.find(step);
    if (!loops_.reentering()) call(frame);
  });
}

template <class Call>
std::optional<Bytes> Worker::journalled(StepId step, std::uint64_t source, Call call,
                                        Reread reread) {
  return running([&]() -> std::optional<Bytes> {
    loops_.find(step);
    if (loops_.reentering()) return loops_.replay(source);
    const Bytes value = call();
    loops_.journal().record(source, value, std::move(reread));
    return value;
  });
}

Level Worker::to_level(int level) const {
  if (level >= 0 && level < std::ssize(shape())) return static_cast<Level>(level);
  throw UsageError(fmt::format("shape {} has no level {}", agent_.shape().text(), level));
}

Rank Worker::to_rank(int rank) const {
  if (agent_.shape().group(kJobLevel, {}).contains(static_cast<Rank>(rank))) {
    return static_cast<Rank>(rank);
  }
  throw UsageError(fmt::format("shape {} has no rank {}", agent_.shape().text(), rank));
}

int Worker::group_size(int level) {
  return checked([&] { return static_cast<int>(agent_.shape().group_size(to_level(level))); });
}

std::vector<int> Worker::seat_starts() const {
  agent_.note_saw_seats();
  return as_ints(agent_.seat_starts());
}

std::vector<int> Worker::first_seat_starts() const { return as_ints(agent_.first_seat_starts()); }

ArrayId Worker::declare_array(const core::ArraySpec& spec) {
  return declaration([&] { return catalog_.add_array(spec); });
}

void Worker::declare_transfer(int level, const core::TransferEnd& from,
                              const core::TransferEnd& to) {
  declaration([&] {
    catalog_.add_transfer(to_level(level), from, to);
    return std::monostate{};
  });
}

StateId Worker::declare_state(std::string_view name, core::Element element, Bytes initial) {
  return declaration([&] { return catalog_.add_state(name, element, initial); });
}

MailboxId Worker::declare_mailbox(std::string_view name, core::Element element, Access access) {
  return declaration([&] { return catalog_.add_mailbox(name, element, access); });
}

StateId Worker::declare_ghosts(std::string_view name, ArrayId array, std::span<const Index> points,
                               core::Site site) {
  const StateId cells = declare_state(fmt::format("cells of '{}' in '{}'", name, info(array).name),
                                      core::declared_element<std::byte>(), {});
  const StateId list = declaration([&] { return catalog_.add_ghosts(name, array, cells); });
  // A resume takes the cells from its save, so the program must not have others in mind.
  const std::uint64_t given = mix(0, chars_in(std::as_bytes(points)));
  const auto first = journalled({}, source_of_value(ValueKind::kState, index(cells)),
                                [&] { return core::bytes_of(given); });
  if (!first || !std::ranges::equal(*first, core::bytes_of(given))) {
    fail(fmt::format(
        "the points of ghosts '{}' have changed since the save that this worker starts from",
        name));
  }
  for (core::Iteration at = open_loop(0, 1, site); at.step != StepId{};
       at = end_superstep(at.step, core::Ending::kNext)) {
    effect(at.step, [&](LoopFrame& frame) { request_fetch(frame, list, array, points); });
  }
  return list;
}

void Worker::declare_keepsake(std::string_view name, std::weak_ptr<core::Keepsake> keepsake) {
  const StateId state = declare_state(name, core::element_of<std::byte>(), {});
  catalog_[state].stand_for(std::move(keepsake));
  agent_.send(from_worker::HasStencil{});
}

void Worker::declare_input(const std::string& path) {
  declaration([&] {
    paths_.read(path, [&](StateId writes) {
      return loops_.reentering() || load_unaligned<Index>(catalog_[writes].bytes().data()) > 0;
    });
    catalog_.add_input(path);
    return std::monostate{};
  });
}

void Worker::will_write(const std::string& folder, StateId writes) {
  running([&] {
    if (paths_.write(folder, writes)) supersteps_.inherit_if_saved(writes);
  });
}

Index Worker::writes_beside(StateId writes) {
  Index sum = 0;
  for (const StateId other : paths_.others_of(writes))
    sum += load_unaligned<Index>(catalog_[other].bytes().data());
  return sum;
}

core::Saves Worker::saves() {
  return {.has_any = agent_.saves() > 0,
          .superstep = static_cast<Index>(index(boundaries_.position()[kJobLevel].superstep)),
          .on_disks = static_cast<Index>(index(agent_.on_disks()))};
}

void Worker::settle_with(StateId writes, std::function<void(Index, core::Settling)> settle) {
  settlers_[writes] = std::move(settle);
  if (agent_.circumstances().may_differ) unsettled_.push_back(writes);
}

void Worker::settle(StateId writes, core::Settling when) {
  settlers_.at(writes)(load_unaligned<Index>(catalog_[writes].bytes().data()), when);
}

// The states have their saved values only once the way back in has ended.
core::Iteration Worker::settle_before(core::Iteration next) {
  if (unsettled_.empty() || loops_.reentering()) return next;
  for (const StateId writes : std::exchange(unsettled_, {}))
    settle(writes, core::Settling::kAtTheStart);
  return next;
}

void Worker::await_causes() {
  running([&] {
    if (!loops_.reentering()) agent_.await_causes(boundaries_.position());
  });
}

std::optional<core::Predecessor> Worker::take_over(std::string_view name) {
  return running([&] { return supersteps_.take_over(name); });
}

void Worker::inherit(ArrayId array) {
  running([&] {
    if (!loops_.reentering()) supersteps_.inherit(array);
  });
}

void Worker::inherit(StateId state) {
  running([&] {
    changeable(state);
    if (!loops_.reentering()) supersteps_.inherit(state);
  });
}

std::optional<std::vector<core::SavedState>> Worker::saved_states() {
  if (loops_.reentering()) return std::nullopt;
  return running([&] { return supersteps_.saved_states(); });
}

void Worker::discard(StepId step, ArrayId array) {
  view_keepsake(step);
  effect(step, [&](LoopFrame&) {
    loops_.journal().settle_reads_of(array);
    supersteps_.stand_ins().take_sights();
    catalog_[array].discard();
  });
}

core::ArrayInfo Worker::info(ArrayId id) {
  if (is_field(id)) {
    const Field& field = *checked([&] { return &fields()[id]; });
    return {.name = field.name,
            .element = field.element,
            .dimensions = field.dimensions,
            .is_field = true};
  }
  const SharedArray& array = *checked([&] { return &catalog_[id]; });
  return {array.name(), array.element(), array.dimensions(), array.per_pod()};
}

Box3 Worker::bounds(ArrayId array) {
  return checked(
      [&] { return is_field(array) ? fields()[array].bounds : catalog_[array].bounds(); });
}

// As of the job's last boundary. After this call, the next one leaves no cell without a holder.
Box3 Worker::tile_of_field(ArrayId id, int rank) {
  Box3 box;
  const auto known =
      journalled({}, source_of_value(ValueKind::kFieldTile, number_of_field(id)), [&] {
        const Field& field = fields().accessible(id);
        if (rank == this->rank()) field.grid->holder->held_cells(field.number);
        return core::bytes_of(box = field.grid->owners.box_of(to_rank(rank)));
      });
  return known ? load_unaligned<Box3>(known->data()) : box;
}

Box3 Worker::tile(ArrayId array, int rank) {
  if (is_field(array)) return tile_of_field(array, rank);
  return checked([&] {
    SharedArray& found = catalog_[array];
    return rank == this->rank() ? found.tile().format().tile : found.tile_of(to_rank(rank));
  });
}

int Worker::owner(ArrayId array, const Point3& point) {
  return checked([&] { return static_cast<int>(catalog_[array].owner(point)); });
}

void Worker::relayout(StepId step, ArrayId array, const core::LayoutOfPod& layout) {
  // On the way back in too, since `layout` may get values.
  Relayout change =
      running([&] { return catalog_.plan_relayout(array, loops_.find(step).level, layout); });
  effect(step, [&](LoopFrame& frame) {
    const std::string& name = catalog_[array].name();
    if (frame.phase != LoopFrame::Phase::kRunning || &frame != &loops_.innermost()) {
      throw UsageError(fmt::format(
          "relayout() of array '{}' must come before arrive() and wait(), and outside inner loops",
          name));
    }
    std::erase_if(frame.relayouts, [&](const Relayout& other) { return other.array == array; });
    frame.relayouts.push_back(std::move(change));
  });
}

core::Iteration Worker::open_loop(int level, Index count, core::Site site) {
  const auto next =
      running([&] { return settle_before(supersteps_.open_loop(to_level(level), count, site)); });
  input_socket::report_place(place_in(loops_));
  return next;
}

core::Iteration Worker::end_superstep(StepId step, core::Ending ending) {
  const auto next = running([&] { return settle_before(supersteps_.end_superstep(step, ending)); });
  input_socket::report_place(place_in(loops_));
  return next;
}

void Worker::end_loop(StepId step) {
  running([&] { loops_.end_loop(step); });
}

// The frames stay, so that a later message names the superstep that the exception came from.
void Worker::abandon(StepId) noexcept {
  if (status_ == Status::kRunning) status_ = Status::kAbandoned;
}

void Worker::arrive(StepId step) { arrive(step, Excerpt{}); }

void Worker::arrive_with(StepId step, ArrayId array, std::span<const Box3> boxes) {
  running([&] {
    SharedArray& found = catalog_[array];
    for (const Box3& box : boxes) found.require_owned(box);
  });
  arrive(step, {array, boxes});
}

// In an inner superstep, it ends the views.
void Worker::arrive(StepId step, const Excerpt& excerpt) {
  running([&] {
    if (&loops_.find(step) != &loops_.innermost()) loops_.note_wait();
  });
  effect(step, [&](LoopFrame& frame) {
    loops_.journal().settle();
    supersteps_.arrive(frame, excerpt);
  });
}

void Worker::wait(StepId step) {
  running([&] { loops_.note_wait(); });
  effect(step, [&](LoopFrame& frame) { supersteps_.wait(frame); });
  if (loops_.reentering()) checked([&] { supersteps_.skip_wait(loops_.find(step)); });
}

void Worker::begin_swap(StepId step, std::span<const core::Packet> packets,
                        std::span<const int> sources) {
  view_keepsake(step);
  effect(step, [&](LoopFrame& frame) {
    POLDER_ASSERT(frame.phase != LoopFrame::Phase::kArrived);
    frame.phase = LoopFrame::Phase::kRunning;  // a superstep may have several swaps
    supersteps_.begin_swap(frame, packets, sources);
  });
}

std::vector<core::Packet> Worker::end_swap(StepId step) {
  wait(step);
  return boundaries_.end_swap();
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

void Worker::read_field(StepId step, ArrayId field, std::span<std::byte> out,
                        const core::Observation& read) {
  if (out.empty()) return;
  const auto observe = [&] {
    if (boundaries_.split(kJobLevel)) {
      throw UsageError(
          fmt::format("field '{}' was read between the job's arrive() and wait(). Move the read "
                      "before or after",
                      fields()[field].name));
    }
    supersteps_.footprint().end_before_observing();
    const Bytes values = field_observer_.observe(boundaries_.position(), read);
    if (values.size() == out.size()) return values;
    throw UsageError(
        fmt::format("the program is not deterministic: a replay reads other cells of field '{}'",
                    fields()[field].name));
  };
  copy_unless_same(
      journalled(step, source_of_value(ValueKind::kField, number_of_field(field), out.size()),
                 observe),
      out);
}

void Worker::finish() {
  if (status_ == Status::kFinished) return;
  running([&] {
    supersteps_.finish([&] {
      for (const auto& settler : settlers_) settle(settler.first, core::Settling::kAtTheFinish);
    });
  });
  status_ = Status::kFinished;
}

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
    return read_field(step, array, out,
                      [&] { return boundaries_.field_reads().gather(array, cells); });
  }
  const auto read = [&] {
    reader_.gather(catalog_[array], points, out);
    return out;
  };
  copy_unless_same(
      journalled(step, source_of_value(ValueKind::kArray, index(array), out.size()), read), out);
}

void Worker::read_box(StepId step, ArrayId array, const Box3& box, std::span<std::byte> out) {
  if (is_field(array)) {
    running([&] { fields().accessible(array).check(box, out.size()); });
    return read_field(step, array, out,
                      [&] { return boundaries_.field_reads().read_box(array, box); });
  }
  const auto read = [this, array, box](std::span<std::byte> room) {
    reader_.read_box(catalog_[array], box, room);
    return room;
  };
  const std::uint64_t source = source_of_value(ValueKind::kArray, index(array), out.size());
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

void Worker::keep(core::Variable variable) {
  running([&] { supersteps_.variables().add(std::move(variable)); });
}

void Worker::release(const void* variable) noexcept { supersteps_.variables().remove(variable); }

Bytes Worker::get_state(StepId step, StateId state) {
  const auto read = [&] { return catalog_[state].bytes(); };
  const auto value = journalled(step, source_of_value(ValueKind::kState, index(state)), read);
  return value ? *value : checked(read);
}

void Worker::set_state(StepId step, StateId state, Bytes value, bool append) {
  effect(step, [&](LoopFrame&) {
    std::string& bytes = changeable(state).edit();
    bytes.replace(append ? bytes.size() : 0, std::string::npos, chars_in(value));
  });
}

PrivateBytes& Worker::changeable(StateId state) {
  if (!catalog_.holds_ghosts(state)) return catalog_[state];
  throw UsageError(fmt::format("'{}' holds ghosts, which only boundaries change. Use another list",
                               catalog_[state].name()));
}

Collective& Worker::collective(LoopFrame& frame, StateId result, Collective::Kind kind, Rank root) {
  const PrivateBytes& state = changeable(result);
  Collective& collective =
      frame.collectives.by_result.try_emplace(result, kind, state.element().type, root)
          .first->second;
  check_collective(
      frame, state,
      collective.kind == kind && collective.root == root && !frame.requests.contains(result));
  return collective;
}

Request& Worker::request(LoopFrame& frame, StateId result, const Request::Terms& terms) {
  Request& request = frame.requests.try_emplace(result, Request{terms}).first->second;
  check_collective(frame, catalog_[result],
                   request.terms == terms && !frame.collectives.by_result.contains(result));
  return request;
}

void Worker::reduce(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    collective(frame, result, reduction_of(operation)).reduce(values);
  });
}

void Worker::reduce_each(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    const core::Type type = changeable(result).element().type;
    const std::size_t width =
        with_number_type(type, [&](auto zero) { return values.size() / sizeof zero; });
    request(frame, result, {Request::Form::kEach, reduction_of(operation), type, width}).given +=
        chars_in(values);
  });
}

void Worker::reduce_before(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    Collective own =
        reduce_rows(reduction_of(operation), changeable(result).element().type, 1, values);
    std::string& given = request(frame, result, {Request::Form::kBefore, own.kind, own.type}).given;
    merge_value(own, given);
    given = std::move(own.value);
  });
}

void Worker::find_place(StepId step, StateId result, Operation operation, core::Type type,
                        Bytes values, Index first) {
  effect(step, [&](LoopFrame& frame) {
    const Collective::Kind kind = reduction_of(operation);
    if (kind == Collective::Kind::kSum || changeable(result).element().type != core::Type::kInt64) {
      throw UsageError(
          "a place is that of a min or a max, and goes into a state of 64-bit integers");
    }
    if (first < 0 || first > Index{1} << 62)
      throw UsageError(fmt::format("places must start between 0 and 2^62, not at {}", first));
    Collective own = polder::find_place(kind, type, values, first);
    std::string& given = request(frame, result, {Request::Form::kPlace, kind, type}).given;
    merge_value(own, given);
    given = std::move(own.value);
  });
}

void Worker::fetch(StepId step, StateId result, ArrayId array, std::span<const Index> points) {
  effect(step, [&](LoopFrame& frame) {
    const PrivateBytes& list = changeable(result);
    const core::Element& cell = catalog_[array].element();
    if (list.element().type != cell.type || list.element().size != cell.size) {
      throw UsageError(
          fmt::format("a fetch from array '{}' needs a list of the same type, which '{}' is not",
                      catalog_[array].name(), list.name()));
    }
    request_fetch(frame, result, array, points);
  });
}

void Worker::request_fetch(LoopFrame& frame, StateId result, ArrayId array,
                           std::span<const Index> points) {
  require_in_group(catalog_[array], points, frame.level);
  request(frame, result, {.form = Request::Form::kFetch, .array = array}).given +=
      chars_in(std::as_bytes(points));
}

void Worker::broadcast(StepId step, StateId result, Bytes values, int root) {
  effect(step, [&](LoopFrame& frame) {
    if (!agent_.shape().group(frame.level, agent_.rank()).contains(to_rank(root))) {
      throw UsageError(fmt::format("the broadcast's root, rank {}, is in another group", root));
    }
    auto& parts = collective(frame, result, Collective::Kind::kBroadcast, to_rank(root)).parts;
    if (root == rank()) parts[agent_.rank()] = chars_in(values);
  });
}

void Worker::all_gather(StepId step, StateId result, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    collective(frame, result, Collective::Kind::kGather).parts[agent_.rank()] += chars_in(values);
  });
}

void Worker::send(StepId step, MailboxId id, int rank, Bytes values) {
  effect(step, [&](LoopFrame&) {
    const PrivateBytes& mailbox = catalog_[id];
    const Level level = agent_.shape().level_between(agent_.rank(), to_rank(rank));
    if (!catalog_.mailbox_open_at(id, level)) {
      throw UsageError(fmt::format("mailbox '{}' is closed to rank {}. Declare it Access::kOpen",
                                   mailbox.name(), rank));
    }
    boundaries_.outbox().post(level, to_rank(rank), id, mailbox.element().size, values,
                              agent_.allocator());
    supersteps_.footprint().note_messages(mailbox, rank, values);
  });
}

std::vector<core::Packet> Worker::receive(StepId step, MailboxId mailbox) {
  if (auto old = running([&] { return old_messages::replay(loops_, catalog_, mailbox); })) {
    return runs_by_sender(bytes_in(returned_ = std::move(*old)));
  }
  const auto take = [&] {
    returned_.clear();
    returned_.swap(catalog_[mailbox].edit());  // so both keep their memory
    return bytes_in(returned_);
  };
  const std::uint64_t source = source_of_value(ValueKind::kMailbox, index(mailbox));
  return runs_by_sender(journalled(step, source, take).value_or(Bytes{}));
}

Bytes Worker::observe(StepId step, const core::Observation& look, std::size_t size) {
  const auto as_it_is_now = [&] {
    input_socket::report_observing(true);
    auto value = look();  // an exception ends the job
    input_socket::report_observing(false);
    return value;
  };
  return observe_privately(step, as_it_is_now, size);
}

Bytes Worker::observe_privately(StepId step, const core::Observation& look, std::size_t size) {
  // A replay could not throw the same, so an exception must end the job even if it is caught.
  const auto guarded = [&] {
    status_ = Status::kObserving;
    std::exception_ptr thrown;
    std::string what = "an exception";
    try {
      std::vector<std::byte> value = look();
      if (status_ == Status::kObserving) status_ = Status::kRunning;
      return value;
    } catch (const std::exception& error) {
      what = error.what();
      thrown = std::current_exception();
    } catch (...) {
      thrown = std::current_exception();
    }
    report(fmt::format("the function given to observe() threw: {}", what));
    std::rethrow_exception(thrown);
  };
  const auto known = journalled(step, source_of_value(ValueKind::kObserved, 0, size), [&] {
    supersteps_.footprint().end_before_observing();
    const Bytes value = observer_.observe(boundaries_.position(), guarded);
    if (size == 0 || value.size() == size) return value;
    throw UsageError("the program is not deterministic: a replay observes a value of another size");
  });
  return known ? *known : bytes_in(returned_ = chars_in(guarded()));
}

void Worker::show_progress(double now, double end, std::string_view unit, double start,
                           std::optional<double> work_done) {
  constexpr std::size_t kLongestUnit = 40;
  running([&] {
    const auto is_control = [](unsigned char letter) { return letter < ' '; };
    if (!std::isfinite(start + now + end + work_done.value_or(0)) || unit.size() > kLongestUnit ||
        std::ranges::any_of(unit, is_control)) {
      throw UsageError(fmt::format(
          "show_progress() needs finite numbers, and a unit of one line and at most {} bytes",
          kLongestUnit));
    }
    agent_.show_progress({start, now, end, std::string(unit), work_done});
  });
}

void Worker::print(StepId step, std::string_view line) {
  running([&] {
    loops_.find(step);
    if (loops_.reentering()) return;
    boundaries_.outbox().print({agent_.rank(), std::string(line)});
    supersteps_.footprint().note_line(line);
  });
}

}  // namespace polder::worker

void polder::core::describe_next_element(Worker& worker, std::string description) {
  dynamic_cast<worker::Worker&>(worker).catalog_.describe_next_element(std::move(description));
}

void polder::core::keep_in_saves(Worker& worker, std::function<std::string()> fill) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.binding_space().set_fill(std::move(fill));
}

std::optional<std::string> polder::core::saved_blob(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).supersteps_.binding_space().saved();
}

bool polder::core::is_on_way_back_in(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).loops_.reentering();
}

bool polder::core::is_old_save_accepted() { return is_set(kAcceptOldSaveVariable); }
