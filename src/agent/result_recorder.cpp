#include "agent/result_recorder.hpp"

#include "files/results/books.hpp"

namespace polder::results {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;
using Mode = Instructions::Mode;

constexpr Duration kListenGap = 50ms;
constexpr Duration kPostGap = 200ms;
// A removal that dies with the agent makes its file seem lost.
constexpr Duration kRemovalGap = 10ms;
// Also before the first: many programs begin by emptying their folder, which a new file would foil.
constexpr Duration kUpdateGap = 2s;
constexpr Duration kLookGap = 2ms;
constexpr std::size_t kMostBatches = 64;

// A job needs neither its launcher nor a fast link to that. If the host is lost while it is behind,
// the launcher says so: see cli/remote/results/coverage.hpp.
constexpr Duration kPatience = 5s;

}  // namespace

Recorder::Recorder(asio::io_context& loop, const fs::path& directory, Instructions instructions,
                   const Shape& shape, const Member& self, std::function<void(Input)> on_input)
    : loop_(loop),
      instructions_(std::move(instructions)),
      on_input_(std::move(on_input)),
      requests_(directory),
      receipts_(directory),
      listener_(shape, self, instructions_) {}

Recorder::~Recorder() {
  (std::scoped_lock(mutex_), is_ending_ = true);
  stirred_.notify_one();
  saves_.finish();
  if (!listening_.joinable()) return;
  listening_.join();
  if (keeping_.joinable()) keeping_.join();
  if (manifest_) update_manifest();
}

void Recorder::follow(const Status& status) {
  if (!status.job || listening_.joinable()) return;
  run_ = status.run;
  if (instructions_.mode == Mode::kCopied) manifest_.emplace(instructions_.site, *status.job);
  inbox_ = manifest_ ? manifest_->inbox() : inbox_in(instructions_.inboxes, *status.job);
  const fs::path deferred = deferred_inboxes(instructions_.site.scratch);
  deferred_inbox_ = inbox_in(deferred, *status.job);
  if (instructions_.mode != Mode::kDeferred)
    visits_ = visits_in(deferred, *status.job, instructions_.site.folder);
  listening_ = std::jthread([this] { listen(); });
  if (instructions_.mode != Mode::kDeferred) keeping_ = std::jthread([this] { keep_books(); });
}

std::map<std::string, std::string> Recorder::admit(Rank rank, Seat seat, const Status& status) {
  follow(status);
  auto variables = listener_.admit(rank, seat, status);
  // A crash may swallow the first notices. Their files must still be known to be of this view.
  const ViewNumber view =
      status.pod ? status.pods.at(index(*status.pod)).view.number : ViewNumber();
  if (instructions_.mode != Mode::kDeferred && std::exchange(posted_view_, view) != view)
    saves_.add([this] { post_notices(); });
  return variables;
}

// At once, since the launcher may not wait for the agent to exit.
void Recorder::close(const std::optional<Ending>& ending) {
  listener_.close(ending && ending->outcome != Outcome::kUnknown && !ending->was_alone);
  if (listening_.joinable()) saves_.add([this] { post_notices(); });
}

void Recorder::listen() {
  Time posted = Time::clock::now() + (manifest_ ? kUpdateGap : -kPostGap);
  const auto is_urgent = [&] { return manifest_ && listener_.has_removals(); };
  for (; !is_ending_;
       listener_.listen(is_urgent() || !deliveries_.empty() ? kRemovalGap : kListenGap)) {
    answer_workers();
    // Otherwise only saves post a stay, and this mode hears of none.
    const bool is_stay_due =
        instructions_.mode == Mode::kDeferred && Time::clock::now() > posted + kUpdateGap;
    if (Time::clock::now() < posted + (is_urgent() ? kRemovalGap : kPostGap) ||
        !(listener_.has_notices() || is_stay_due))
      continue;
    post_notices();
    posted = Time::clock::now();
  }
}

// Nobody may be emptying the inbox, and a program may write the same names for days.
void Recorder::merge_own_batches(Batch& batch) {
  batch.add(read_batches(posted_));
  batch.fates.forget_removed_writes();
  for (auto notice = batch.notices.begin(); notice != batch.notices.end();) {
    if (batch.is_last && instructions_.mode == Mode::kDeferred)
      notice->second.left = stamp_of(notice->first);
    std::error_code gone;
    const bool is_there =
        fs::symlink_status(notice->first, gone).type() != fs::file_type::not_found;
    notice = is_there ? std::next(notice) : batch.notices.erase(notice);
  }
}

// A resume may collect another folder, in which the workers have written too.
void Recorder::set_visits_aside() try {
  const Batch batch{.stays = unposted_.stays, .visits = std::exchange(unposted_.visits, {})};
  for (const auto& [machine, stay] : batch.stays) post(visits_ / hex_name(index(machine)), batch);
} catch (const std::system_error&) {
  return;  // that resume then takes this host to owe files
}

