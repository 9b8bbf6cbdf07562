#include "files/changes/order_keeper.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>

#include "os/files/files.hpp"
#include "protocol/lifecycle/going_back.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using write_notice::Page;

constexpr Duration kRepeatCheckGap = std::chrono::milliseconds(5);

Page page_at(const Position& position) {
  Page page;
  page.show(position);
  page.is_way_back = page.ordinal > 0 ? 1 : 0;
  return page;
}

// The plan has only the first few pods. The others start from the same job save, or else from saves
// of their own, and then any of their changes may stand.
Moment origin_of_unwatched_pods(const Plan& plan, Moment origin) {
  constexpr auto kEnd = std::numeric_limits<std::uint64_t>::max();
  std::fill(origin.boundaries.begin() + 1, origin.boundaries.end(), 0);
  if (plan.resumes_a_halt) origin.stretch = origin.boundaries.front() = kEnd;
  return origin;
}

}  // namespace

// Under a launcher over ssh or Slurm, the worker has a page already.
std::optional<Admission> prepare_worker(Rank rank, const Shape& shape, const Status& status,
                                        std::map<std::string, std::string>& variables) {
  const Pod pod = shape.pod_of(rank);
  if (status.pod != pod || !status.pods.at(index(pod)).start) return std::nullopt;
  const PodStatus& own = status.pods[index(pod)];
  const Page page = page_at(own.start.value());

  constexpr std::string_view kWhat = "cannot make a page for a worker's position";
  std::string& path = variables[write_notice::kPageVariable];
  Descriptor file(checked(path.empty() ? ::memfd_create("polder-position", MFD_CLOEXEC)
                                       : ::open(path.c_str(), O_RDWR | O_CLOEXEC),
                          kWhat));
  if (path.empty()) {
    checked(::pwrite(file.get(), &page, sizeof page, 0), kWhat);
    path = fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
  }
  const auto pipe = variables.find(write_notice::kPipeVariable);
  static std::uint32_t admitted = 0;
  variables[input_socket::kWorkerVariable] = std::to_string(++admitted);
  return Admission{admitted,
                   {rank, own.view.number, moment_in(page, shape)},
                   std::make_shared<Descriptor>(std::move(file)),
                   pipe != variables.end() ? pipe->second : ""};
}

OrderKeeper::OrderKeeper(asio::io_context& loop, const AgentOptions& options, Handlers handlers)
    : options_(options),
      handlers_(std::move(handlers)),
      timer_(loop),
      context_{{.shape = options.settings.shape},
               std::bind_front(&OrderKeeper::notebook_for, this),
               std::bind_front(&OrderKeeper::try_writing, this),
               [this] {
                 for (auto& entry : notebooks_) try_writing([&] { entry.second.sync(&watch_); });
               },
               std::bind_front(&OrderKeeper::record_fact, this),
               &watch_} {}

void OrderKeeper::begin(const Plan& plan) {
  if (std::exchange(context_.run.id, plan.run) == plan.run) return;
  context_.run.job = index(plan.job);
  context_.run.is_protected = options_.settings.protect;
  context_.run.unprotected = options_.unprotected;
  context_.run.origins.clear();
  for (const Save& origin : plan.origins)
    context_.run.origins.push_back(moment_in(page_at(origin.position), context_.run.shape));
  context_.run.origins.resize(context_.run.shape.pod_count(),
                              origin_of_unwatched_pods(plan, context_.run.origins.at(0)));
  context_.run.accepts_incomplete_save = options_.settings.accept_incomplete_save;
  context_.run.may_differ = options_.settings.accept_changed_program ||
                            options_.settings.accept_changed_inputs || may_write_otherwise(plan);
  context_.run.resumes_a_halt = plan.resumes_a_halt;
  context_.run.stopped = follows_a_stop(plan) ? std::optional(plan.link.parent) : std::nullopt;
  context_.run.joined = FileTime::clock::now();
  context_.run.job_facts = facts_in(plan);

  shadows_ = fs::weakly_canonical(options_.directory) / input_socket::kShadowsFolder;
  std::error_code left;
  fs::remove_all(shadows_, left);
  // Under `--local`, all machines see the same files. A job with an archive outlives its folder.
  // A resume may add or drop that, so it goes on with the notes where they are.
  if (!options_.job_directory || options_.job_directory == options_.directory) return;
  const fs::path job = fs::weakly_canonical(options_.job_directory.value_or(""));
  const auto is_in = [&](const fs::path& home) { return fs::exists(home / notebook_name(), left); };
  if (is_in(job) || (options_.archive.empty() && !is_in("."))) home_of_all_ = job;
}

