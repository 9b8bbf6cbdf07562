// The untyped core of the API. It checks each call, and hands it to the part that does the work.
#pragma once

#include "polder/binding.hpp"
#include "polder/pages.hpp"
#include "worker/arrays/reader.hpp"
#include "worker/fields/field_reads.hpp"
#include "worker/loops/observer.hpp"
#include "worker/loops/supersteps.hpp"
#include "worker/used_paths.hpp"

namespace polder::worker {

class Worker : public core::Worker {
 public:
  explicit Worker(Port& port);

  // Tells the agent, with the rank and superstep, unless it has already been told of a failure.
  void report(from_worker::Fail failure);

  int rank() const override { return static_cast<int>(agent_.rank()); }
  std::span<const std::uint32_t> shape() const override { return agent_.shape().sizes; }
  int group_size(int level) override;
  std::vector<int> seat_starts() const override;
  std::vector<int> first_seat_starts() const override;
  std::uint64_t job_id() const override { return agent_.job(); }
  std::uint64_t run_id() const override { return agent_.circumstances().run; }
  core::Effort& effort() override { return agent_.spent().effort; }

  core::ArrayId declare_array(const core::ArraySpec& spec) override;
  void declare_transfer(int level, const core::TransferEnd& from,
                        const core::TransferEnd& to) override;
  core::StateId declare_state(std::string_view name, core::Element element, Bytes initial) override;
  core::MailboxId declare_mailbox(std::string_view name, core::Element element,
                                  Access access) override;
  core::StateId declare_ghosts(std::string_view name, core::ArrayId array,
                               std::span<const Index> points, core::Site site) override;
  void declare_keepsake(std::string_view name, std::weak_ptr<core::Keepsake> keepsake) override;
  void declare_input(const std::string& path) override;
  void will_write(const std::string& folder, core::StateId writes) override;
  Index writes_beside(core::StateId writes) override;
  core::Saves saves() override;
  std::optional<bool> save_declares(std::string_view name) override;
  void settle_with(core::StateId writes,
                   std::function<void(Index, core::Settling)> settle) override;
  void await_causes() override;

  std::optional<core::Predecessor> take_over(std::string_view name) override;
  void inherit(core::ArrayId array) override;
  void inherit(core::StateId state) override;
  std::optional<std::vector<core::SavedState>> saved_states() override;
  void discard(core::StepId step, core::ArrayId array) override;

  core::ArrayInfo info(core::ArrayId array) override;
  Box3 bounds(core::ArrayId array) override;
  Box3 tile(core::ArrayId array, int rank) override;
  int owner(core::ArrayId array, const Point3& point) override;

  void relayout(core::StepId step, core::ArrayId array, const core::LayoutOfPod& layout) override;

  core::Iteration open_loop(int level, Index count, core::Site site) override;
  core::Iteration end_superstep(core::StepId step, core::Ending ending) override;
  void end_loop(core::StepId step) override;
  void will_not_jump(core::StepId step) override { without_jump_ = step; }
  void abandon(core::StepId step) noexcept override;
  void arrive(core::StepId step) override;
  void arrive_with(core::StepId step, core::ArrayId array, std::span<const Box3> boxes) override;
  void wait(core::StepId step) override;
  void begin_swap(core::StepId step, std::span<const core::Packet> packets,
                  std::span<const int> sources) override;
  std::vector<core::Packet> end_swap(core::StepId step) override;
  core::ArrayId declare_field(const core::HeldField& field) override;
  void will_change(core::ArrayId field) override { fields().keep_before_change(field); }
  void will_move(core::ArrayId field) override;
  void set_advancing(const core::FieldHolder* stencil) override { fields().set_advancing(stencil); }
  void fence_fields(core::StepId step) override;
  void pass_empty_advance() override;
  void declare_constant() override;
  void load_constant(const core::FieldHolder& stencil, const std::function<void()>& load) override;
  void finish() override;
  [[noreturn]] void fail(std::string_view message) final;
  [[noreturn]] void refuse(std::string_view message) final;

  core::RawView view(core::StepId step, core::ArrayId array, core::ViewMode mode,
                     std::span<const Box3> boxes) override;
  bool view_keepsake(core::StepId step) override;
  std::optional<std::string> recall(std::function<std::vector<Bytes>()> describe) override;
  void run_once(const std::function<void()>& work) override;
  [[noreturn]] void refuse_view(core::ArrayId array, const core::RawView& view,
                                Point3 point) override;
  void gather(core::StepId step, core::ArrayId array, std::span<const Index> points,
              std::span<std::byte> out) override;
  void scatter(core::StepId step, core::ArrayId array, Operation operation,
               std::span<const Index> points, Bytes values) override;
  void read_box(core::StepId step, core::ArrayId array, const Box3& box,
                std::span<std::byte> out) override;
  void write_box(core::StepId step, core::ArrayId array, Operation operation, const Box3& box,
                 Bytes values) override;

  void keep(core::Variable variable) override;
  void release(const void* variable) noexcept override;

