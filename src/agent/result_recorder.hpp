// An agent's part in `--collect`: posts what its workers write, keeps the folder's manifest up to
// date, and carries out DeliverResults effects. It needs no relay, and works on threads of its own.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <condition_variable>
#include <thread>

#include "agent/output/receipt.hpp"
#include "files/results/request_file.hpp"
#include "files/results/write_listener.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/io.hpp"

namespace polder::results {

class Recorder {
 public:
  // Answers reach `on_input` on the loop.
  Recorder(asio::io_context& loop, const std::filesystem::path& directory,
           Instructions instructions, const Shape& shape, const Member& self,
           std::function<void(Input)> on_input);
  ~Recorder();  // enters the last files

  void follow(const Status& status);  // which may name the job
  void follow(const ChainLink& link) { listener_.follow(link); }
  std::map<std::string, std::string> admit(Rank rank, Seat seat, const Status& status);
  void perform(const effect::DeliverResults& effect);
  void close(const std::optional<Ending>& ending);  // once the workers are stopped

 private:
  void listen();
  void post_notices();
  void set_visits_aside();
  std::filesystem::path post_unposted();
  void merge_own_batches(Batch& batch);
  void keep_books();
  void update_manifest();
  void deliver(Time asked);
  std::uint64_t ask_for_update(bool is_for_save);
  bool has_relay_answered(std::uint64_t round) const;
  void answer_workers();

  asio::io_context& loop_;
  const Instructions instructions_;
  const std::function<void(Input)> on_input_;
  const RequestFile requests_;
  const ReceiptFile receipts_;
  WriteListener listener_;

  std::optional<ViewNumber> posted_view_;

  // Set before the threads start.
  std::uint64_t run_ = 0;
  std::filesystem::path inbox_;
  std::filesystem::path deferred_inbox_;
  std::filesystem::path visits_;
  std::optional<HostManifest> manifest_;

  std::mutex posting_;  // for these three
  Batch unposted_;
  Batch unentered_;
  std::vector<std::filesystem::path> posted_;

  // For answer_workers alone.
  struct Delivery {
    WriteListener::Request request;
    std::uint64_t update = 0;
    std::uint64_t round = 0;  // once that update is made
  };
  std::vector<Delivery> deliveries_;

  // For update_manifest alone.
  Batch awaited_;
  std::uint64_t restorations_ = 0;

  // Saves and workers ask for updates by number. After each, the relay is asked for a round.
  std::mutex mutex_;
  std::condition_variable stirred_;
  std::uint64_t updates_asked_ = 0;
  std::atomic<std::uint64_t> updates_made_ = 0;
  std::atomic<std::uint64_t> update_for_save_ = 0;
  std::atomic<std::uint64_t> round_for_save_ = 0;
  std::atomic<std::uint64_t> last_round_ = 0;
  std::atomic<bool> is_ending_ = false;

  std::jthread listening_;
  std::jthread keeping_;
  TaskThread saves_;
};

}  // namespace polder::results
