#include "files/server.hpp"

#include <fmt/core.h>

#include <asio/post.hpp>

#include "files/changes/must_go_back.hpp"
#include "files/inputs/resumption.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"
#include "os/ipc/trap_listener.hpp"
#include "protocol/timer.hpp"

namespace polder::inputs {
namespace {

using namespace std::chrono_literals;
using input_socket::Act;

constexpr Duration kLookAroundEvery = 500ms;

// After a resume, the machine whose save holds a copy may start later than one that needs it.
constexpr Duration kLongestWaitForCopy = 30s;

Server::Cause cause_of(const std::runtime_error& error) {
  using enum Server::Cause;
  if (const auto* change = dynamic_cast<const Changed*>(&error))
    return change->is_missing ? kMissingFile : kOtherVersion;
  if (dynamic_cast<const changes::NotesAreLost*>(&error) != nullptr) return kLostNotes;
  return dynamic_cast<const UsageError*>(&error) != nullptr ? kRefusal : kOtherVersion;
}

}  // namespace

Server::Server(asio::io_context& loop, const AgentOptions& options, Store store, LedgerLog& log,
               Handlers handlers)
    : options_(options),
      log_(log),
      handlers_(std::move(handlers)),
      checker_(options.program, contents_, options.directory),
      announce_(store.announce),
      publisher_(loop, std::move(store), contents_, options.settings.machines),
      order_(loop, options,
             {handlers_.hint, std::bind_front(&Server::guarded, this), handlers_.record}),
      fence_(loop, options.settings),
      listener_(loop,
                [this](Question question) { guarded([&] { serve({std::move(question)}); }); }),
      timer_(loop) {
  look_around();
}

void Server::guarded(const std::function<void()>& work) {
  if (has_failed_) return;
  try {
    work();
  } catch (const changes::SyncFailed& error) {
    handlers_.disk_failed(error.what());
  } catch (const changes::MustGoBack& cause) {
    has_failed_ = true;
    is_settled_ = false;
    handlers_.must_go_back({cause.what(), cause.may_have_miswritten});
  } catch (const std::runtime_error& error) {
    has_failed_ = true;
    is_settled_ = false;
    handlers_.failed(error.what(), cause_of(error));
  }
}

void Server::serve(const Caller& caller) {
  const input_socket::Request& request = caller.question.request;
  // A run that no disk remembers must leave no change, or the next would make that again.
  if (!is_run_recorded_ && (request.may_change_files() || request.act == Act::kRunUnheard))
    return waiting_.push_back(caller);
  if (!fence_.admits(caller.question))
    return fence_.retry_soon([this, caller] { guarded([&] { serve(caller); }); });
  if (request.writes()) {
    if (folders_.awaits_witnesses()) return waiting_.push_back(caller);
    folders_.require_mount_of(request.path.data());
  }
  if (request.tells<input_socket::message::IsTrapped>()) listen_to_trap(caller.question);
  if (request.act == Act::kTell)
    return listener_.answer(caller.question, order_.hear(caller.question));
  if (request.act == Act::kSetAttribute || caller.question.is_trapped())
    return listener_.answer(caller.question, order_.answer(caller.question));
  const std::size_t copies = contents_.copy_count();
  Answer answer;
  try {
    answer = checker_.answer(caller.question);
  } catch (const InDoubt& change) {
    return doubt(change, [this, caller] { serve(caller); });
  } catch (Changed& change) {
    const std::string path = request.path.data();
    change.is_missing = !path.empty() && !stamp_of(path) && !stamp_of(change.name);
    return doubt(change, [this, caller] { serve(caller); });
  }
  if (contents_.copy_count() != copies) saved_.reset();
  // The digests of a survey save other machines work, so they leave at once.
  const bool is_reading = input_socket::is_any_of(request.act, Act::kReadParts,
                                                  Act::kReadUndeclared, Act::kReadStandardInput);
  share(checker_.take_news(), is_reading && !answer.is_unfinished);
  if (answer.needs_store) publisher_.hurry();
  show_what_needs_checks();
  if (answer.is_unfinished) return serve_later(caller);
  if (!answer.hint.empty() && !hints_.contains(answer.hint)) {
    return doubt([this, caller, hint = answer.hint] {
      hints_.insert(hint);
      serve(caller);
    });
  }
  if (!answer.hint.empty()) handlers_.hint(answer.hint);
  if (answer.needs_store && !publisher_.is_settled()) return waiting_.push_back(caller);
  if (!answer.missing_copy) {
    if (answer.other_path.empty()) answer.other_path = order_.answer(caller.question);
    return listener_.answer(caller.question, answer.other_path);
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

void Server::listen_to_trap(const Question& question) {
  if (!question.descriptor) return order_.note_unheard_tool(question.request);
  const auto go_without = [this, request = question.request] {
    guarded([&] { order_.note_unheard_tool(request); });
  };
  const auto on_question = [this](Question call) { guarded([&] { serve({std::move(call)}); }); };
  input_socket::listen_to_trap(timer_.get_executor(), question, {on_question, go_without});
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
    if (!checker_.is_own_doing(change)) throw change;
    share(checker_.take_news());
    if_written();
  });
}

void Server::doubt(const InDoubt& change, std::function<void()> if_written) {
  doubt([=, this] {
    if (checker_.is_written(change.name)) return if_written();
    reason_to_go_back_ = change.what();
    checker_.note_doubt(change);
    share(checker_.take_news());
    publisher_.hurry();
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
  if (!publisher_.is_settled() || !doubts_.empty()) return;
  if (reason_to_go_back_) {
    sync_log();  // so that the next run serves a copy
    throw changes::MustGoBack(*reason_to_go_back_, true);
  }
  if (!is_settled_.exchange(true)) handlers_.settled();
}

void Server::check(const std::function<void()>& work) {
  try {
    work();
  } catch (const InDoubt& change) {
    doubt(change, [this, work] { check(work); });
  } catch (const Changed& change) {
    doubt(change, [this, work] { check(work); });
  }
  show_what_needs_checks();
}

void Server::show_what_needs_checks() {
  has_files_to_check_ = checker_.has_files_to_check();
  has_arguments_to_check_ = checker_.has_arguments_to_check();
}

void Server::look_around() {
  guarded([&] {
    if (doubts_.empty()) {
      check([this] { checker_.check_files(Check::kQuick); });
    } else {
      ask_about_doubts();
    }
    fetching_.clear();
    tell_of_folders();
    serve_those_waiting();
    read_ahead();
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

// Or a replacement would wait for its libraries to come from the disk, and for their digests.
void Server::read_ahead() {
  const Time until = Time::clock::now() + kLookAroundEvery / 5;
  while (!unread_code_.empty() && Time::clock::now() < until)
    contents_.digest_of(unread_code_.extract(unread_code_.begin()).value());
}

void Server::tell_of_folders() {
  if (const auto notices = folders_.unheard_notices(); !notices.empty()) announce_(notices);
}

void Server::share(const Ledger& news, bool more_may_come) {
  if (news.empty()) return;
  saved_.reset();
  has_records_ = true;
  more_may_come ? publisher_.collect(news) : publisher_.add(news);
  is_settled_ = false;
}

void Server::begin(const Plan& plan) {
  guarded([&] {
    order_.begin(plan);
    folders_.begin(plan);
    tell_of_folders();
  });
  job_ = plan.job;
  run_ = plan.run;
  link_ = plan.link;
  checker_.begin(run_);
  acceptances_.inherit(plan.entries);
  const Settings& settings = options_.settings;
  checker_.accept(settings.accept_changed_program ? run_ : 0,
                  settings.accept_changed_inputs ? run_ : 0);
}

void Server::hear(const StoreEntry& entry) {
  if (tells_of_progress(entry)) return publisher_.hear_of_progress(entry);
  guarded([&] {
    if (changes::tells_of_folders(entry)) {
      folders_.hear(entry);
      return serve_those_waiting();
    }
    const auto records = decode<Ledger>(records_in(entry));
    check([this, records] { checker_.learn(records); });
    publisher_.hear(entry, records);
    for (const auto& [name, record] : records) {
      if (!has_had_worker_ && !record.written && !record.first.path.empty())
        unread_code_.insert(record.first.path);
    }
    // After a power cut, a machine that had forgotten an acceptance would go by the save.
    const auto is_accepted = [&](const auto& one) {
      return one.second.accepted_in != 0 &&
             (one.second.parts.empty() || one.second.kind == Record::Kind::kState);
    };
    if (run_ != 0 && std::ranges::any_of(records, is_accepted)) {
      sync_log();
      record_acceptances();
    }
    saved_.reset();
    has_records_ = true;
    if (publisher_.is_settled()) serve_those_waiting();
    settle();
  });
}

void Server::note_record(const DiskRecord& record) {
  guarded([&] {
    if (record.was_stopped) order_.note_stop();
    if (!std::exchange(is_run_recorded_, true)) serve_those_waiting();
  });
}

void Server::audit(Check depth) {
  guarded([&] {
    check([this] { checker_.check_arguments(); });
    check([this, depth] { checker_.check_files(depth); });
  });
  sync_log();
}

// The store may be gone, so only this machine's log takes the news.
void Server::end() {
  try {
    checker_.take_news();
    checker_.end_loans();
  } catch (const std::runtime_error&) {
    return;  // the loans stand, as after a crash
  }
  const Ledger news = checker_.take_news();
  if (news.empty()) return;
  log_.add(encode(news).header);
  sync_log();
}

void Server::sync_log() {
  try {
    if (log_.is_behind()) log_.sync(job_, run_);
  } catch (const std::system_error&) {
    // The machine's next record runs into the same, and the protocol then deals with its disk.
  }
}

void Server::record_acceptances() {
  if (const auto entry = acceptances_.new_entry(checker_.ledger()))
    handlers_.record(kAcceptedEntry, *entry);
}

Chain Server::save(std::uint64_t edition) {
  guarded([&] {
    if (!saved_) saved_ = save_ledger(edition, run_, checker_.ledger(), contents_);
  });
  return saved_.value_or(Chain());
}

void Server::restore(const Chain& chain, std::uint64_t edition, bool is_rollback) {
  has_had_worker_ = true;
  unread_code_.clear();
  guarded([&] {
    std::vector<Digest> digests;
    for (const Piece& piece : chain.empty() ? Blob() : chain.front().pages)
      digests.push_back(piece->digest());
    if (!restored_.insert(std::move(digests)).second) return;

    SavedLedger saved = chain.empty() ? SavedLedger{edition} : load_ledger(chain, checker_.names());
    if (saved.run != run_) acceptances_.note_save(saved);
    const Resumption resumption{options_, job_,         run_,     link_,
                                edition,  acceptances_, checker_, contents_};
    const Ledger news = resumption.take_over(std::move(saved));
    saved_.reset();
    has_records_ = !checker_.ledger().empty();
    share(news);
    share(checker_.take_news());
    record_acceptances();
  });
  checker_.note_worker_start(
      is_rollback || (!chain.empty() && !options_.settings.accept_changed_inputs), !chain.empty());
  show_what_needs_checks();
}

}  // namespace polder::inputs
