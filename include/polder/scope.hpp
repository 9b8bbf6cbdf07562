// What a program may do anywhere: ask who it is, read, and print.
#pragma once

#include <cstring>
#include <exception>
#include <source_location>

#include "polder/inlining.h"
#include "polder/read_kinds.hpp"
#include "polder/variables.hpp"

namespace polder {

class Loop;

// The group that holds this worker at one level. Level 0 is the job, and the deepest is the pod.
class Group {
 public:
  using Site = std::source_location;

  Group(core::Worker& worker, int level)
      : worker_(&worker), level_(level), size_(worker.group_size(level)) {}

  int level() const { return level_; }
  int size() const { return size_; }                             // in workers
  int count() const { return worker_->group_size(0) / size_; }   // of such groups in the job
  int index() const { return worker_->rank() / size_; }          // of this one among them
  int member() const { return worker_->rank() % size_; }         // this worker's place in it
  int first_rank() const { return worker_->rank() - member(); }  // its ranks are consecutive

  // Loops for a range-for. Each pass through the body is a superstep of this group, and ends with
  // its boundary. All members must run the same loops, and `break` together. A loop may lie in a
  // superstep of the same or any outer level, or in none.
  Loop supersteps(Index count, Site site = Site::current()) const;
  Loop supersteps(Site site = Site::current()) const;  // until `break`
  Loop once(Site site = Site::current()) const;

 private:
  core::Worker* worker_;
  int level_;
  int size_;
};

// The base of Job and Step. When a program re-enters its loops after a rollback, every value that
// it got here on its way in is handed back as it was, and no effect is repeated.
class Scope {
 public:
  int rank() const { return worker_->rank(); }
  int ranks() const { return worker_->group_size(0); }
  std::span<const std::uint32_t> shape() const { return worker_->shape(); }  // {4, 6} for 4x6
  int levels() const { return static_cast<int>(shape().size()); }
  Group group(int level) const { return {*worker_, level}; }
  Group pod() const { return group(levels() - 1); }  // in a shape of one level, the job

  // For a pod array, `bounds` and `owner` speak of this pod's copy.
  template <class T, std::size_t N>
  Box<N> bounds(Array<T, N> array) const {
    return core::narrow<N>(worker_->bounds(array.id));
  }
  template <class T, std::size_t N>
  int owner(Array<T, N> array, Value<Point<N>> point) const {
    return worker_->owner(array.id, core::widen(point));
  }
  template <class T, std::size_t N>
  Box<N> tile(Array<T, N> array, int rank) const {
    return core::narrow<N>(worker_->tile(array.id, rank));
  }
  template <class T, std::size_t N>
  Box<N> tile(Array<T, N> array) const {
    return tile(array, rank());
  }