  Bytes get_state(core::StepId step, core::StateId state) override;
  void set_state(core::StepId step, core::StateId state, Bytes value, bool append) override;
  void reduce(core::StepId step, core::StateId result, Operation operation, Bytes values) override;
  void reduce_each(core::StepId step, core::StateId result, Operation operation,
                   Bytes values) override;
  void reduce_before(core::StepId step, core::StateId result, Operation operation,
                     Bytes values) override;
  void find_place(core::StepId step, core::StateId result, Operation operation, core::Type type,
                  Bytes values, Index first) override;
  void fetch(core::StepId step, core::StateId result, core::ArrayId array,
             std::span<const Index> points) override;
  void broadcast(core::StepId step, core::StateId result, Bytes values, int root) override;
  void all_gather(core::StepId step, core::StateId result, Bytes values) override;
  void send(core::StepId step, core::MailboxId mailbox, int rank, Bytes values) override;
  std::vector<core::Packet> receive(core::StepId step, core::MailboxId mailbox) override;
  Bytes observe(core::StepId step, const core::Observation& look, std::size_t size) override;
  Bytes observe_privately(core::StepId step, const core::Observation& look,
                          std::size_t size) override;
  void print(core::StepId step, std::string_view line) override;
  void show_progress(double now, double end, std::string_view unit, double start,
                     std::optional<double> work_done) override;
  bool asked_to_finish(core::StepId step) override;
  bool look_for_finish() override;

 private:
  friend void core::describe_next_element(core::Worker& worker, std::string description);
  friend void core::keep_in_saves(core::Worker& worker, std::function<std::string()> fill);
  friend std::optional<std::string> core::saved_blob(core::Worker& worker);
  friend void core::release_wholly(core::Worker& worker, const void* variable);
  friend void core::keep_former_piece(core::Worker&, core::Variable variable, std::size_t bytes);
  friend void core::check_old_jump(core::Worker& worker, core::Site site);
  friend std::shared_ptr<void>& core::keep_piece(core::Worker&, std::span<std::byte> element);
  friend void core::release_pieces_of(core::Worker& worker, const void* companion);
  friend std::size_t core::open_loops(core::Worker& worker);
  friend void core::release_piece(core::Worker& worker, std::span<std::byte> element);
  friend void core::note_opener(core::Worker& worker, const void* code);
  friend void core::go_on_after_swap(core::Worker& worker, core::StepId step);
  friend bool core::is_on_way_back_in(core::Worker& worker);
  friend void core::keep_pages_in_saves(core::Worker&, std::function<std::vector<Bytes>()>);
  friend void core::load_saved_pages(core::Worker& worker);
  friend void core::tell_of_command(core::Worker& worker);
  friend void core::tell_of_unprinted(core::Worker& worker, std::string_view text, bool is_all);
  friend std::optional<std::vector<std::byte>> core::next_observed(core::Worker& worker);
  friend std::optional<std::vector<std::byte>> core::last_observed(core::Worker& worker);
  friend Traces core::earlier_traces(core::Worker& worker);
  friend std::uint64_t core::timeline(core::Worker& worker);
  friend bool core::is_of_other_history(core::Worker& worker, std::uint64_t run);

  enum class Status : std::uint8_t { kRunning, kObserving, kAbandoned, kFinished, kFailed };

  // Every call goes through one of these, which turn a UsageError into the job's failure.
  template <class Call>
  auto checked(Call call);
  template <class Call>
  auto running(Call call);
  template <class Call>
  auto declaration(Call call);
  template <class Call>
  void effect(core::StepId step, Call call);  // skipped on the way back in
  // Handed back on the way in. None if a reprise has to do without.
  template <class Call>
  std::optional<Bytes> journalled(core::StepId step, std::uint64_t source, Call call,
                                  Reread reread = {});

  void arrive(core::StepId step, const Excerpt& excerpt);
  void settle(core::StateId writes, core::Settling when);
  core::Iteration settle_before(core::Iteration next);
  Fields& fields() { return boundaries_.fields(); }
  Box3 tile_of_field(core::ArrayId field, int rank);
  void read_field(core::StepId step, core::ArrayId field, std::span<std::byte> out,
                  const std::function<void(FieldRead&)>& read);
  Bytes observe_read(core::ArrayId id, std::span<std::byte> out, const std::function<void()>& read);
  void begin_view(core::StepId step);
  std::byte* open_view(SharedArray& array, core::ViewMode mode, std::span<const Box3> boxes);
  Level to_level(int level) const;
  Rank to_rank(int rank) const;
  Collective& collective(LoopFrame& frame, core::StateId result, Collective::Kind kind,
                         Rank root = {});
  Request& request(LoopFrame& frame, core::StateId result, const Request::Terms& terms);
  void request_fetch(LoopFrame& frame, core::StateId result, core::ArrayId array,
                     std::span<const Index> points);
  PrivateBytes& changeable(core::StateId state);

  AgentConnection agent_;
  Catalog catalog_;
  Boundaries boundaries_;
  Reader reader_;
  Observer observer_{agent_};
  Observer read_observer_{agent_, true};  // of what may have been withheld
  LoopStack loops_;
  UsedPaths paths_;
  std::map<core::StateId, std::function<void(Index, core::Settling)>> settlers_;
  std::vector<core::StateId> unsettled_;  // at the start of this run
  Supersteps supersteps_;
  core::StepId without_jump_{};
  Status status_ = Status::kRunning;
  std::string failure_;
  Mail mail_;             // that the last receive() took
  std::string returned_;  // by the last call, if nothing else holds those bytes
};

}  // namespace polder::worker
