// Frames between agents, over mutual TLS.
#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>

#include "model/frame.hpp"
#include "model/lane.hpp"
#include "os/net/address.hpp"
#include "os/net/job_key.hpp"

namespace polder {

// Use it from the loop's thread only. Handlers run there too, never inside a call to this class.
class Network {
 public:
  struct Options {
    HostPort listen;              // an IP address, such as 0.0.0.0; port 0 picks a free one
    std::string advertised_host;  // how peers name this machine; empty for `listen.host`
    std::size_t stripes = 1;      // links to one peer that share a large frame, up to kMaxStripes
  };

  struct Handlers {
    std::function<void(Frame)> on_frame;
    // Nothing listens there. Comes after a send, or within milliseconds of a linked peer's death.
    std::function<void(const std::string& address)> on_refused;
    // Optional: what listens there has another job key, or is no agent.
    std::function<void(const std::string& address)> on_stranger;
    // Optional: bytes of large frames are coming from there. Repeated every kFlowNoticeGap.
    std::function<void(const std::string& address)> on_flow;
  };

  // Received attachments come from `allocator`, which must be thread-safe and outlive the network.
  // Throws UsageError if it cannot listen.
  Network(asio::io_context& loop, const JobKey& key, const Options& options, Allocator& allocator,
          Handlers handlers);
  ~Network();  // drops what has not been written yet; no handler runs afterwards

  // What peers pass to send() to reach this machine.
  const std::string& address() const;

  // Never blocks. A frame is lost if its link breaks or too much is queued for that peer. Otherwise
  // the frames of a lane arrive in order. Those of one turn of the loop leave in one write. The
  // links keep empty frames for themselves, so a frame must hold something.
  void send(const std::string& address, Lane lane, Frame frame);

  // Closes the links to that peer, and dials again. Returns how those of the step lane stood.
  std::string redial(const std::string& address, bool with_bulk_lane);

  struct Traffic {
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
    std::uint64_t frames_dropped = 0;  // from queues that were full or whose link broke
    std::uint64_t links = 0;           // open now
  };
  Traffic traffic(Lane lane) const;

 private:
  class Parts;
  std::shared_ptr<Parts> parts_;
};

}  // namespace polder