  // Reads of an open array. Each cell has its value at the last boundary of the smallest group that
  // holds both this worker and its owner. Each call waits for at most one round trip.
  template <class T, std::size_t N>
  T get(Array<T, N> array, Value<Point<N>> point) const {
    allow_reads<T, N>();
    T value;
    worker_->gather(id_, array.id, point.at, std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }
  template <class T, std::size_t N>
  std::vector<T> gather(Array<T, N> array, Values<Point<N>> points) const {
    allow_reads<T, N>();
    std::vector<T> values(points.size());
    worker_->gather(id_, array.id, core::indices_of(points),
                    std::as_writable_bytes(std::span(values)));
    return values;
  }
  template <class T, std::size_t N>
  void get(Array<T, N> array, Value<Box<N>> box, Value<std::span<T>> out) const {  // row-major
    allow_reads<T, N>();
    worker_->read_box(id_, array.id, core::widen(box), std::as_writable_bytes(out));
  }
  template <class T, std::size_t N>
  std::vector<T> get_box(Array<T, N> array, Value<Box<N>> box) const {
    // A box that is out of range is refused by the read, before anything is allocated for it.
    std::vector<T> values(bounds(array).covers(box) ? box.size() : 0);
    get(array, box, values);
    return values;
  }

  // Private state, as it was last set, or as the last collective left it.
  template <class T>
  T get(State<T> state) const {
    T value;
    std::memcpy(&value, worker_->get_state(id_, state.id).data(), sizeof value);
    return value;
  }
  template <class T>
  std::vector<T> get(List<T> list) const {
    return elements_of<T>(worker_->get_state(id_, list.id));
  }

  // Makes a variable of the program outlive rollbacks and resumes, as in `job.keep(time)`. It is
  // copied at every superstep, until the superstep around this call ends, or else the job. It must
  // live that long: for one that does not, see Keeping.
  template <Keepable T>
  [[gnu::always_inline]] void keep(T& variable) const {
    polder_forbid_inlining();
    worker_->keep(core::variable_of(variable));
  }

  // Takes all messages that boundaries have delivered so far, by sender and then in the order sent.
  template <class T>
  std::vector<Message<T>> receive(Mailbox<T> mailbox) const {
    const std::vector<core::Packet> packets = worker_->receive(id_, mailbox.id);
    std::size_t bytes = 0;
    for (const core::Packet& packet : packets) bytes += packet.bytes();
    std::vector<Message<T>> messages(bytes / sizeof(T));
    Message<T>* next = messages.data();
    for (const core::Packet& packet : packets) {
      for (const core::Bytes part : packet.parts) {
        for (std::size_t at = 0; at < part.size(); at += sizeof(T), ++next) {
          next->from = packet.rank;
          std::memcpy(&next->value, part.data() + at, sizeof(T));
        }
      }
    }
    return messages;
  }
  // The same, as one run for each worker that has sent any. Many messages cost far less this way.
  template <class T>
  std::vector<Run<T>> receive_runs(Mailbox<T> mailbox) const {
    std::vector<Run<T>> runs;
    for (const core::Packet& packet : worker_->receive(id_, mailbox.id)) {
      runs.push_back({packet.rank, std::vector<T>(packet.bytes() / sizeof(T))});
      packet.copy_to(reinterpret_cast<std::byte*>(runs.back().values.data()));
    }
    return runs;
  }

  // The one way in for what a program cannot compute again, such as a measured speed. Returns what
  // `look` returns: a plain value, or a std::vector of them. A replay gets that value back without
  // a call of `look`, which therefore may not call Polder or change anything. It does not wait for
  // the value's second copy, but this machine's next round does.
  template <std::invocable Look>
  auto observe(Look look) const {
    using Value = std::remove_cvref_t<std::invoke_result_t<Look&>>;
    if constexpr (Plain<Value>) {
      Value value;
      std::memcpy(&value, observe_bytes([&] { return std::array{look()}; }, sizeof value).data(),
                  sizeof value);
      return value;
    } else {
      using Element = typename Value::value_type;
      static_assert(Plain<Element> && std::is_same_v<Value, std::vector<Element>>);
      return elements_of<Element>(observe_bytes(look, 0));
    }
  }

  // Whether `polder stop --finish` has asked the program to end early. The answer is observed, and
  // workers hear of it at different times: so ask on one rank, and broadcast it.
  bool asked_to_finish() const { return worker_->asked_to_finish(id_); }

  // Prints a line (give no newline) once, at the job's next boundary, in order of rank.
  void print(std::string_view line) const { worker_->print(id_, line); }

  // Tells people how far the job has come, as in show_progress(time, duration, "s simulated"). The
  // status shows the furthest of any worker, and reckons the time left from it. It changes nothing
  // else, and sends at most two messages a second. If the pace is uneven, give `work_done` too: the
  // share of all work that is done, from 0 to 1, by which the time left is then reckoned.
  void show_progress(double now, double end, std::string_view unit, double start = 0,
                     std::optional<double> work_done = {}) const {
    worker_->show_progress(now, end, unit, start, work_done);
  }

  // Ends the whole job with this message. Throws std::runtime_error.
  [[noreturn]] void fail(std::string_view message) const {
    worker_->fail(message);
    std::terminate();  // compilers do not trust [[noreturn]] on a virtual function
  }
  // The same for a mistake in the job's input: the message names no rank and no superstep.
  [[noreturn]] void refuse(std::string_view message) const {
    worker_->refuse(message);
    std::terminate();
  }

  // For bindings and libraries that learn an array's type only at run time.
  core::Worker& untyped() const { return *worker_; }
  core::StepId step_id() const { return id_; }

 protected:
  Scope(core::Worker& worker, core::StepId id) : worker_(&worker), id_(id) {}

  core::Worker* worker_;
  core::StepId id_;

 private:
  template <class T>
  static std::vector<T> elements_of(core::Bytes bytes) {
    std::vector<T> values(bytes.size() / sizeof(T));
    core::copy_bytes(bytes.first(values.size() * sizeof(T)),
                     reinterpret_cast<std::byte*>(values.data()));
    return values;
  }

  template <class Look>
  core::Bytes observe_bytes(Look&& look, std::size_t size) const {
    const auto as_bytes = [&] {
      const auto values = look();
      const core::Bytes bytes = std::as_bytes(std::span(values));
      return std::vector(bytes.begin(), bytes.end());
    };
    return worker_->observe(id_, as_bytes, size);
  }
};

// As Scope::keep, for as long as this object lives. It suits the local variables of a function.
class [[nodiscard]] Keeping {
 public:
  template <Keepable T>
  Keeping(const Scope& scope, T& variable)
      : worker_(scope.untyped()), variable_(std::addressof(variable)) {
    worker_.keep(core::variable_of(variable));
  }
  Keeping(const Keeping&) = delete;
  Keeping& operator=(const Keeping&) = delete;
  ~Keeping() { worker_.release(variable_); }

 private:
  core::Worker& worker_;
  const void* variable_;
};

}  // namespace polder
