#include "files/results/write_listener.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "files/results/books.hpp"
#include "os/files/paths.hpp"
#include "os/files/writers.hpp"

namespace polder::results {
namespace {

using write_notice::Header;
using write_notice::Page;
using Mode = Instructions::Mode;

static_assert(write_notice::kMostLevels >= kMaxDepth);

constexpr int kPipeBytes = 1 << 20;
constexpr int kRunTimeForEachSealTime = 100;
constexpr Duration kMostSavedSealTime = std::chrono::seconds(1);

std::string path_of(const Descriptor& own) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), own.get());
}

}  // namespace

WriteListener::WriteListener(Shape shape, const Member& self, const Instructions& instructions)
    : shape_(std::move(shape)),
      instructions_(instructions),
      folder_(std::filesystem::weakly_canonical(
          instructions.mode == Mode::kShared ? instructions.site.folder : "/")),
      collected_(instructions.mode == Mode::kCopied ? real_folder_of(instructions.site) : ""),
      stay_{.machine = self.id, .host = instructions.host} {
  checked(::fcntl(pipe_.reading.get(), F_SETFL, O_NONBLOCK), "cannot listen to workers");
  ::fcntl(pipe_.reading.get(), F_SETPIPE_SZ, kPipeBytes);  // a smaller one only makes writers wait
}

std::map<std::string, std::string> WriteListener::admit(Rank rank, Seat seat,
                                                        const Status& status) {
  const Pod pod = shape_.pod_of(rank);
  if (status.pod != pod || !status.pods.at(index(pod)).start) return {};  // it is stopped at once
  const PodStatus& own = status.pods[index(pod)];
  const std::scoped_lock lock(mutex_);
  follow_workers();
  if (!starts_.empty()) extend_visit();
  const auto has_left = [&](const auto& one) {
    return std::ranges::count(status.seats, starts_[one.second.start].seat) == 0;
  };
  for (auto& one : workers_) {
    if (one.first == rank || has_left(one)) end_tools(one.second);
  }
  std::erase_if(workers_, has_left);
  stay_.view = own.view.number;
  stay_.seats.insert(seat);
  stay_.run = status.run;
  stay_.pod = pod;
  extend_visit();
  if (instructions_.mode == Mode::kShared) {
    arrivals_.try_emplace({stay_.run, {pod, stay_.view}},
                          FileTime::clock::now() + instructions_.clock_lead);
  }

  Page page{.start = static_cast<std::uint32_t>(starts_.size())};
  page.show(*own.start);
  page.is_way_back = page.ordinal > 0;
  auto span = std::ranges::find_if(stay_.spans, [&](const Span& earlier) {
    return earlier.rank == rank && earlier.from <= page.ordinal && page.ordinal <= earlier.to;
  });
  if (span == stay_.spans.end())
    span = stay_.spans.insert(span, {rank, page.ordinal, page.ordinal, stay_.view == ViewNumber{}});
  starts_.push_back({rank, stay_.view, static_cast<std::size_t>(span - stay_.spans.begin()), seat,
                     status.has_stencil && stay_.view > ViewNumber{}});

  constexpr std::string_view kWhat = "cannot make a page for a worker's position";
  Descriptor file(checked(::memfd_create("polder-position", MFD_CLOEXEC), kWhat));
  checked(::pwrite(file.get(), &page, sizeof page, 0), kWhat);
  const Worker& worker = workers_[rank] = {std::move(file), page.start};
  return {{write_notice::kPipeVariable, path_of(pipe_.writing)},
          {write_notice::kPageVariable, path_of(worker.page)},
          {write_notice::kCollectsVariable,
           instructions_.mode == Mode::kDeferred
               ? ""
               : std::filesystem::absolute(instructions_.site.folder).string()}};
}

void WriteListener::follow(const ChainLink& link) {
  const std::scoped_lock lock(mutex_);
  stay_.ancestors.clear();
  for (const auto& [run, followed] : link.followed) {
    if (followed.is_ancestor) stay_.ancestors.insert(run);
  }
}

