#pragma once

#include <filesystem>
#include <memory>

#include "polder/loop.hpp"

namespace polder {

class Port;

// This worker's part in the job. A misuse ends the job with a message that names the rank and the
// superstep, and throws std::runtime_error.
//
// Declarations come outside all loops, and every worker must make the same ones in the same order.
class Job : public Scope {
 public:
  // Joins the job of the agent that started this process. With no agent, it runs as the only
  // worker.
  Job();
  // Talks to an agent through `port`, and touches no state of the process.
  explicit Job(Port& port);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() noexcept(false);  // calls finish(), unless an exception is on its way

  // Passes the job's last boundary, which delivers the last lines. Nothing may follow it.
  void finish() { worker_->finish(); }

  // Loops of the whole job. See Group.
  Loop supersteps(Index count, Group::Site site = Group::Site::current()) const {
    return group(0).supersteps(count, site);
  }
  Loop supersteps(Group::Site site = Group::Site::current()) const {
    return group(0).supersteps(site);
  }
  Loop once(Group::Site site = Group::Site::current()) const { return group(0).once(site); }

  // An array shared by all workers, as in job.array<float>("heat", {rows, columns}, {halo(1)}).
  template <Plain T, std::size_t N>
  Array<T, N> array(std::string name, const Index (&extents)[N], ArrayOptions options = {}) {
    return array<T>(std::move(name), layout_of(extents), std::move(options));
  }
  template <Plain T, std::size_t N>
  Array<T, N> array(std::string name, const Layout<N>& layout, ArrayOptions options = {}) {
    return declare<T, N>(
        std::move(name), false, [&](int) { return layout; }, std::move(options));
  }

  // An array of which each pod has its own copy, shared by that pod's workers.
  template <Plain T, std::size_t N>
  Array<T, N> pod_array(std::string name, const Index (&extents)[N], ArrayOptions options = {}) {
    return pod_array<T, N>(
        std::move(name), [&](int) { return layout_of(extents); }, std::move(options));
  }
  // Each pod has its own layout. The function is called for every pod, before this call returns.
  template <Plain T, std::size_t N>
  Array<T, N> pod_array(std::string name, const Value<std::function<Layout<N>(int pod)>>& layout,
                        ArrayOptions options = {}) {
    return declare<T, N>(std::move(name), true, layout, std::move(options));
  }

  // Copies one box to another of the same extents at every boundary of `level`, as in
  // job.transfer(0, h.part(pod, edge), ring.part(next_pod, edge)). Outer boundaries count too. Each
  // cell's two owners must share a group at that level. The source is read after views and inner
  // levels' writes, and the copies land in the order declared, before the level's own writes.
  template <Plain T, std::size_t N>
  void transfer(int level, const Part<T, N>& from, const Part<T, N>& to) {
    worker_->declare_transfer(level, from.end, to.end);
  }

  // A halo by a list of points, as for an unstructured mesh. Each worker gives its own points. From
  // then on the list holds their values, as a halo would, and only boundaries may change it. The
  // array may be closed, and keeps its layout. This call runs one superstep of the job.
  template <Plain T, std::size_t N>
  List<T> ghosts(std::string_view name, Array<T, N> array, Values<Point<N>> points,
                 Group::Site site = Group::Site::current()) {
    return {worker_->declare_ghosts(name, array.id, core::indices_of(points),
                                    {site.file_name(), site.line()})};
  }

  // Whatever outlives a superstep and is in no array belongs in private state.
  template <Plain T>
  State<T> state(std::string_view name, const T& initial = {}) {
    return {worker_->declare_state(name, core::declared_element<T>(), core::bytes_of(initial))};
  }
  template <Plain T>
  List<T> list(std::string_view name) {
    return {worker_->declare_state(name, core::declared_element<T>(), {})};
  }

  // Like an open array, a mailbox makes each boundary that it spans wait for the whole group.
  template <Plain T>
  Mailbox<T> mailbox(std::string_view name, Access access = Access::kOpen) {
    return {worker_->declare_mailbox(name, core::element_of<T>(), access)};
  }

  // Declares a file or folder that the program reads. All workers then read one version of it, in
  // every replay and resume: the job's copy if it is small, and otherwise the job fails if it has
  // changed. For a large file of which a worker reads only a part, see InputInParts.
  void input(const std::filesystem::path& path) { worker_->declare_input(path.string()); }

  // Says that this worker has just written a file, or all that is in a folder, so that `--collect`
  // can order it among other hosts' versions. Only the files of a static program or tool need
  // this. Any worker may call it, in a loop or outside, and it waits for nothing.
  void publish(const std::filesystem::path& path) const { core::publish(path.c_str()); }

  // For a program whose loops and declarations have changed since the save that a job resumes from.
  // Call it before any declaration. If the save has an array or state of this name, which only the
  // old program has, the new one runs from its first loop, and may inherit values on the way there.
  // The answer is the same whenever a worker of this job starts again.
  using Predecessor = core::Predecessor;
  std::optional<Predecessor> take_over(std::string_view name) { return worker_->take_over(name); }

  // Gives an array, a state or a list the values of the one that the predecessor declared alike,
  // and returns it. Call it before the first loop. Others can read an array after a boundary.
  template <class Handle>
  Handle inherit(Handle handle) {
    worker_->inherit(handle.id);
    return handle;
  }

 private:
  explicit Job(std::unique_ptr<core::Worker> worker);

  template <std::size_t N>
  static Layout<N> layout_of(const Index (&extents)[N]) {
    Layout<N> layout;
    std::ranges::copy(extents, layout.bounds.end.at.begin());
    return layout;
  }

  template <class T, std::size_t N>
  Array<T, N> declare(std::string name, bool per_pod, const std::function<Layout<N>(int)>& layout,
                      ArrayOptions options) {
    const auto wide = [&](int pod) { return core::widen(layout(pod)); };
    return {worker_->declare_array(
        {std::move(name), core::declared_element<T>(), N, per_pod, wide, std::move(options)})};
  }

  std::unique_ptr<core::Worker> owned_;
  int exceptions_ = std::uncaught_exceptions();
};

// Runs `program` as one worker on `port`, and finishes the job. A std::exception from the program
// is reported to the agent, and gives false. Exceptions of other types pass through, as when a
// simulated port kills its worker.
bool run(Port& port, const std::function<void(Job&)>& program);

}  // namespace polder
