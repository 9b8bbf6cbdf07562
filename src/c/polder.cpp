// A misuse is reported by the core and then thrown. It meets `noexcept` here, and so reaches the
// worker's terminate handler, which exits with status 1.
#include "polder/polder.h"

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "c/binding.hpp"
#include "polder/binding.hpp"
#include "polder/error.hpp"

namespace {

namespace core = polder::core;
using polder::Box;
using polder::Point;
using polder::c::element_of;
using polder::c::narrow;

static_assert(POLDER_DOUBLE == static_cast<int>(core::Type::kDouble));
static_assert(POLDER_MAX == static_cast<int>(core::Operation::kMax));
static_assert(POLDER_CLOSED == static_cast<int>(polder::Access::kClosed));
static_assert(POLDER_UPDATE == static_cast<int>(core::ViewMode::kUpdate));

// Never destroyed: a program that calls exit() early must not seem to have finished.
polder::Job* started = nullptr;

[[noreturn]] void exit_with(const char* message) {
  std::fprintf(stderr, "polder: %s\n", message);
  std::exit(1);
}

[[maybe_unused]] const auto& kMayReadAnyArray = core::kAddedBeforeMain<core::kAllReadKinds>;

core::Worker& worker() { return polder::c::job().untyped(); }

core::StepId id(polder_step step) { return core::StepId{step.id}; }
core::ArrayId id(polder_array array) { return core::ArrayId{array.id}; }
core::StateId id(polder_state state) { return core::StateId{state.id}; }
core::MailboxId id(polder_mailbox mailbox) { return core::MailboxId{mailbox.id}; }

core::ArrayInfo info(polder_array array) { return worker().info(id(array)); }

polder_step step_of(core::Iteration iteration) {
  return {static_cast<std::uint64_t>(iteration.step), iteration.number};
}

Box<3> widen(std::size_t dimensions, const polder_box& box) {
  return core::widen(dimensions, box.begin, box.end);
}

Point<3> widen(std::size_t dimensions, const std::int64_t* point) {
  return core::widen(dimensions, point, point).begin;
}

polder::Layout<3> widen(std::size_t dimensions, const polder_layout& given) {
  polder::Layout<3> layout{widen(dimensions, given.bounds)};
  for (std::size_t d = 0; d < dimensions; ++d) {
    layout.cuts[3 - dimensions + d].assign(given.cuts[d], given.cuts[d] + given.cut_counts[d]);
  }
  return layout;
}

core::Bytes bytes_at(const void* values, std::size_t size) {
  return {static_cast<const std::byte*>(values), size};
}

polder_array declare_array(const polder_array_spec& spec, bool per_pod,
                           const polder_layout* layouts) {
  if (spec.name == nullptr || spec.dimensions < 1 || spec.dimensions > 3) {
    polder_fail("an array needs a name, and one to three dimensions");
  }
  const auto dimensions = static_cast<std::size_t>(spec.dimensions);
  const auto layout_of = [&](int pod) {
    return widen(dimensions, layouts == nullptr ? spec.layout : layouts[pod]);
  };
  const polder::Halo halo{{spec.halo_before, spec.halo_before + dimensions},
                          {spec.halo_after, spec.halo_after + dimensions},
                          std::vector<bool>(spec.periodic, spec.periodic + dimensions)};
  const polder::ArrayOptions options{halo, static_cast<polder::Access>(spec.access)};
  return {static_cast<std::uint32_t>(worker().declare_array(
      {spec.name, element_of(spec.element), dimensions, per_pod, layout_of, options}))};
}

polder_state declare_state(const char* name, core::Element element, core::Bytes initial) {
  return {static_cast<std::uint32_t>(worker().declare_state(name, element, initial)), element.size};
}

core::TransferEnd end_of(const polder_part& part) {
  return {id(part.array), part.pod, widen(info(part.array).dimensions, part.box)};
}

std::vector<Box<3>> widen_all(polder_array array, std::span<const polder_box> boxes) {
  std::vector<Box<3>> wide;
  for (const polder_box& box : boxes) wide.push_back(widen(info(array).dimensions, box));
  return wide;
}

// Copies, which are aligned and outlast the next call.
std::vector<polder::Run<std::byte>> take_runs(polder_step step, polder_mailbox mailbox) {
  return polder::Step(worker(), {id(step)}).receive_runs(polder::Mailbox<std::byte>{id(mailbox)});
}

[[noreturn]] void refuse(const polder_view& view, const std::int64_t* point) {
  const core::RawView raw{
      .reach = widen(view.dimensions, view.reach), .clock = view.clock, .taken_at = view.taken_at};
  worker().refuse_view(id(view.array), raw, widen(view.dimensions, point));
  std::terminate();  // compilers do not trust [[noreturn]] on a virtual function
}

}  // namespace

