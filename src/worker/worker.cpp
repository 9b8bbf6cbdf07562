#include "worker/worker.hpp"

#include <fmt/core.h>

#include <cmath>

#include "model/environment.hpp"
#include "os/ipc/input_socket.hpp"
#include "worker/call_guards.hpp"

namespace polder::worker {
namespace {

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

}  // namespace

Worker::Worker(Port& port)
    : agent_(port),
      catalog_(agent_.shape(), agent_.rank()),
      boundaries_(agent_, catalog_),
      reader_(agent_, boundaries_),
      supersteps_(agent_, catalog_, boundaries_, loops_) {}

void Worker::report(from_worker::Fail failure) {
  if (std::exchange(status_, Status::kFailed) == Status::kFailed) return;
  if (supersteps_.has_refused_child())  // the cause of the rest
    failure = {std::string(FileGuard::kChildRefused), failure.awaits_mending};
  failure_ = fmt::format("rank {}, {}: {}", rank(), loops_.describe(), failure.message);
  failure.message = failure_;
  agent_.send(std::move(failure));
}

void Worker::fail(std::string_view message) {
  report({std::string(message)});
  throw UsageError(failure_);
}

void Worker::refuse(std::string_view message) {
  if (std::exchange(status_, Status::kFailed) != Status::kFailed)
    agent_.send(from_worker::Fail{.message = failure_ = message, .may_be_local = true});
  throw UsageError(failure_);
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

std::optional<bool> Worker::save_declares(std::string_view name) {
  return supersteps_.save_declares(name);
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
  mail_.gaps.clear();
  fields().end_views();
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
  fields().note_wait();
}

void Worker::begin_swap(StepId step, std::span<const core::Packet> packets,
                        std::span<const int> sources) {
  view_keepsake(step);
  core::go_on_after_swap(*this, step);  // a superstep may have several
  effect(step, [&](LoopFrame& frame) { supersteps_.begin_swap(frame, packets, sources); });
}

std::vector<core::Packet> Worker::end_swap(StepId step) {
  wait(step);
  // A superstep of many swaps may be long.
  if (agent_.account_due()) agent_.send_account(loops_.fraction_done());
  return boundaries_.end_swap();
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

Bytes Worker::observe(StepId step, const core::Observation& look, std::size_t size) {
  if (fields().is_loading()) {
    fail(
        "the `load` of a constant called observe(), but it is called again whenever cells move. "
        "Observe the value in a superstep, and let `load` get it from a state");
  }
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
    core::report_error(*this, fmt::format("the function given to observe() threw: {}", what));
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
    if (agent_.account_due()) agent_.send_account(loops_.fraction_done());
  });
}

bool Worker::asked_to_finish(StepId step) {
  const bool is_asked = look_for_finish();  // in a replay too
  return observe(
             step, [&] { return std::vector{std::byte{is_asked}}; }, 1)[0] != std::byte{};
}

bool Worker::look_for_finish() {
  const Table* table = agent_.table();
  if (table == nullptr) return false;
  table->heeds_finish() = true;
  return table->is_finishing();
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

void polder::core::release_wholly(Worker& worker, const void* variable) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.variables().remove_wholly(variable);
}

void polder::core::keep_former_piece(Worker& worker, Variable variable, std::size_t bytes) {
  auto& self = dynamic_cast<worker::Worker&>(worker);
  self.running([&] { self.supersteps_.variables().add(std::move(variable), bytes); });
}

std::shared_ptr<void>& polder::core::keep_piece(Worker& worker, std::span<std::byte> element) {
  auto& self = dynamic_cast<worker::Worker&>(worker);
  return *self.running([&] { return &self.supersteps_.variables().add_piece(element); });
}

void polder::core::release_pieces_of(Worker& worker, const void* companion) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.variables().remove_pieces_of(companion);
}

std::size_t polder::core::open_loops(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).supersteps_.variables().depth();
}

void polder::core::release_piece(Worker& worker, std::span<std::byte> element) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.variables().remove_piece(element);
}

void polder::core::note_opener(Worker& worker, const void* code) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.note_opener(code);
}

void polder::core::go_on_after_swap(Worker& worker, StepId step) {
  using Phase = worker::LoopFrame::Phase;
  dynamic_cast<worker::Worker&>(worker).effect(step, [](worker::LoopFrame& frame) {
    POLDER_ASSERT(frame.phase != Phase::kArrived);
    frame.phase = Phase::kRunning;
  });
}

bool polder::core::is_on_way_back_in(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).loops_.reentering();
}

void polder::core::check_old_jump(Worker& worker, Site site) {
  auto& self = dynamic_cast<worker::Worker&>(worker);
  self.running([&] { self.supersteps_.old_exits().check_jump(site); });
}

bool polder::core::is_old_save_accepted() { return is_set(kAcceptOldSaveVariable); }