fs::path Recorder::post_unposted() try {
  return post_batch(inbox_, unposted_);
} catch (const std::system_error&) {
  if (!unposted_.is_last) throw;
  for (auto& [path, notice] : unposted_.notices) notice.left = stamp_of(path);
  post_batch(deferred_inbox_, unposted_);  // it would end with the agent
  throw;
}

// What the disk refuses is tried again with the next batch, so no stay overtakes its notices.
void Recorder::post_notices() try {
  const std::scoped_lock lock(posting_);
  unposted_.add(listener_.take());
  const bool merges = !manifest_ && (unposted_.is_last || posted_.size() >= kMostBatches);
  if (merges) merge_own_batches(unposted_);
  if (instructions_.mode != Mode::kDeferred) set_visits_aside();
  const fs::path file = post_unposted();
  if (manifest_) unentered_.add(unposted_);
  unposted_ = {};
  if (merges) remove_batches(posted_);
  if (merges || manifest_) posted_.clear();
  posted_.push_back(file);
} catch (const std::system_error&) {
  return;
}

// The relay tries too in the end, and says what fails. Whoever deletes the books deletes the inbox
// too, so what was in it is posted again.
void Recorder::update_manifest() try {
  std::unique_lock lock(posting_);
  if (posted_.empty()) return;
  const fs::path last = posted_.back();
  awaited_.add(std::exchange(unentered_, {}));
  lock.unlock();
  manifest_->await_entry(last, run_);
  if (manifest_->restorations() != restorations_) {
    manifest_->await_entry(post_batch(inbox_, awaited_), run_);
    restorations_ = manifest_->restorations().value_or(restorations_);
  }
  awaited_ = {};
} catch (const std::runtime_error&) {
  return;
}

void Recorder::keep_books() {
  std::string last_update = manifest_ ? manifest_->last_update() : "";
  for (Duration gap = kUpdateGap; true;) {
    std::unique_lock lock(mutex_);
    const bool is_asked = stirred_.wait_for(
        lock, gap, [this] { return is_ending_ || updates_asked_ > updates_made_; });
    const std::uint64_t asked = updates_asked_;
    const bool is_for_save = update_for_save_ > updates_made_;
    lock.unlock();
    if (is_ending_) return;

    // Between saves, one agent's update does for all that share the folder.
    const Time began = Time::clock::now();
    const bool is_due = is_asked || (manifest_ && manifest_->last_update() == last_update);
    if (is_due) post_notices();
    if (manifest_) {
      if (is_due) update_manifest();
      last_update = manifest_->last_update();
      const std::uint64_t round = requests_.last_request() + 1;
      requests_.ask(round);
      last_round_ = round;
      if (is_for_save) round_for_save_ = round;
    }
    gap = std::max(kUpdateGap, 4 * (Time::clock::now() - began));
    updates_made_ = asked;
  }
}

void Recorder::perform(const effect::DeliverResults& effect) {
  saves_.add([this, point = effect.save.point, asked = Time::clock::now()] {
    deliver(asked);
    asio::post(loop_, [this, point] { on_input_(input::ResultsDelivered{point}); });
  });
}

// Whatever is still behind from the last save is not waited for.
void Recorder::deliver(Time asked) {
  const bool awaits_relay = manifest_ && requests_.last_answer() >= round_for_save_;
  const bool is_behind = updates_made_ < update_for_save_;
  const std::uint64_t update = ask_for_update(true);
  if (is_behind) return;
  const auto wait_for = [&](const auto& is_done) {
    while (!is_ending_ && !is_done() && Time::clock::now() < asked + kPatience)
      std::this_thread::sleep_for(kLookGap);
  };
  wait_for([&] { return updates_made_ >= update; });
  wait_for([&] { return !awaits_relay || has_relay_answered(round_for_save_); });
}

std::uint64_t Recorder::ask_for_update(bool is_for_save) {
  const std::scoped_lock lock(mutex_);
  ++updates_asked_;
  if (is_for_save) update_for_save_ = updates_asked_;
  stirred_.notify_one();
  return updates_asked_;
}

// Or has lost its launcher.
bool Recorder::has_relay_answered(std::uint64_t round) const {
  return requests_.last_answer() >= round ||
         Time::clock::now() > receipts_.read().heard + kPatience;
}

// Unlike a save, a worker that has asked waits for as long as the launcher is there.
void Recorder::answer_workers() {
  for (const WriteListener::Request& request : listener_.take_requests())
    deliveries_.push_back({request, manifest_ ? ask_for_update(false) : 0});
  std::erase_if(deliveries_, [&](Delivery& one) {
    if (updates_made_ < one.update) return false;
    if (one.round == 0) one.round = last_round_;
    if (manifest_ && !has_relay_answered(one.round)) return false;
    listener_.answer(one.request);
    return true;
  });
}

}  // namespace polder::results
