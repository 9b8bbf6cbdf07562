// Keeps the changes that a machine's workers make to files in the program's order, through replays.
// It runs on the loop that answers workers' questions, and throws std::runtime_error to fail the
// job.
#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>

#include "files/changes/worker_changes.hpp"
#include "os/files/disk_watch.hpp"
#include "protocol/agent_options.hpp"
#include "protocol/io.hpp"
#include "protocol/status.hpp"

namespace polder::changes {

struct Admission {
  std::uint32_t number = 0;
  Execution execution;
  std::shared_ptr<Descriptor> page;
  std::string results_pipe;
  std::shared_ptr<SavedFilesQueue> files = std::make_shared<SavedFilesQueue>();
};

// On the agent's loop, for a worker that is about to start. Adds to the variables that it gets.
// None if it is stopped at once.
std::optional<Admission> prepare_worker(Rank rank, const Shape& shape, const Status& status,
                                        std::map<std::string, std::string>& variables);

class OrderKeeper {
 public:
  struct Handlers {
    std::function<void(std::string)> hint;
    std::function<void(const std::function<void()>&)> guarded;  // runs work that may fail the job
    std::function<void(std::string name, NamedEntry)> record;
  };

  OrderKeeper(asio::io_context& loop, const AgentOptions& options, Handlers handlers);

  void begin(const Plan& plan);
  void admit(const Admission& admission);
  std::string answer(const input_socket::Question& question);  // these two as for the Listener
  input_socket::Reply hear(const input_socket::Question& question);

  void note_stop();
  void note_unheard_tool(const input_socket::Request& request);  // its IsTrapped
  void remove_notes();                                           // once the job has finished

  std::optional<input::FileChanged> take_change();  // since the last call. From any thread
  Duration disk_standstill(Time now) { return watch_.standstill(now); }

 private:
  WorkerChanges* note_and_find_worker(const input_socket::Request& request);
  std::string notebook_name() const;
  Notebook& notebook_for(const std::string& name);
  void try_writing(const std::function<void()>& notes);
  void record_fact(const char* entry);
  void close_repeats_soon();

  const AgentOptions& options_;
  Handlers handlers_;
  asio::steady_timer timer_;
  bool is_timer_set_ = false;
  std::filesystem::path shadows_;
  std::optional<std::filesystem::path> home_of_all_;
  DiskWatch watch_;
  WorkerChanges::Context context_;
  std::map<std::filesystem::path, Notebook> notebooks_;
  std::map<std::string, Notebook*> notebook_by_folder_;
  std::set<std::string_view> recorded_facts_;
  std::map<Rank, std::uint32_t> numbers_;
  std::map<std::uint32_t, WorkerChanges> workers_;
  std::atomic<bool> lacks_notes_ = false;
  std::atomic<bool> has_change_ = false;
  std::atomic<bool> has_change_after_a_loop_ = false;
};

}  // namespace polder::changes