void OrderKeeper::admit(const Admission& admission) {
  const auto& [number, execution, page, results_pipe, files] = admission;
  workers_.erase(std::exchange(numbers_[execution.rank], number));
  workers_.try_emplace(number, context_, execution, std::move(*page), files, results_pipe,
                       shadows_ / std::to_string(number));
}

WorkerChanges* OrderKeeper::note_and_find_worker(const input_socket::Request& request) {
  if (request.may_change_files() && !is_of_own_writer(request)) {
    if (request.moves > 0) has_change_after_a_loop_ = true;
    has_change_ = true;
  }
  const auto worker = workers_.find(request.worker);
  return worker != workers_.end() ? &worker->second : nullptr;
}

std::string OrderKeeper::answer(const input_socket::Question& question) {
  WorkerChanges* const worker = note_and_find_worker(question.request);
  if (worker == nullptr) return {};
  if (question.request.act == Act::kRunUnheard)
    return context_.run.is_protected ? input_socket::kDone : "";
  std::string path = worker->answer(question);
  if (worker->has_open_repeats()) close_repeats_soon();
  return path;
}

input_socket::Reply OrderKeeper::hear(const input_socket::Question& question) {
  WorkerChanges* const worker = note_and_find_worker(question.request);
  if (worker == nullptr) return {};
  const input_socket::Reply reply = worker->hear(question);
  if (worker->has_open_repeats()) close_repeats_soon();
  return reply;
}

void OrderKeeper::note_stop() {
  if (std::exchange(context_.is_stopping, true)) return;
  for (auto& [number, worker] : workers_) worker.sync_notes();
}

void OrderKeeper::record_fact(const char* entry) {
  if (recorded_facts_.insert(entry).second) handlers_.record(entry, {context_.run.id});
}

void OrderKeeper::note_unheard_tool(const input_socket::Request& request) {
  if (const auto worker = workers_.find(request.worker); worker != workers_.end())
    worker->second.note_unheard_tool(request.path.data());
}

std::optional<input::FileChanged> OrderKeeper::take_change() {
  if (!has_change_ || !has_change_.exchange(false)) return std::nullopt;
  return input::FileChanged{has_change_after_a_loop_.exchange(false), lacks_notes_};
}

void OrderKeeper::close_repeats_soon() {
  if (std::exchange(is_timer_set_, true)) return;
  timer_.expires_after(kRepeatCheckGap);
  timer_.async_wait([this](std::error_code) {
    is_timer_set_ = false;
    handlers_.guarded([this] {
      for (auto& [number, worker] : workers_) {
        worker.close_repeats(false);
        if (worker.has_open_repeats()) close_repeats_soon();
      }
    });
  });
}

std::string OrderKeeper::notebook_name() const {
  return fmt::format("{}{:016x}", input_socket::kNotebookPrefix, context_.run.job);
}

Notebook& OrderKeeper::notebook_for(const std::string& name) {
  Notebook*& known = notebook_by_folder_[name.substr(0, name.rfind('/'))];
  if (known == nullptr) {
    const fs::path folder =
        (home_of_all_ ? *home_of_all_ : home_of_notebook(name)) / notebook_name();
    std::error_code removed;
    const fs::path base = home_of_all_ ? fs::current_path(removed) : fs::path();
    known = &notebooks_.try_emplace(folder, folder, base).first->second;
  }
  return *known;
}

// The program's own change meets the same full disk, and may be the removal that makes room.
void OrderKeeper::try_writing(const std::function<void()>& notes) try {
  notes();
} catch (const std::system_error& error) {
  if (lacks_notes_.exchange(true)) return;
  record_fact(kLacksNotesEntry);
  has_change_ = true;
  handlers_.hint(
      fmt::format("{}. So a crash will take all pods back to the job save", error.what()));
}

// The folder of `--local` holds one job, so other notebooks there are of jobs that it has replaced.
void OrderKeeper::remove_notes() try {
  std::error_code another_was_first;
  for (const auto& [folder, notebook] : notebooks_) fs::remove_all(folder, another_was_first);
  fs::remove_all(notebook_name(), another_was_first);  // an earlier run's
  if (!home_of_all_) return;
  for (const fs::path& entry : list_directory(*home_of_all_)) {
    if (entry.filename().native().starts_with(input_socket::kNotebookPrefix))
      fs::remove_all(entry, another_was_first);
  }
} catch (const std::system_error&) {
  return;  // they do no harm
}

}  // namespace polder::changes
