// The untyped core beneath the templates, and beneath bindings for other languages. Programs do not
// call it. Each function is documented where the typed API wraps it.
#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "polder/effort.hpp"
#include "polder/elements.hpp"
#include "polder/geometry.hpp"

namespace polder::core {

// The core has three dimensions. An array with fewer has leading dimensions that hold index 0
// alone.
template <std::size_t N>
constexpr Point<3> widen(const Point<N>& point, Index fill = 0) {
  Point<3> wide{fill, fill, fill};
  for (std::size_t d = 0; d < N; ++d) wide[3 - N + d] = point[d];
  return wide;
}

template <std::size_t N>
constexpr Box<3> widen(const Box<N>& box) {
  return {widen(box.begin), widen(box.end, 1)};
}

template <std::size_t N>
Layout<3> widen(const Layout<N>& layout) {
  Layout<3> wide{widen(layout.bounds)};
  std::ranges::copy(layout.cuts, wide.cuts.end() - N);
  return wide;
}

template <std::size_t N>
constexpr Box<N> narrow(const Box<3>& wide) {
  Box<N> box;
  if (wide.empty()) return box;
  for (std::size_t d = 0; d < N; ++d) {
    box.begin[d] = wide.begin[3 - N + d];
    box.end[d] = wide.end[3 - N + d];
  }
  return box;
}

using LayoutOfPod = std::function<Layout<3>(int pod)>;

struct ArraySpec {
  std::string name;
  Element element;
  std::size_t dimensions = 1;
  bool per_pod = false;
  LayoutOfPod layout;  // called for each pod if per_pod, else for pod 0
  ArrayOptions options;
};

struct ArrayInfo {
  std::string_view name;
  Element element;
  std::size_t dimensions = 1;
  bool per_pod = false;
  bool is_field = false;  // of a stencil, so its tiles move
};

class FieldHolder;
struct HeldField;

struct TransferEnd {
  ArrayId array{};
  int pod = -1;  // whose copy of a pod array; -1 for a job array
  Box<3> box;
};

struct Site {
  std::string_view file;
  std::uint32_t line = 0;
};

struct Iteration {
  StepId step{};  // 0 if the loop has ended
  Index number = 0;
};

// How a superstep ends.
enum class Ending : std::uint8_t {
  kNext,
  kBreak,  // it leaves its loop, and the program goes on as if that had run out
  kJump    // it leaves its loop for any place, and maybe with any value that it has seen
};

struct RawView {
  std::byte* origin = nullptr;  // of the cell at tile.begin
  Box<3> tile;
  Box<3> reach;  // the cells that this view may touch
  std::ptrdiff_t plane_bytes = 0;
  std::ptrdiff_t row_bytes = 0;
  const std::uint64_t* clock = nullptr;  // the view is good while *clock == taken_at
  std::uint64_t taken_at = 0;
};

// The box of an array of `dimensions` dimensions, whose indices are given for those alone.
inline Box<3> widen(std::size_t dimensions, const Index* begin, const Index* end) {
  Box<3> wide{{0, 0, 0}, {1, 1, 1}};
  std::copy_n(begin, dimensions, wide.begin.at.end() - dimensions);
  std::copy_n(end, dimensions, wide.end.at.end() - dimensions);
  return wide;
}

// Private state that a library holds in memory of its own, and puts into bytes only for a save.
class Keepsake {
 public:
  virtual ~Keepsake() = default;
  virtual std::vector<Bytes> save() = 0;  // parts of one string, good until the next call
  virtual void load(Bytes saved) = 0;
  // Of 128 KiB or so that the seed picks, and that a right replay computes alike.
  virtual std::uint64_t digest_of_sample(std::uint64_t /*seed*/) const { return 0; }
};

// A variable of the program. See Scope::keep.
struct Variable {
  const void* address = nullptr;
  std::size_t unit_bytes = 0;
  bool can_grow = false;  // or else it has one unit
  std::function<Bytes()> read;
  std::function<void(Bytes)> write;
};

// What one worker gives another, in a swap or as messages. `rank` is the other's.
struct Packet {
  int rank = 0;
  std::vector<Bytes> parts;

  std::size_t bytes() const {
    std::size_t sum = 0;
    for (const Bytes part : parts) sum += part.size();
    return sum;
  }
  void copy_to(std::byte* room) const {
    for (const Bytes part : parts) room = std::copy(part.begin(), part.end(), room);
  }
};

using Observation = std::function<std::vector<std::byte>()>;

// What a resume may ask of output outside the job. A replay is told otherwise than the first run.
struct Saves {
  bool has_any = false;
  Index superstep = 0;  // how many the job has passed
  Index on_disks = 0;   // no resume goes back behind this many
};

// When output outside the job is put back to what the job has written.
enum class Settling : std::uint8_t {
  kAtTheStart,   // of a run that may differ from the last. It may be in the middle of a write
  kAtTheFinish,  // once all workers have passed the last boundary
};

// See Job::take_over.
struct Predecessor {
  // A loop that was open, at the end of a superstep of the innermost.
  struct Loop {
    Index count = 0;        // negative if open-ended
    Index finished = 0;     // supersteps
    Index inner_loops = 0;  // that the superstep under way had opened
    std::string site;       // as in "model.cpp:40". Empty if a release before 0.4.0 took over