void WriteListener::follow_workers() {
  for (const auto& [rank, worker] : workers_) {
    Page page;
    std::ignore = ::pread(worker.page.get(), &page, sizeof page, 0);
    Span& span = stay_.spans[starts_[worker.start].span];
    span.to = std::max(span.to, page.ordinal);
  }
}

void WriteListener::extend_visit() {
  visits_[{stay_.run, {stay_.pod, stay_.view}}].include(FileTime::clock::now());
}

void WriteListener::close(bool ends_run) {
  const std::scoped_lock lock(mutex_);
  read_pipe();
  for (auto& [rank, worker] : workers_) {
    stay_.spans[starts_[worker.start].span].ends_run |= ends_run;
    end_tools(worker);
  }
  stay_.is_over = true;
}

Place WriteListener::place_of(const Page& page) const {
  const Start& start = starts_[page.start];
  Place place{stay_.run, {{shape_.pod_of(start.rank), start.view}}};
  place.seat = start.seat;
  place.started_alone = start.is_alone;
  for (const Level level : shape_.levels()) {
    if (level != kJobLevel) place.steps.push_back(index(shape_.group(level, start.rank).first));
    place.steps.push_back(page.boundaries.at(index(level)));
  }
  // What a program writes again on its way back comes before the superstep that follows the save.
  place.steps.front() = 2 * place.steps.front() + (page.is_way_back ? 0 : 1);
  return place;
}

// Null if it has been replaced.
WriteListener::Worker* WriteListener::worker_of(std::size_t start) {
  const auto found = workers_.find(starts_[start].rank);
  return found != workers_.end() && found->second.start == start ? &found->second : nullptr;
}

void WriteListener::note_deed(Fates::Deeds& deeds, const std::string& path, const Page& page) {
  const bool is_collected =
      !collected_.empty() && (lies_in(path, collected_) || lies_in(collected_, path));
  if (!is_collected && instructions_.mode != Mode::kDeferred) return;
  Fates::add(deeds, path, {place_of(page), stay_.machine, page.start, next_time()});
}

FileTime WriteListener::next_time() {
  last_deed_ = std::max<FileTime>(FileTime::clock::now(), last_deed_ + std::chrono::nanoseconds(1));
  return last_deed_;
}

void WriteListener::end_tools(Worker& worker) {
  if (const std::optional<FileTime> start = std::exchange(worker.first_tool, {}))
    heard_.custody.tools.ends[*start] = FileTime::clock::now();
}

void WriteListener::hear(const Header& header, const std::string& path) {
  const Page& page = header.page;
  Worker* const worker = worker_of(page.start);
  if (header.kind == Header::Kind::kTool) {
    if (collected_.empty() || (worker && worker->first_tool)) return;
    const FileTime start{std::chrono::nanoseconds(header.tool_start)};
    heard_.custody.tools.ends[start] = worker ? ToolRuns::kNotOver : FileTime::clock::now();
    if (worker) worker->first_tool = start;
  } else if (path.empty()) {
    if (!worker) return;
    worker->last_request = page.seals_asked;
    if (header.kind == Header::Kind::kDelivery) {
      requests_.push_back({page.start, page.seals_asked});
    } else {
      worker->awaited_seal = page.seals_asked;
      end_tools(*worker);
    }
  } else if (header.kind == Header::Kind::kRemoval) {
    note_deed(heard_.fates.removals, path, page);
  } else if (path == books_in(folder_)) {
    stay_.has_removed_books = true;
  } else {
    const bool is_copy = header.kind == Header::Kind::kCopy;
    const Notice notice{is_copy ? Place() : place_of(page)};
    if (!is_copy) note_deed(heard_.fates.writes, path, page);
    if (lies_in(path, folder_)) heard_.add(path, notice);
    if (!collected_.empty()) {
      const FileTime time = heard_.custody.opened[path] = next_time();
      if (header.kind != Header::Kind::kAppend) heard_.custody.edited[path] = time;
    }
    if (worker) worker->unsealed.add(path, notice);
  }
}