polder::Job& polder::c::job() {
  if (started == nullptr) exit_with("call polder_start() first");
  return *started;
}

core::Element polder::c::element_of(polder_element element) {
  if (element.type == POLDER_PLAIN) {
    if (element.size == 0) polder_fail("an element needs a type, or a size if it is POLDER_PLAIN");
    return {core::Type::kPlain, element.size};
  }
  const bool narrow =
      element.type == POLDER_INT32 || element.type == POLDER_UINT32 || element.type == POLDER_FLOAT;
  return {static_cast<core::Type>(element.type), narrow ? 4U : 8U};
}

polder_box polder::c::narrow(std::size_t dimensions, const Box<3>& wide) {
  polder_box box{};
  if (wide.empty()) return box;
  std::copy_n(wide.begin.at.end() - dimensions, dimensions, box.begin);
  std::copy_n(wide.end.at.end() - dimensions, dimensions, box.end);
  return box;
}

void polder_start() noexcept {
  try {
    started = new polder::Job;
  } catch (const std::exception& error) {
    exit_with(error.what());
  }
}

void polder_finish() noexcept { worker().finish(); }

void polder_fail(const char* message) noexcept {
  worker().fail(message);
  std::terminate();
}

int polder_rank() noexcept { return worker().rank(); }
int polder_levels() noexcept { return static_cast<int>(worker().shape().size()); }
int polder_group_size(int level) noexcept { return worker().group_size(level); }

polder_array polder_declare_array(const polder_array_spec* spec) noexcept {
  return declare_array(*spec, false, nullptr);
}

polder_array polder_declare_pod_array(const polder_array_spec* spec,
                                      const polder_layout* layouts) noexcept {
  return declare_array(*spec, true, layouts);
}

void polder_declare_transfer(int level, polder_part from, polder_part to) noexcept {
  worker().declare_transfer(level, end_of(from), end_of(to));
}

polder_state polder_declare_state(const char* name, polder_element element,
                                  const void* initial) noexcept {
  const std::vector<std::byte> zeros(element_of(element).size);
  return declare_state(name, element_of(element),
                       bytes_at(initial == nullptr ? zeros.data() : initial, zeros.size()));
}

polder_state polder_declare_list(const char* name, polder_element element) noexcept {
  return declare_state(name, element_of(element), {});
}

polder_mailbox polder_declare_mailbox(const char* name, polder_element element,
                                      polder_access access) noexcept {
  const core::Element each = element_of(element);
  const auto mailbox = worker().declare_mailbox(name, each, static_cast<polder::Access>(access));
  return {static_cast<std::uint32_t>(mailbox), each.size};
}

polder_state polder_declare_ghosts(const char* name, polder_array array, const int64_t* points,
                                   size_t count) noexcept {
  const core::ArrayInfo about = info(array);
  const core::StateId list = worker().declare_ghosts(
      name, id(array), {points, count * about.dimensions}, {"polder_declare_ghosts"});
  return {static_cast<std::uint32_t>(list), about.element.size};
}

void polder_declare_input(const char* path) noexcept { worker().declare_input(path); }

polder_box polder_bounds(polder_array array) noexcept {
  return narrow(info(array).dimensions, worker().bounds(id(array)));
}

polder_box polder_tile(polder_array array, int rank) noexcept {
  return narrow(info(array).dimensions, worker().tile(id(array), rank));
}

int polder_owner(polder_array array, const int64_t* point) noexcept {
  return worker().owner(id(array), widen(info(array).dimensions, point));
}

void polder_relayout(polder_step step, polder_array array, const polder_layout* layouts,
                     size_t count) noexcept {
  const std::size_t pods = polder_group_size(0) / polder_group_size(polder_levels() - 1);
  if (count != 1 && (count != pods || !info(array).per_pod)) {
    polder_fail("polder_relayout needs one layout, or for a pod array one for each pod");
  }
  worker().relayout(id(step), id(array), [&](int pod) {
    return widen(info(array).dimensions, layouts[count == 1 ? 0 : pod]);
  });
}

polder_step polder_open_loop(int level, int64_t count, const char* file, int line) noexcept {
  count = count == POLDER_UNTIL_BREAK ? -1 : std::max<int64_t>(count, 0);
  return step_of(worker().open_loop(level, count, {file, static_cast<std::uint32_t>(line)}));
}

void polder_next(polder_step* step) noexcept {
  *step = step_of(worker().end_superstep(id(*step), core::Ending::kNext));
}