    // Journals hold the sites apart.
    template <class Archive>
    void serialize(Archive& archive) {
      archive(count, finished, inner_loops);
    }
  };

  std::vector<std::string> names;  // of the arrays and states that it had declared
  std::vector<Loop> loops;         // from the outside in

  bool declared(std::string_view name) const { return std::ranges::count(names, name) > 0; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(names, loops);
  }
};

struct SavedState {
  std::string name;
  std::function<std::string()> bytes;  // this worker's
};

class Worker {
 public:
  virtual ~Worker() = default;

  virtual int rank() const = 0;
  virtual std::span<const std::uint32_t> shape() const = 0;
  virtual int group_size(int level) = 0;
  // The first rank of each run of ranks that always share a machine.
  virtual std::vector<int> seat_starts() const = 0;
  // The same in the job's first run. A resume on another number of machines changes only the above.
  virtual std::vector<int> first_seat_starts() const = 0;
  virtual Effort& effort() = 0;
  virtual std::uint64_t job_id() const = 0;  // the same in all runs of a job, until it starts over
  virtual std::uint64_t run_id() const = 0;  // the same in all replays of a run

  virtual ArrayId declare_array(const ArraySpec& spec) = 0;
  virtual void declare_transfer(int level, const TransferEnd& from, const TransferEnd& to) = 0;
  // A list starts empty. Any other state is one element, which starts as `initial`.
  virtual StateId declare_state(std::string_view name, Element element, Bytes initial) = 0;
  virtual MailboxId declare_mailbox(std::string_view name, Element element, Access access) = 0;
  // Runs one superstep of the job. `points` are as in gather().
  virtual StateId declare_ghosts(std::string_view name, ArrayId array,
                                 std::span<const Index> points, Site site) = 0;
  // It is saved for as long as it lives.
  virtual void declare_keepsake(std::string_view name, std::weak_ptr<Keepsake> keepsake) = 0;
  virtual void declare_input(const std::string& path) = 0;
  // The job is going to write in this folder, and counts those writes in a state of type Index.
  // It may take the folder for an input only after its last write.
  virtual void will_write(const std::string& folder, StateId writes) = 0;
  virtual Index writes_beside(StateId writes) = 0;  // that other states count in its folder
  virtual Saves saves() = 0;
  // `settle` may throw UsageError. A replay may call it again.
  virtual void settle_with(StateId writes, std::function<void(Index writes, Settling)> settle) = 0;
  // Returns once no resume can take back an observed value that this worker's state rests on. It
  // must then observe nothing before its superstep's boundary.
  virtual void await_causes() = 0;

  // Whether the save that this worker is on its way back to has an array or state of this name.
  // None if there is no such save.
  virtual std::optional<bool> save_declares(std::string_view name) = 0;
  virtual std::optional<Predecessor> take_over(std::string_view name) = 0;
  virtual void inherit(ArrayId array) = 0;
  virtual void inherit(StateId state) = 0;
  // All the predecessor's states and keepsakes, as declared, for an heir that is not declared
  // alike. None on the way back in to a later save.
  virtual std::optional<std::vector<SavedState>> saved_states() = 0;
  virtual void discard(StepId step, ArrayId array) = 0;

  virtual ArrayInfo info(ArrayId array) = 0;
  virtual Box<3> bounds(ArrayId array) = 0;
  virtual Box<3> tile(ArrayId array, int rank) = 0;
  virtual int owner(ArrayId array, const Point<3>& point) = 0;

  // `layout` is called for each pod of the step's group, or for pod 0 if the array is the job's.
  virtual void relayout(StepId step, ArrayId array, const LayoutOfPod& layout) = 0;

  // A negative count makes the loop open-ended.
  virtual Iteration open_loop(int level, Index count, Site site) = 0;
  virtual Iteration end_superstep(StepId step, Ending ending) = 0;
  virtual void end_loop(StepId step) = 0;
  virtual void will_not_jump(StepId step) = 0;     // so what its views show need not be kept
  virtual void abandon(StepId step) noexcept = 0;  // an exception has left the superstep
  virtual void arrive(StepId step) = 0;
  virtual void arrive_with(StepId step, ArrayId array, std::span<const Box<3>> boxes) = 0;
  virtual void wait(StepId step) = 0;

  // A boundary that also carries packets, between pairs of members who both know of them in
  // advance. So, like one with halos, it waits only for its sources. All members swap in the same
  // superstep, and open no loop before its end. `end_swap` gives each source's packet in the
  // parts that were sent, even if empty, in order of rank. They are read in place, and good until
  // the next swap.
  virtual void begin_swap(StepId step, std::span<const Packet> packets,
                          std::span<const int> sources) = 0;
  virtual std::vector<Packet> end_swap(StepId step) = 0;

