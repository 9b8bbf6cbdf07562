#include "agent/inputs/server.hpp"

#include <fmt/core.h>

#include <asio/post.hpp>

#include "agent/inputs/resumption.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"
#include "protocol/timer.hpp"

namespace polder::inputs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookAroundEvery = 500ms;

// After a resume, the machine whose save holds a copy may start later than one that needs it.
constexpr Duration kLongestWaitForCopy = 30s;

}  // namespace

Server::Server(asio::io_context& loop, const AgentOptions& options, Store store, LedgerLog& log,
               Handlers handlers)
    : options_(options),
      log_(log),
      handlers_(std::move(handlers)),
      checker_(options.program, contents_),
      publisher_(loop, std::move(store), contents_, options.settings.machines),
      socket_name_(fmt::format("polder-{:x}-{:x}", ::getpid(), std::random_device()())),
      socket_(loop),
      timer_(loop) {
  constexpr std::string_view kWhat = "cannot make the socket on which workers name their inputs";
  socket_.assign(checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), kWhat));
  sockaddr_un address{};
  const socklen_t length = input_socket::address_of(socket_name_.c_str(), address);
  const int on = 1;
  checked(::setsockopt(socket_.native_handle(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on), kWhat);
  checked(::bind(socket_.native_handle(), reinterpret_cast<sockaddr*>(&address), length), kWhat);
  listen();
  look_around();
}

void Server::guarded(const std::function<void()>& work) {
  if (has_failed_) return;
  try {
    work();
  } catch (const std::runtime_error& error) {
    has_failed_ = true;
    is_settled_ = false;
    handlers_.failed(error.what());
  }
}

// One at a time, so that news from the store is not kept waiting.
void Server::listen() {
  socket_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
    if (const std::optional<Caller> caller = receive()) guarded([&] { serve(*caller); });
    listen();
  });
}

