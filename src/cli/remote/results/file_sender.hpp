// A relay's side of the copying: offers the entries of its folder's manifest, and sends the files
// that the launcher wants. The relays of one folder take turns, and one's round does for all.
#pragma once

#include <deque>

#include "cli/remote/results/result_messages.hpp"
#include "cli/remote/transport/order.hpp"
#include "os/files/directory_lock.hpp"

namespace polder::remote {

results::Site site_of(const Order& order);

class FileSender {
 public:
  struct Link {
    std::function<void(ResultsNews)> send;
    // The next, if it comes within that time. Throws to end the round.
    std::function<std::optional<PartReceipt>(Duration)> receive;
  };

  FileSender(const Order& order, JobRun job, Link link);

  // Blocks until all that the manifest has now is answered. Returns why some file is left behind,
  // or nothing. A launch's first round and a last one offer all again, as the launcher's folder may
  // have been lost or put back.
  std::string run_round(bool is_last);

  const results::HostManifest& manifest() const { return manifest_; }

 private:
  struct Unanswered {
    std::size_t weight = 0;
    Time sent;
  };

  std::string try_round(bool is_last);
  void send_since(std::uint64_t serial, const results::Manifest& manifest, bool is_last);
  std::optional<results::Arrivals> by_launchers_clock(results::Arrivals arrivals);
  void offer(const Offer& offer, bool is_last);
  bool try_to_send(const Offer::Item& item, bool is_last);
  void send_part(FilePart part);
  PartReceipt next_receipt();
  void await_receipt();
  bool is_shared(const std::filesystem::path& path) const;
  void fail(const std::string& reason);

  Order order_;
  JobRun job_;
  Link link_;
  results::HostManifest manifest_;
  std::size_t window_bytes_ = 0;  // that may be unanswered

  // Of the round under way.
  std::optional<DirectoryLock> turn_;
  std::deque<Unanswered> unanswered_;
  std::size_t unanswered_weight_ = 0;
  std::optional<Duration> launchers_lead_;  // of its folder's clock, over this folder's
  std::string failure_;
  std::string gone_;  // a file that was wanted, and is no longer as it was entered
};

}  // namespace polder::remote
