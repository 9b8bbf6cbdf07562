#include "agent/file_gate.hpp"

#include <asio/post.hpp>

#include "model/codec.hpp"
#include "model/spaces.hpp"
#include "protocol/messages/keys.hpp"

// Inside the agent, so that no installation can lack it or have another release's.
asm(".pushsection .rodata\n"
    "polder_preload_begin: .incbin \"" POLDER_PRELOAD_FILE
    "\"\n"
    "polder_preload_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char polder_preload_begin[], polder_preload_end[];

namespace polder::inputs {
namespace {

constexpr std::size_t kMaxHints = 16;
const SpaceId kOwnFiles = space_id(SpaceKind::kInputs, 1);

std::string appended(const char* variable, const std::string& item) {
  const char* before = std::getenv(variable);
  return before == nullptr ? item : before + (":" + item);
}

template <class Message>
Message* said(Input& input) {
  auto* word = std::get_if<input::WorkerSaid>(&input);
  return word == nullptr ? nullptr : std::get_if<Message>(&word->message);
}

// A function that makes the call on that loop.
template <class Call>
auto posted_to(asio::io_context& loop, Call call) {
  return [&loop, call](auto... arguments) {
    asio::post(loop, [call, arguments...] { call(arguments...); });
  };
}

}  // namespace

Gate::Gate(asio::io_context& loop, const AgentOptions& options,
           const std::unique_ptr<Control>& control, std::function<void(Input)> on_input)
    : loop_(loop),
      shape_(options.settings.shape),
      control_(control),
      on_input_(std::move(on_input)),
      log_(std::make_shared<LedgerLog>(options.directory, options.archive)),
      preload_({polder_preload_begin, polder_preload_end}),
      edition_offset_(options.settings.accept_changed_program ? std::random_device()() : 0),
      server_(
          server_loop_, options, store(), *log_,
          {posted_to(loop, [this] { release(); }),
           posted_to(loop,
                     [this](const std::string& hint) {
                       if (hints_.size() < kMaxHints) hints_.insert(hint);
                     }),
           posted_to(loop, std::bind_front(&Gate::fail, this)),
           posted_to(loop, [this](const std::string& what) { on_input_(input::Stalled{what}); }),
           posted_to(loop,
                     [this](const std::string& name, const NamedEntry& entry) {
                       on_input_(input::EntrySet{name, entry});
                     }),
           posted_to(loop, [this](const std::string& why) { on_input_(input::DiskFailed{why}); }),
           posted_to(loop, [this](const input::MustGoBack& cause) { on_input_(cause); })}),
      thread_([this] {
        const auto until_stopped = asio::make_work_guard(server_loop_);
        server_loop_.run();
      }) {}

Gate::~Gate() {
  server_loop_.stop();
  thread_.join();
  server_.end();
  if (!has_finished_) return;
  server_.fence().release();
  server_.order().remove_notes();
}

Store Gate::store() {
  const auto transact = [this](const Transaction& transaction,
                               const std::function<void(bool)>& then) {
    control_->transact(transaction, posted_to(server_loop_, then));
  };
  const auto list = [this](const std::string& prefix, const auto& then) {
    control_->list(prefix, posted_to(server_loop_, then));
  };
  const auto announce = [this](const std::map<std::string, std::string>& values) {
    control_->announce(values);
  };
  return {posted_to(loop_, transact), posted_to(loop_, list), posted_to(loop_, announce)};
}

std::map<std::string, std::string> Gate::environment() const {
  return {{input_socket::kSocketVariable, server_.socket_name()},
          {"LD_PRELOAD", appended("LD_PRELOAD", preload_.path())},
          // Or a program that is built with AddressSanitizer would refuse to start.
          {"ASAN_OPTIONS", appended("ASAN_OPTIONS", "verify_asan_link_order=0")}};
}

void Gate::admit(to_worker::Start& start, const Status& status,
                 std::map<std::string, std::string>& variables) {
  server_.fence().note_worker_start();
  renew(status.lease);
  auto files = start.state ? start.state->extract(kOwnFiles) : Snapshot::node_type();
  if (auto admission = changes::prepare_worker(start.rank, shape_, status, variables)) {
    if (files) admission->files->put(0, std::move(files.mapped()));
    files_of_ranks_[start.rank] = admission->files;
    asio::post(server_loop_, [=, this] { server_.order().admit(*admission); });
  }
  prepare(start);
}

void Gate::tell_of_changes() {
  if (const auto change = server_.order().take_change()) on_input_(*change);
}

void Gate::pass(Input from_workers) {
  if (auto* ended = std::get_if<input::WorkerEnded>(&from_workers))
    ended->has_lapsed = !ended->success && server_.fence().has_killed();
  tell_of_changes();
  if (auto* saved = said<from_worker::Saved>(from_workers)) {
    const auto& queue = files_of_ranks_[std::get<input::WorkerSaid>(from_workers).rank];
    if (Chain files = queue ? queue->at(saved->position.ordinal()) : Chain(); !files.empty())
      saved->state[kOwnFiles] = std::move(files);
  }
  // A worker that has found an argument changed may fail for that reason, and cannot name it.
  auto* const failure = said<from_worker::Fail>(from_workers);
  const bool is_failure = failure != nullptr;
  if (is_failure && failure_ && failure->may_be_local) *failure = *failure_;
  if (is_failure && (failure_ || !server_.has_arguments_to_check()))
    return on_input_(std::move(from_workers));
  const bool needs_audit = is_failure || is_lasting(from_workers);
  if (held_.empty() && !needs_audit && server_.is_settled())
    return pass_on(std::move(from_workers));
  held_.push_back({std::move(from_workers), needs_audit});
  release();
}

void Gate::pass_on(Input from_workers) {
  has_passed_on_a_round_ |= said<from_worker::Send>(from_workers) != nullptr;
  on_input_(std::move(from_workers));
}

// No printed line, Zarr write, save or finish may rest on a file that has been edited, or whose
// version a power cut would make the job forget. And no other machine may hear from a worker that
// has found an argument otherwise than its predecessor.
bool Gate::is_lasting(Input& from_workers) const {
  const auto* part = said<from_worker::Send>(from_workers);
  if (part != nullptr || said<from_worker::AwaitCauses>(from_workers)) {
    return server_.has_arguments_to_check() ||
           ((part == nullptr || !part->tally.lines.empty()) &&
            (server_.has_files_to_check() || !server_.is_settled() || log_->is_behind()));
  }
  return server_.has_records() &&
         (said<from_worker::Saved>(from_workers) || said<from_worker::Done>(from_workers));
}

void Gate::audit() {
  ++audits_asked_;
  bool is_for_a_save = false;
  Check depth = Check::kForALine;
  for (Held& held : held_) {
    if (!held.is_lasting || held.audit > 0) continue;
    held.audit = audits_asked_;
    is_for_a_save = is_for_a_save || said<from_worker::Saved>(held.input) != nullptr;
    if (said<from_worker::Saved>(held.input) || said<from_worker::Done>(held.input))
      depth = Check::kFull;
  }
  const auto done = posted_to(loop_, [this](const Chain& saved) {
    if (!saved.empty()) saved_ = saved;
    ++audits_done_;
    release();
  });
  asio::post(server_loop_, [this, done, is_for_a_save, depth, edition = edition_] {
    server_.audit(depth);
    done(is_for_a_save ? server_.save(edition) : Chain());
  });
}

void Gate::release() {
  while (!held_.empty() && server_.is_settled()) {
    if (held_.front().is_lasting && held_.front().audit == 0) audit();
    if (held_.front().audit > audits_done_) return;
    Held next = std::move(held_.front());
    held_.pop_front();
    if (auto* saved = said<from_worker::Saved>(next.input); saved && next.audit > 0) {
      saved->state[space_id(SpaceKind::kInputs)] = saved_;
    }
    pass_on(std::move(next.input));
  }
  if (!held_.empty()) asio::post(server_loop_, [this] { server_.hurry(); });
}

// The driver fails a running worker with it, but those whose failure is held have ended. Another
// machine may try only if no other pod can have had a value that rests on the wrong version.
void Gate::fail(const std::string& why, Server::Cause cause) {
  using enum Server::Cause;
  failure_ = {
      .message = why,
      .awaits_mending = cause == kLostNotes,
      .may_be_local = cause == kMissingFile || (cause == kOtherVersion && !has_passed_on_a_round_)};
  for (Held& held : held_) {
    if (auto* failure = said<from_worker::Fail>(held.input)) {
      *failure = *failure_;
      return on_input_(held.input);
    }
  }
}

void Gate::forget(Rank stopped) {
  std::erase_if(held_, [&](const Held& held) {
    const auto* ended = std::get_if<input::WorkerEnded>(&held.input);
    return (ended ? ended->rank : std::get<input::WorkerSaid>(held.input).rank) == stopped;
  });
}

void Gate::prepare(to_worker::Start& start) {
  // The fingerprint does not cover modules, in which loops may have moved too.
  edition_ = std::exchange(start.edition, start.edition + edition_offset_);
  Chain chain;
  if (start.state) {
    auto space = start.state->extract(space_id(SpaceKind::kInputs));
    if (space) chain = std::move(space.mapped());
  }
  asio::post(server_loop_,
             [this, chain = std::move(chain), edition = edition_, is_rollback = start.is_rollback] {
               server_.restore(chain, edition, is_rollback);
             });
}

RecordGuard Gate::record_guard() {
  return {[log = log_](const DiskRecord& record) { log->sync_for(record); },
          [log = log_](const DiskRecord& record) { log->sync(record.job, record.run); },
          posted_to(loop_, [this](const DiskRecord& record) {
            asio::post(server_loop_, [=, this] { server_.note_record(record); });
          })};
}

void Gate::complete_plan(std::string& encoded) const {
  auto plan = decode<Plan>(encoded);
  changes::note_beginning(plan, started_);
  encoded = encode(plan).header;
}

void Gate::hear(const StoreEntry& entry) {
  if (entry.key == keys::kPlan) {
    asio::post(server_loop_, [this, plan = decode<Plan>(entry.value)] { server_.begin(plan); });
  }
  if (!holds_records(entry) && !tells_of_progress(entry) && !changes::tells_of_folders(entry))
    return;
  if (holds_records(entry)) log_->add(records_in(entry));
  asio::post(server_loop_, [this, entry] { server_.hear(entry); });
}

}  // namespace polder::inputs