void polder_leave(polder_step* step) noexcept {
  if (step->id != 0) *step = step_of(worker().end_superstep(id(*step), core::Ending::kJump));
}

void polder_end_loop(polder_step step) noexcept { worker().end_loop(id(step)); }
void polder_arrive(polder_step step) noexcept { worker().arrive(id(step)); }
void polder_arrive_with(polder_step step, polder_array array, const polder_box* boxes,
                        size_t count) noexcept {
  worker().arrive_with(id(step), id(array), widen_all(array, {boxes, count}));
}
void polder_wait(polder_step step) noexcept { worker().wait(id(step)); }
polder_step polder_job() noexcept { return {}; }

polder_view polder_take_view(polder_step step, polder_array array, polder_view_mode mode,
                             const polder_box* boxes, size_t count) noexcept {
  const core::ArrayInfo about = info(array);
  std::vector<Box<3>> wide;
  if (boxes != nullptr) {
    wide = widen_all(array, {boxes, count});
  } else if (mode != POLDER_READ) {
    wide.push_back(worker().tile(id(array), polder_rank()));
  }
  const core::RawView raw =
      worker().view(id(step), id(array), static_cast<core::ViewMode>(mode), wide);
  polder_view view{.tile = narrow(about.dimensions, raw.tile),
                   .reach = narrow(about.dimensions, raw.reach),
                   .origin = reinterpret_cast<char*>(raw.origin),
                   .dimensions = static_cast<int>(about.dimensions),
                   .array = array,
                   .clock = raw.clock,
                   .taken_at = raw.taken_at};
  const std::array strides{raw.plane_bytes, raw.row_bytes,
                           static_cast<std::ptrdiff_t>(about.element.size)};
  std::copy_n(strides.end() - about.dimensions, about.dimensions, view.strides);
  return view;
}

void* polder_cell(const polder_view* view, const int64_t* point) noexcept {
  if (*view->clock != view->taken_at) refuse(*view, point);
  char* cell = view->origin;
  for (int d = 0; d < view->dimensions; ++d) {
    if (point[d] < view->reach.begin[d] || point[d] >= view->reach.end[d]) refuse(*view, point);
    cell += (point[d] - view->tile.begin[d]) * view->strides[d];
  }
  return cell;
}

void polder_gather(polder_step step, polder_array array, const int64_t* points, size_t count,
                   void* out) noexcept {
  const core::ArrayInfo about = info(array);
  std::span<const int64_t> indices(points, count * about.dimensions);
  const std::span room(static_cast<std::byte*>(out), count * about.element.size);
  // A gather may read its points again after it has written values.
  std::vector<int64_t> copy;
  const std::less<const void*> before;
  if (before(points, room.data() + room.size()) && before(out, points + indices.size())) {
    copy.assign(indices.begin(), indices.end());
    indices = copy;
  }
  worker().gather(id(step), id(array), indices, room);
}

void polder_scatter(polder_step step, polder_array array, polder_operation operation,
                    const int64_t* points, size_t count, const void* values) noexcept {
  const core::ArrayInfo about = info(array);
  worker().scatter(id(step), id(array), static_cast<core::Operation>(operation),
                   {points, count * about.dimensions},
                   bytes_at(values, count * about.element.size));
}

void polder_read_box(polder_step step, polder_array array, polder_box box, void* out) noexcept {
  const core::ArrayInfo about = info(array);
  const Box<3> wide = widen(about.dimensions, box);
  worker().read_box(id(step), id(array), wide,
                    {static_cast<std::byte*>(out), wide.size() * about.element.size});
}

void polder_write_box(polder_step step, polder_array array, polder_operation operation,
                      polder_box box, const void* values) noexcept {
  const core::ArrayInfo about = info(array);
  const Box<3> wide = widen(about.dimensions, box);
  worker().write_box(id(step), id(array), static_cast<core::Operation>(operation), wide,
                     bytes_at(values, wide.size() * about.element.size));
}

void polder_keep(void* variable, size_t size) noexcept {
  if (variable == nullptr || size == 0) polder_fail("polder_keep needs an address and a size");
  worker().keep(core::variable_at(variable, size));
}

void polder_release(const void* variable) noexcept { core::release_wholly(worker(), variable); }

size_t polder_get(polder_step step, polder_state state, void* out, size_t capacity) noexcept {
  const core::Bytes bytes = worker().get_state(id(step), id(state));
  const std::size_t count = bytes.size() / state.element_size;
  std::copy_n(bytes.data(), std::min(count, capacity) * state.element_size,
              static_cast<std::byte*>(out));
  return count;
}

