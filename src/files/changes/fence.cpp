#include "files/changes/fence.hpp"

#include <algorithm>
#include <fstream>

#include "files/changes/holders.hpp"
#include "files/changes/worker_changes.hpp"
#include "os/process/process.hpp"

namespace polder::changes {
namespace {

using input_socket::Act;

constexpr Duration kRetryGap = 5ms;
constexpr Duration kLookGap = 200ms;
constexpr Duration kTimeToChange = 1s;  // from the answer until the file is open, renamed or gone

// Those of Polder's own writers bring the same bytes whenever they land. So does a new folder.
bool may_undo_a_later_change(const input_socket::Request& request) {
  if (request.act == Act::kRunUnheard) return true;
  const bool keeps_own_order = request.worker == 0;
  return request.writes() && (request.act != Act::kMake || request.renames()) &&
         (keeps_own_order || !is_of_own_writer(request));
}

bool holds_a_file(pid_t process) {
  return std::ranges::any_of(holders_of_files(process, {}), [](const auto& one) {
    return !one.first.starts_with("/dev/") && !one.first.ends_with(" (deleted)") &&
           one.first.starts_with('/');
  });
}

bool is_minder(pid_t process) {
  std::string name;
  std::getline(std::ifstream("/proc/" + std::to_string(process) + "/comm"), name);
  return name == kMinderName;
}

}  // namespace

Fence::Fence(asio::io_context& loop, const Settings& settings)
    : is_needed_(settings.protect && !settings.lone), timer_(loop) {}

void Fence::retry_soon(std::function<void()> retry) {
  waiting_.push_back(std::move(retry));
  if (waiting_.size() == 1) is_timer_set_ = false;
  look_soon();
}

bool Fence::admits(const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  if (!is_needed_) return true;
  const std::scoped_lock lock(mutex_);
  if (boot_time() >= end_) return false;  // for a replay, any answer may change a file
  if (!may_undo_a_later_change(request)) {
    if (request.tells<input_socket::message::StartsChild>() && !holders_.empty())
      hold(question.process);
    return true;
  }
  end_orphans();
  if (fuse_ && fuse_->has_blown()) {
    has_killed_ |= !std::exchange(holders_, {}).empty();
    fuse_.reset();
  }
  if (!fuse_) fuse_.emplace(end_);
  if (Time::clock::now() < lease_.begin || !hold(question.process)) return false;
  last_change_ = Time::clock::now();
  has_unheard_child_ |= request.act == Act::kRunUnheard;
  look_soon();
  return true;
}

// With its ancestors, or the worker would take a child's death for that program's failure.
bool Fence::hold(pid_t process) {
  std::vector line{process};
  if (!holders_.contains(process)) {
    while (line.back() > 1 && line.back() != ::getpid()) line.push_back(parent_of(line.back()));
    if (std::ranges::any_of(line, is_minder)) return true;
    line.resize(line.back() == ::getpid() ? std::max<std::size_t>(line.size() - 1, 1) : 1);
  }
  return std::ranges::all_of(line, [&](pid_t one) {
    const bool is_wired = fuse_->wire(one);
    if (is_wired) holders_.try_emplace(one, Holder{line.back(), starts_});
    return is_wired;
  });
}

void Fence::look_soon() {
  if (std::exchange(is_timer_set_, true)) return;
  timer_.expires_after(waiting_.empty() ? kLookGap : kRetryGap);
  timer_.async_wait([this](std::error_code moved) {
    if (moved) return;
    is_timer_set_ = false;
    if (waiting_.empty()) return look_at_holders();
    for (const auto& retry : std::exchange(waiting_, {})) retry();
    look_soon();
  });
}

// The children of a worker that has been replaced must not go on beside its successor.
void Fence::end_orphans() {
  for (const auto& [process, holder] : holders_) {
    if (process != holder.worker && holder.starts < starts_ && parent_of(holder.worker) == 0)
      fuse_->kill(process);
  }
}

// Children inherit descriptors unheard.
void Fence::look_at_holders() {
  std::unique_lock lock(mutex_);
  const std::map<pid_t, Holder> holders = holders_;
  lock.unlock();  // /proc may be slow, and renewals must not wait for it
  bool is_changing = Time::clock::now() < last_change_ + kTimeToChange;
  for (const auto& [process, holder] : holders) {
    std::vector<pid_t> children = children_of(process);
    std::erase_if(children, is_minder);
    const bool has_ended = parent_of(process) == 0;
    is_changing =
        is_changing || (has_unheard_child_ && process != holder.worker) || holds_a_file(process);
    const std::scoped_lock held(mutex_);
    if (holders_.empty()) return;
    for (const pid_t child : children) {
      is_changing |=
          !holders_.contains(child) && fuse_->wire(child) && holders_.emplace(child, holder).second;
    }
    if (has_ended && !fuse_->has_blown()) {
      fuse_->unwire(process);
      holders_.erase(process);
    }
  }
  lock.lock();
  end_orphans();
  if (holders_.empty() || fuse_->has_blown()) return;
  is_changing ? look_soon() : let_go();
}

void Fence::let_go() {
  for (const auto& [process, holder] : holders_) fuse_->unwire(process);
  has_killed_ |= !std::exchange(holders_, {}).empty() && fuse_->has_blown();
  has_unheard_child_ = false;
}

void Fence::release() {
  const std::scoped_lock lock(mutex_);
  let_go();
}

void Fence::renew(const Lease& lease) {
  const std::scoped_lock lock(mutex_);
  lease_.begin = lease.begin;
  if (lease.end < lease_.end + kHeartbeat / 2) return;
  lease_.end = lease.end;
  end_ = boot_time();
  end_ += lease.end - Time::clock::now();
  if (fuse_) fuse_->postpone(end_);
}

void Fence::note_worker_start() {
  const std::scoped_lock lock(mutex_);
  ++starts_;
  has_killed_ = false;
  if (fuse_ && fuse_->has_blown()) holders_.clear();
}

bool Fence::has_killed() const {
  const std::scoped_lock lock(mutex_);
  return has_killed_ || (!holders_.empty() && fuse_->has_blown());
}

}  // namespace polder::changes