  // For stencils: see polder/field_holder.hpp. Any thread may say that a field is about to change
  // in place. A fence is one more boundary of the job, which each advance of an open stencil needs
  // at its start and at its end.
  virtual ArrayId declare_field(const HeldField& field) = 0;
  virtual void will_change(ArrayId field) = 0;
  virtual void will_move(ArrayId field) = 0;  // to other workers, outside an advance
  virtual void set_advancing(const FieldHolder* stencil) = 0;  // null once it has ended
  virtual void fence_fields(StepId step) = 0;
  virtual void pass_empty_advance() = 0;  // one boundary of the job, after a loop of no supersteps
  // A constant is loaded whenever cuts or faults call for it, so a replay makes other reads in
  // `load` than the first execution. None is recorded, and all that it may read is published.
  virtual void declare_constant() = 0;
  virtual void load_constant(const FieldHolder& stencil, const std::function<void()>& load) = 0;

  virtual void finish() = 0;
  [[noreturn]] virtual void fail(std::string_view message) = 0;
  [[noreturn]] virtual void refuse(std::string_view message) = 0;

  virtual RawView view(StepId step, ArrayId array, ViewMode mode,
                       std::span<const Box<3>> boxes) = 0;
  // This superstep is about to use a keepsake's memory, to which the rules of a view apply.
  // False on the way back in, where that memory has yet to be loaded, and nothing in it counts.
  virtual bool view_keepsake(StepId step) = 0;
  [[noreturn]] virtual void refuse_view(ArrayId array, const RawView& view, Point<3> point) = 0;

  // `points` holds one index for each of the array's own dimensions, point after point.
  virtual void gather(StepId step, ArrayId array, std::span<const Index> points,
                      std::span<std::byte> out) = 0;
  virtual void scatter(StepId step, ArrayId array, Operation operation,
                       std::span<const Index> points, Bytes values) = 0;
  virtual void read_box(StepId step, ArrayId array, const Box<3>& box,
                        std::span<std::byte> out) = 0;
  virtual void write_box(StepId step, ArrayId array, Operation operation, const Box<3>& box,
                         Bytes values) = 0;

  virtual void keep(Variable variable) = 0;
  virtual void release(const void* variable) noexcept = 0;

  // Returned bytes last until the next call.
  virtual Bytes get_state(StepId step, StateId state) = 0;
  virtual void set_state(StepId step, StateId state, Bytes value, bool append) = 0;
  virtual void reduce(StepId step, StateId result, Operation operation, Bytes values) = 0;
  virtual void reduce_each(StepId step, StateId result, Operation operation, Bytes values) = 0;
  virtual void reduce_before(StepId step, StateId result, Operation operation, Bytes values) = 0;
  virtual void find_place(StepId step, StateId result, Operation operation, Type type, Bytes values,
                          Index first) = 0;
  virtual void fetch(StepId step, StateId result, ArrayId array, std::span<const Index> points) = 0;
  virtual void broadcast(StepId step, StateId result, Bytes values, int root) = 0;
  virtual void all_gather(StepId step, StateId result, Bytes values) = 0;
  virtual void send(StepId step, MailboxId mailbox, int rank, Bytes values) = 0;
  virtual std::vector<Packet> receive(StepId step, MailboxId mailbox) = 0;  // by sender
  // A `size` other than 0 is that of every value that `look` can return.
  virtual Bytes observe(StepId step, const Observation& look, std::size_t size) = 0;
  // For a library whose `look` opens no file.
  virtual Bytes observe_privately(StepId step, const Observation& look, std::size_t size) = 0;
  virtual void print(StepId step, std::string_view line) = 0;
  virtual void show_progress(double now, double end, std::string_view unit, double start,
                             std::optional<double> work_done) = 0;

  // Whether `polder stop --finish` has been given. Either call tells that command that the program
  // heeds it. The second is not observed, so its answer may be used only inside an observation.
  virtual bool asked_to_finish(StepId step) = 0;
  virtual bool look_for_finish() = 0;

  // After view_keepsake(). If this superstep leaves its loop, `describe` is asked what that memory
  // held at this call. On the way back in, this returns those bytes, if they were kept.
  virtual std::optional<std::string> recall(std::function<std::vector<Bytes>()> describe) = 0;
  // Also after it. The way back in skips `work`, so the values that it gets need not be kept.
  virtual void run_once(const std::function<void()>& work) = 0;
};

// As Job::publish.
void publish(const char* path);

template <std::size_t N>
std::span<const Index> indices_of(std::span<const Point<N>> points) {
  static_assert(sizeof(Point<N>) == N * sizeof(Index));
  return {reinterpret_cast<const Index*>(points.data()), points.size() * N};
}

}  // namespace polder::core