void polder_set(polder_step step, polder_state state, const void* values, size_t count) noexcept {
  worker().set_state(id(step), id(state), bytes_at(values, count * state.element_size), false);
}

void polder_append(polder_step step, polder_state list, const void* values, size_t count) noexcept {
  worker().set_state(id(step), id(list), bytes_at(values, count * list.element_size), true);
}

void polder_reduce(polder_step step, polder_state result, polder_operation operation,
                   const void* values, size_t count) noexcept {
  if (operation == POLDER_PUT) polder_fail("a reduction is POLDER_ADD, POLDER_MIN or POLDER_MAX");
  worker().reduce(id(step), id(result), static_cast<core::Operation>(operation),
                  bytes_at(values, count * result.element_size));
}

void polder_reduce_each(polder_step step, polder_state list, polder_operation operation,
                        const void* values, size_t count) noexcept {
  worker().reduce_each(id(step), id(list), static_cast<core::Operation>(operation),
                       bytes_at(values, count * list.element_size));
}

void polder_reduce_before(polder_step step, polder_state result, polder_operation operation,
                          const void* values, size_t count) noexcept {
  worker().reduce_before(id(step), id(result), static_cast<core::Operation>(operation),
                         bytes_at(values, count * result.element_size));
}

void polder_find_place(polder_step step, polder_state result, polder_operation operation,
                       polder_type type, const void* values, size_t count, int64_t first) noexcept {
  const core::Element each = element_of({type, 1});
  worker().find_place(id(step), id(result), static_cast<core::Operation>(operation), each.type,
                      bytes_at(values, count * each.size), first);
}

void polder_fetch(polder_step step, polder_state list, polder_array array, const int64_t* points,
                  size_t count) noexcept {
  worker().fetch(id(step), id(list), id(array), {points, count * info(array).dimensions});
}

void polder_broadcast(polder_step step, polder_state result, const void* values, size_t count,
                      int root) noexcept {
  worker().broadcast(id(step), id(result), bytes_at(values, count * result.element_size), root);
}

void polder_all_gather(polder_step step, polder_state list, const void* values,
                       size_t count) noexcept {
  worker().all_gather(id(step), id(list), bytes_at(values, count * list.element_size));
}

void polder_send(polder_step step, polder_mailbox mailbox, int rank, const void* values,
                 size_t count) noexcept {
  worker().send(id(step), id(mailbox), rank, bytes_at(values, count * mailbox.element_size));
}

void polder_receive(polder_step step, polder_mailbox mailbox,
                    void (*handle)(int from, const void* value, void* context),
                    void* context) noexcept {
  for (const auto& [from, bytes] : take_runs(step, mailbox)) {
    for (std::size_t at = 0; at < bytes.size(); at += mailbox.element_size)
      handle(from, &bytes[at], context);
  }
}

void polder_receive_runs(polder_step step, polder_mailbox mailbox,
                         void (*handle)(int from, const void* values, size_t count, void* context),
                         void* context) noexcept {
  for (const auto& [from, bytes] : take_runs(step, mailbox)) {
    handle(from, bytes.data(), bytes.size() / mailbox.element_size, context);
  }
}

size_t polder_observe(polder_step step, size_t (*look)(void* out, size_t capacity, void* context),
                      void* context, void* out, size_t capacity) noexcept {
  const auto require_fit = [&](std::size_t size) {
    if (size > capacity) polder_fail("an observed value is larger than the capacity given for it");
    return size;
  };
  const auto look_once = [&] {
    const core::Bytes bytes = bytes_at(out, require_fit(look(out, capacity, context)));
    return std::vector(bytes.begin(), bytes.end());
  };
  const core::Bytes value = worker().observe(id(step), look_once, 0);
  std::copy_n(value.data(), require_fit(value.size()), static_cast<std::byte*>(out));
  return value.size();
}

void polder_publish(const char* path) noexcept try {
  polder::core::publish(path);
} catch (const polder::UsageError& error) {
  if (started != nullptr) started->fail(error.what());
  exit_with(error.what());
}

void polder_show_progress(double now, double end, const char* unit, double start) noexcept {
  worker().show_progress(now, end, unit != nullptr ? unit : "", start, {});
}

int polder_asked_to_finish(polder_step step) noexcept { return worker().asked_to_finish(id(step)); }

void polder_printf(polder_step step, const char* format, ...) noexcept {
  va_list arguments;
  va_start(arguments, format);
  char* text = nullptr;
  const int length = vasprintf(&text, format, arguments);
  va_end(arguments);
  if (length < 0) polder_fail("polder_printf could not format its line");
  const std::unique_ptr<char, decltype(&std::free)> owned(text, &std::free);
  worker().print(id(step), text);
}