void WriteListener::read_pipe() {
  std::array<char, 1 << 16> buffer;
  for (ssize_t size = 0; (size = ::read(pipe_.reading.get(), buffer.data(), buffer.size())) > 0;) {
    unread_.append(buffer.data(), size);
    if (unread_.size() > kPipeBytes) break;  // that is all that it held when this began
  }
  std::string_view rest = unread_;
  for (Header header; rest.size() >= sizeof header;) {
    std::memcpy(&header, rest.data(), sizeof header);
    if (rest.size() - sizeof header < header.path_bytes) break;
    const std::string path(rest.substr(sizeof header, header.path_bytes));
    if (header.page.start < starts_.size()) hear(header, path);
    rest.remove_prefix(sizeof header + path.size());
  }
  unread_.erase(0, unread_.size() - rest.size());
}

// Most jobs without `--collect` never get it, so they must not be slowed for its sake.
void WriteListener::seal_in_spare_time(Batch& batch) {
  const Time began = Time::clock::now();
  seals_paid_ = std::max(seals_paid_, began - kRunTimeForEachSealTime * kMostSavedSealTime);
  seal(batch, {}, began + (began - seals_paid_) / kRunTimeForEachSealTime);
  seals_paid_ += kRunTimeForEachSealTime * (Time::clock::now() - began);
}

// False if none is waiting.
bool WriteListener::seal_for_a_worker() {
  std::unique_lock lock(mutex_);
  const auto waiting = std::ranges::find_if(
      workers_, [](const auto& one) { return one.second.awaited_seal.has_value(); });
  if (waiting == workers_.end()) return false;
  const std::size_t start = waiting->second.start;
  const std::uint32_t number = std::exchange(waiting->second.awaited_seal, {}).value_or(0);
  Batch batch = std::exchange(waiting->second.unsealed, {});
  const FileTime asked = next_time();
  lock.unlock();

  bool has_moved_folder = false;
  std::erase_if(batch.notices, [&](const auto& one) {
    if (lies_in(one.first, folder_)) return false;
    has_moved_folder |= !lies_within(one.first, folder_) &&
                        stamp_of(one.first + '/' + instructions_.site.marker).has_value();
    return true;
  });
  // Before the seal, so that it has the last bytes of each such file.
  for (const auto& [path, notice] : batch.notices) {
    if (collected_.empty()) break;
    batch.custody.opened.try_emplace(path);
    if (lies_in(path, collected_) && ask_for_writer(path) == false)
      batch.custody.closed[path] = asked;
  }
  if (instructions_.mode == Mode::kDeferred) {
    seal_in_spare_time(batch);
  } else {
    seal(batch, instructions_.site);
  }

  lock.lock();
  heard_.add(batch);
  stay_.has_removed_books |= has_moved_folder;
  lock.unlock();
  answer({start, number});
  return true;
}

std::vector<WriteListener::Request> WriteListener::take_requests() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(requests_, {});
}

void WriteListener::answer(const Request& request) {
  const std::scoped_lock lock(mutex_);
  const Worker* const worker = worker_of(request.start);
  if (!worker || worker->last_request != request.number) return;
  std::ignore = ::pwrite(worker->page.get(), &request.number, sizeof request.number,
                         offsetof(Page, seals_made));
}

void WriteListener::listen(Duration patience) {
  if (seal_for_a_worker()) return;
  pollfd readable{.fd = pipe_.reading.get(), .events = POLLIN};
  if (::poll(&readable, 1, static_cast<int>(patience / std::chrono::milliseconds(1))) <= 0) return;
  (std::scoped_lock(mutex_), read_pipe());
  seal_for_a_worker();
}

// The positions first: each write before them is in the pipe by then.
Batch WriteListener::take() {
  const std::scoped_lock lock(mutex_);
  follow_workers();
  read_pipe();
  ++stay_.edition;
  if (!stay_.spans.empty()) heard_.add(stay_);
  if (!starts_.empty()) extend_visit();
  heard_.arrivals = arrivals_;
  heard_.visits = visits_;
  heard_.is_last = stay_.is_over;
  return std::exchange(heard_, {});
}

bool WriteListener::has_notices() const {
  const std::scoped_lock lock(mutex_);
  return !heard_.notices.empty() || !heard_.fates.empty();
}

bool WriteListener::has_removals() const {
  const std::scoped_lock lock(mutex_);
  return !heard_.fates.removals.empty();
}

}  // namespace polder::results