// None for a datagram that is no question, or is from another user.
std::optional<Server::Caller> Server::receive() {
  Caller caller;
  Question& question = caller.question;
  std::array<input_socket::Part, input_socket::kMostParts> parts;
  std::array into{iovec{&question.request, sizeof question.request}, iovec{&parts, sizeof parts}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{&question.line.name, sizeof question.line.name,
                 into.data(),         into.size(),
                 control.data(),      control.size()};
  const ssize_t length = ::recvmsg(socket_.native_handle(), &message, 0);
  if (length < static_cast<ssize_t>(sizeof question.request)) return std::nullopt;
  const auto sender =
      load_unaligned<ucred>(reinterpret_cast<std::byte*>(CMSG_DATA(CMSG_FIRSTHDR(&message))));
  if (sender.uid != ::getuid()) return std::nullopt;

  question.line.length = message.msg_namelen;
  question.process = sender.pid;
  question.request.path.back() = '\0';
  question.parts.assign(parts.begin(),
                        parts.begin() + (length - sizeof question.request) / sizeof parts[0]);
  return caller;
}

void Server::serve(const Caller& caller) {
  const std::size_t copies = contents_.copy_count();
  Answer answer;
  try {
    answer = checker_.answer(caller.question);
  } catch (const Changed& change) {
    return doubt(change, [this, caller] { serve(caller); });
  }
  if (contents_.copy_count() != copies) saved_.reset();
  share(checker_.take_news());
  has_open_data_ = checker_.has_open_data();
  if (answer.is_unfinished) return serve_later(caller);
  if (!answer.hint.empty() && !hints_.contains(answer.hint)) {
    return doubt([this, again = caller, hint = answer.hint]() mutable {
      hints_.insert(hint);
      again.question.is_repeat = true;
      serve(again);
    });
  }
  if (!answer.hint.empty()) handlers_.hint(answer.hint);
  if (answer.needs_store && !publisher_.is_settled()) return waiting_.push_back(caller);
  if (!answer.missing_copy) {
    const input_socket::Address& line = caller.question.line;
    ::sendto(socket_.native_handle(), answer.other_path.data(), answer.other_path.size(), 0,
             reinterpret_cast<const sockaddr*>(&line.name), line.length);
    return;
  }
  if (Time::clock::now() - caller.since > kLongestWaitForCopy) {
    checker_.refuse(caller.question.request.path.data());
  }
  waiting_.push_back(caller);
  if (!fetching_.insert(*answer.missing_copy).second) return;
  publisher_.fetch(*answer.missing_copy, [this] {
    saved_.reset();
    guarded([&] { serve_those_waiting(); });
  });
}

void Server::serve_those_waiting() {
  for (const Caller& caller : std::exchange(waiting_, {})) serve(caller);
}

// One at a time, so that news from the store comes between any two.
void Server::serve_later(const Caller& caller) {
  unfinished_.push_back(caller);
  if (unfinished_.size() == 1) asio::post(timer_.get_executor(), [this] { serve_unfinished(); });
}

void Server::serve_unfinished() {
  guarded([&] { serve(unfinished_.front()); });
  unfinished_.pop_front();
  if (!unfinished_.empty()) asio::post(timer_.get_executor(), [this] { serve_unfinished(); });
}

// A file that looks changed may have been written by the job, on a machine whose news is not here
// yet. That news is in the store before the file is touched, so the store is asked.
void Server::doubt(std::function<void()> then) {
  doubts_[++doubts_raised_] = std::move(then);
  is_settled_ = false;
  ask_about_doubts();
}

void Server::doubt(const Changed& change, std::function<void()> if_written) {
  if (checker_.is_written(change.name)) throw change;
  doubt([=, this] {
    if (!checker_.is_written(change.name)) throw change;
    if_written();
  });
}

void Server::ask_about_doubts() {
  publisher_.list_written([this, last = doubts_raised_](const Ledger& written) {
    guarded([&] {
      checker_.learn(written);
      while (!doubts_.empty() && doubts_.begin()->first <= last)
        doubts_.extract(doubts_.begin()).mapped()();
      settle();
    });
  });
}

void Server::settle() {
  if (publisher_.is_settled() && doubts_.empty() && !is_settled_.exchange(true))
    handlers_.settled();
}

void Server::learn(const Ledger& records) {
  try {
    checker_.learn(records);
  } catch (const Changed& change) {
    doubt(change, [this, records] { learn(records); });
  }
}

void Server::check_open_files() {
  try {
    checker_.check_open_files();
  } catch (const Changed& change) {
    doubt(change, [this] { check_open_files(); });
  }
  has_open_data_ = checker_.has_open_data();
}

void Server::look_around() {
  guarded([&] {
    if (doubts_.empty()) {
      check_open_files();
    } else {
      ask_about_doubts();
    }
    fetching_.clear();
    serve_those_waiting();
  });
  // Not by the clock: a pause, or the digest of a huge file, is not the store's fault.
  standstill_ = publisher_.take_standstill() ? standstill_ + kLookAroundEvery : Duration();
  if (const Duration cut_off = options_.settings.cut_off; standstill_ > cut_off) {
    handlers_.stalled(fmt::format("could not tell the control store of a new input for {:g} s",
                                  seconds(cut_off)));
  }
  timer_.expires_after(kLookAroundEvery);
  timer_.async_wait([this](std::error_code) { look_around(); });
}

void Server::share(const Ledger& news) {
  if (news.empty()) return;
  saved_.reset();
  has_records_ = true;
  publisher_.add(news);
  is_settled_ = false;
}

void Server::begin(JobId job, std::uint64_t run) {
  job_ = job;
  run_ = run;
  const Settings& settings = options_.settings;
  checker_.accept(settings.accept_changed_program ? run : 0,
                  settings.accept_changed_inputs ? run : 0);
}

void Server::hear(const StoreEntry& entry) {
  guarded([&] {
    const auto records = decode<Ledger>(entry.value);
    learn(records);
    publisher_.hear(records);
    // After a power cut, a machine that had forgotten an acceptance would go by the save.
    const auto is_accepted = [&](const auto& one) {
      return one.second.accepted_in != 0 && one.second.parts.empty();
    };
    if (run_ != 0 && std::ranges::any_of(records, is_accepted)) sync_log();
    saved_.reset();
    has_records_ = true;
    if (publisher_.is_settled()) serve_those_waiting();
    settle();
  });
}

void Server::audit() {
  guarded([&] { check_open_files(); });
  sync_log();
}

void Server::sync_log() {
  try {
    if (log_.is_behind()) log_.sync(job_, run_);
  } catch (const std::system_error&) {
    // The machine's next record runs into the same, and the protocol then deals with its disk.
  }
}

Chain Server::save(std::uint64_t edition) {
  guarded([&] {
    if (!saved_) saved_ = save_ledger(edition, run_, checker_.ledger(), contents_);
  });
  return saved_.value_or(Chain());
}

void Server::restore(const Chain& chain, std::uint64_t edition) {
  guarded([&] {
    std::vector<Digest> digests;
    for (const Piece& piece : chain.empty() ? Blob() : chain.front().pages)
      digests.push_back(piece->digest());
    if (!restored_.insert(std::move(digests)).second) return;

    SavedLedger saved = chain.empty() ? SavedLedger{edition} : load_ledger(chain);
    const Resumption resumption{options_, job_, run_, edition, checker_, contents_};
    const Ledger news = resumption.take_over(std::move(saved));
    saved_.reset();
    has_records_ = !checker_.ledger().empty();
    share(news);
    share(checker_.take_news());
  });
  checker_.note_worker_start(!chain.empty());
}

}  // namespace polder::inputs
