#include "image/job/host.hpp"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "image/files/obstacle.hpp"
#include "polder/binding.hpp"
#include "polder/pages.hpp"

namespace polder::image {
namespace {

// Rises with any change to the saved fields, the observed values or the gate.
constexpr std::string_view kFormat = "image-3\n";
// Its observed values are never replayed, since another release counts as a changed program.
constexpr std::string_view kFormatOf04 = "image-1\n";

// The dynamic loader leaves readings of the processor's clock on the stack, and what it found on
// this host. A program may send them, in the unused part of a buffer.
constexpr std::size_t kStackBytesOfLoader = std::size_t{256} << 10;
constexpr std::size_t kRedZoneBytes = 128;

// How long a rank that fails lets the others print, should they be slow to come to the boundary.
constexpr std::chrono::seconds kPatienceAtFailure{10};

constexpr std::size_t kMostSpareBytes = std::size_t{4} << 20;  // of messages that have been read

[[noreturn]] void refuse(const SystemCall& call) {
  static const std::map<long, std::string_view> kNames{
#include "system_call_names.inc"
  };
  const auto name = kNames.find(call.number);
  throw UsageError(fmt::format(
      "the program makes the system call {}(), whose effect no save can hold. MPI and BSPlib "
      "programs can use memory, threads, clocks and plain files",
      name != kNames.end() ? std::string(name->second) : std::to_string(call.number)));
}

// The C library asks so for the cache of users' names, and reads /etc/passwd if there is none.
bool seeks_name_cache(const SystemCall& call) {
  return call.number == SYS_socket && call.integer(0) == AF_UNIX &&
         call.integer(1) == (SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK);
}

std::string describe_exit(int status) {
  return fmt::format("the program exited with status {}", status);
}

}  // namespace

Host::Host(Job& job, Program program)
    : job_(job), worker_(job.untyped()), program_(std::move(program)) {}

void Host::run() try {
  core::keep_in_saves(worker_, [this] { return save(); });
  core::keep_pages_in_saves(worker_, [this] { return memory_.touched_pages(); });
  const std::optional<std::string> saved = core::saved_blob(worker_);
  threads_.set_states(saved ? restore(*saved)
                            : std::vector{load(program_, worker_.job_id(), memory_, code_)});
  rounds_.begin();
  books_.begin();
  disk_.restore(core::last_observed(worker_).has_value());
  share_variables_with_commands();
  begin_superstep();
  threads_.run({std::bind_front(&Host::serve, this), std::bind_front(&Host::report_crash, this)});
} catch (const std::exception& error) {
  fail(error);
}

void Host::share_variables_with_commands() {
  // What these name ends with a login or an allocation.
  const std::set<std::string> passing{"TMPDIR", "XDG_RUNTIME_DIR", "SSH_AUTH_SOCK", "KRB5CCNAME"};
  for (const auto& [name, value] : variables_) {
    if (!passing.contains(name) || stat_unseen(value)) ::setenv(name.c_str(), value.c_str(), 1);
  }
  if (!variables_.empty()) return;
  for (char** next = environ; *next != nullptr; ++next) {
    const std::string variable = *next;
    const std::string name = variable.substr(0, variable.find('='));
    if (name != variable && !name.starts_with("POLDER_") && name != "LD_PRELOAD")
      variables_[name] = variable.substr(name.size() + 1);
  }
}

std::string Host::save() try {
  disk_.prepare_save(core::last_observed(worker_).has_value());
  books_.note_save();
  process_calls_.prepare_save();
  Encoder out;
  out.frame.header = kFormat;
  out(threads_.stop_all());
  all_fields(out);
  return std::move(out.frame.header);
} catch (const Obstacle& error) {
  fail(error);  // the worker would report it as any other
}

std::vector<ThreadState> Host::restore(const std::string& saved) {
  if (!saved.starts_with(kFormat) && !saved.starts_with(kFormatOf04)) {
    throw UsageError(
        "another release of Polder has saved this program's memory. Finish the job with that "
        "release, or use --start-over");
  }
  std::vector<ThreadState> threads;
  Decoder in(std::string_view(saved).substr(kFormat.size()), {});
  in(threads);
  if (saved.starts_with(kFormat)) {
    all_fields(in);
  } else {
    fields_of_0_4(in, [&] { files_.read_save_of_0_4(in); });
  }
  code_.require_unchanged();
  if (uses_avx2_ && !has_avx2_and_fma()) {
    throw UsageError(
        "the program's libraries have chosen AVX2 and FMA, which this machine's processor lacks. "
        "Resume without this machine");
  }
  memory_.restore([&] { core::load_saved_pages(worker_); });
  process_calls_.restore();
  repeats_failure_ = failing_boundaries_ > 0;
  log_.start();
  return threads;
}

long Host::serve(const SystemCall& call) try {
  while (true) {
    try {
      if (const std::optional<long> result = try_to_serve(call)) return *result;
    } catch (const CallFails& failure) {
      return -failure.error;
    } catch (const NotItsTurn&) {
      let_threads_go_on();
      continue;
    } catch (const NeedsBoundary&) {
      activity_ = kRuns | kIsBusy;
      if (streams_.has_much_output()) activity_ |= kNeedsJob;
    }
    pass_boundary();
  }
} catch (const std::exception& error) {
  fail(error);
}

std::optional<long> Host::try_to_serve(const SystemCall& call) {
  switch (call.number) {
    case gate::kSystemCall:
      return serve_request(static_cast<gate::Request>(call[0]), call[1]);
    case SYS_exit_group:
      return exit(call.integer(0) & 0xff);
    case SYS_tgkill:
      return fail_after_output(
          fmt::format("the program raised the signal \"{}\"", ::strsignal(call.integer(2))));
    default:
      if (rounds_.any(kHolds) || (log_.has_many_looks() && threads_.is_main_calling()))
        throw NeedsBoundary{};
      if (const std::optional<long> result = process_calls_.serve(call)) return result;
      if (const std::optional<long> result = file_calls_.serve(call)) return result;
      if (seeks_name_cache(call)) return -EACCES;
      refuse(call);
  }
}

std::optional<long> Host::serve_request(gate::Request request, Address argument) {
  using enum gate::Request;
  switch (request) {
    case kStart:
      std::fill_n(at(threads_.callers_stack() - kRedZoneBytes - kStackBytesOfLoader),
                  kStackBytesOfLoader, 0);
      log_.start();
      board_ = argument;
      *at<gate::Board>(board_) = {job_.rank(), job_.ranks()};
      return 0;
    case kExchange:
      return exchange(*at<gate::Exchange>(argument));
    case kFinalize:
      has_finalized_ = true;
      return 0;
    case kFail:
      return fail_after_output(at(argument));
    case kCommand: {
      // Or whichever thread makes the next call would pass that boundary.
      if (rounds_.any(kHolds) && log_.has_threads()) throw NeedsBoundary{};
      const long status =
          disk_.await({Change::Kind::kCommand, files_.resolve(AT_FDCWD, "."), 0, at(argument)});
      mapped_.catch_up();
      disk_.look_after_command();
      return status;
    }
    case kOfPacer:
      return 0;
    case kOffer:
      outbox_ = argument;
      return 0;
  }
  throw UsageError("the program's libpolder-mpi is of another release than polder-image");
}

std::optional<long> Host::exchange(gate::Exchange& exchange) {
  if (!exchange.is_sent) {
    log_.take_turn(gate::kSystemCall);
    await_threads();
  }
  activity_ = kRuns | kIsBusy;
  if (!exchange.is_sent) {
    if (disk_.holds_changes()) return std::nullopt;  // nobody may hear of them before their receipt
    log_.close(rounds_.step());
    for (const gate::Parcel& parcel : std::span(exchange.parcels, exchange.parcel_count))
      rounds_.send(parcel.rank, {parcel.bytes, parcel.size});
    exchange.is_sent = true;
    if (arrived_.bytes().size() > kMostSpareBytes) arrived_.resize(memory_, 0);
    // Messages may wait unread since a boundary that another call has passed.
    if (exchange.waiting_call != nullptr && !may_have_mail_) activity_ &= ~kIsBusy;
    return std::nullopt;
  }
  if (rounds_.any(kHolds)) return std::nullopt;
  std::size_t size = 0;
  rounds_.receive([&](std::string_view bytes) {
    arrived_.write(memory_, std::exchange(size, size + bytes.size()), bytes);
  });
  may_have_mail_ = false;
  const bool was_paced = std::exchange(at<gate::Board>(board_)->is_paced, false);
  if (size == 0 && exchange.waiting_call != nullptr && !was_paced) {
    activity_ &= ~kIsBusy;
    if (!rounds_.is_stuck()) return std::nullopt;
    fail(fmt::format("deadlock: {} waits for a message, but every rank waits or has exited",
                     exchange.waiting_call));
  }
  mapped_.catch_up();
  exchange.arrived = arrived_.bytes().data();
  exchange.arrived_size = size;
  return 0;
}

std::nullopt_t Host::exit(int status) {
  if (status != 0 && !has_finalized_) return fail_after_output(describe_exit(status));
  log_.take_turn(SYS_exit_group);
  await_threads();
  exit_status_ = status;
  streams_.end_output();
  if (!disk_.holds_changes()) disk_.finish();
  activity_ = disk_.holds_changes() ? kRuns : Activity{};
  return std::nullopt;
}

// A program that gives up has mostly said why, and often on another rank than the first to exit.
std::nullopt_t Host::fail_after_output(const std::string& message) {
  repeats_failure_ |= log_.is_replaying();
  constexpr const char* kRepeated =
      ", as it did before. A resume replays what the program had read. If you have mended a file "
      "since, pass --accept-changed-inputs, or else --start-over";
  // Others may print only once the first boundary has brought their messages.
  if (++failing_boundaries_ > 2) fail(repeats_failure_ ? message + kRepeated : message);
  streams_.end_last_line();
  std::thread([message, last_words = streams_]() mutable {
    std::this_thread::sleep_for(kPatienceAtFailure);
    last_words.write_output(message);
    last_words.spill();
    std::_Exit(EXIT_FAILURE);
  }).detach();
  activity_ = kRuns | kIsBusy | kNeedsJob;
  return std::nullopt;
}

void Host::fail(const std::exception& error) {
  fail(error.what(), dynamic_cast<const Obstacle*>(&error) != nullptr);
}

void Host::fail(const std::string& message, bool is_obstacle) {
  streams_.spill();
  try {
    core::tell_of_unprinted(worker_, "", true);
    if (is_obstacle) core::report_obstacle(worker_, message);
    job_.fail(message);
  } catch (const std::exception&) {  // it has told the agent
    std::_Exit(EXIT_FAILURE);
  }
}

void Host::report_crash(int signal, Address instruction) {
  streams_.spill();
  fmt::print(stderr, "{} at {}{}\n", ::strsignal(signal), code_.describe(instruction),
             signal == SIGILL ? ". The code may be for another processor than this machine's" : "");
}

// Another thread might be in the middle of a send.
void Host::send_outbox() {
  gate::Outbox* const outbox = at<gate::Outbox>(outbox_);
  if (outbox == nullptr || outbox->parcels == nullptr || log_.has_threads()) return;
  for (const gate::Parcel& parcel :
       std::span(outbox->parcels, std::exchange(outbox->parcel_count, 0)))
    rounds_.send(parcel.rank, {parcel.bytes, parcel.size});
}

void Host::let_threads_go_on() {
  static constexpr std::chrono::milliseconds kWhile{1};
  log_.note_wait(threads_.caller().id, kWhile);
  threads_.sleep([] { return std::this_thread::sleep_for(kWhile), 0; });
}

void Host::await_threads() {
  while (log_.awaits_threads()) let_threads_go_on();
}

void Host::make_changes(bool is_replaying) try {
  disk_.leave_traces(rounds_.step());
  std::optional<Receipt> earlier;
  if (const auto next = core::next_observed(worker_)) earlier = decode<Receipt>(chars_in(*next));
  if (!earlier) worker_.await_causes();
  receipt_ = disk_.release(earlier, is_replaying);
  activity_ |= kHolds;
} catch (const std::system_error& error) {
  throw Obstacle(fmt::format("{}. Mend that, and resume", error.what()));
}

void Host::pass_boundary() {
  await_threads();
  disk_.end_superstep();
  const bool is_replaying = disk_.holds_changes() && log_.is_replaying();
  log_.close(rounds_.step());
  disk_.holds_changes() ? make_changes(is_replaying) : send_outbox();
  may_have_mail_ = true;
  rounds_.pass(activity_);
  begin_superstep();
}

void Host::begin_superstep() {
  memory_.apply_protections();
  streams_.begin_superstep();
  if (rounds_.has_ended()) {
    if (exit_status_ != 0) fail(describe_exit(exit_status_));
    books_.end();
    job_.finish();
    std::_Exit(EXIT_SUCCESS);
  }
  process_calls_.begin_superstep();
  if (const auto receipt = std::exchange(receipt_, std::nullopt))
    observe(worker_, rounds_.step(), encode(*receipt).header);
  if (disk_.written().has_older_versions() && !core::last_observed(worker_))
    disk_.written().replace_older_versions();
}

}  // namespace polder::image
