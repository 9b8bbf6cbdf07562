#include "os/net/network.hpp"

#include <pthread.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <mutex>
#include <thread>

#include "model/errors.hpp"
#include "os/compression/packing.hpp"
#include "os/net/link_pool.hpp"
#include "os/net/stripes.hpp"

namespace polder {
namespace {

// A queue takes a frame of any size while it is under its limit.
constexpr std::size_t kStepQueueBytes = std::size_t{64} << 20;
constexpr std::size_t kBulkQueueBytes = std::size_t{1} << 30;

// One stripe of the bulk lane, to all peers.
struct Strand {
  // Most jobs never send a large frame, so the thread starts when its loop is first asked for.
  asio::io_context& running_loop() {
    std::call_once(started, [this] {
      link_pool->start();
      thread = std::thread([this] {
        ::pthread_setname_np(::pthread_self(), "polder-bulk");
        loop->run();
      });
    });
    return *loop;
  }

  std::optional<asio::io_context> loop{std::in_place, 1};
  std::shared_ptr<LinkPool> link_pool;
  std::once_flag started;
  std::thread thread;
};

}  // namespace

// The step lane runs on the caller's loop. The bulk lane runs in the background. Its first strand
// also makes all handshakes, which take a millisecond each and which strangers can start.
class Network::Parts : public std::enable_shared_from_this<Parts> {
 public:
  Parts(asio::io_context& loop, const JobKey& key, const Options& options, Allocator& allocator,
        Handlers handlers)
      : loop_(loop),
        cell_store_(allocator),
        handlers_(std::move(handlers)),
        tls_(key.issue()),
        listener_(std::in_place, background(), tls_, options.listen,
                  [this](Connection connection) { accepted(std::move(connection)); }),
        address_(format_address(
            {options.advertised_host.empty() ? options.listen.host : options.advertised_host,
             listener_->port()})),
        striper_(options.stripes),
        step_(make_link_pool({.lane = Lane::kStep}, kStepQueueBytes)) {
    for (std::uint8_t stripe = 0; stripe < kMaxStripes; ++stripe) {
      strands_[stripe].link_pool = make_link_pool({.lane = Lane::kBulk, .stripe = stripe},
                                                  kBulkQueueBytes / options.stripes);
    }
  }

  void start() {
    step_->start();
    strands_.front().running_loop();
  }

  // A handler may be running, so only what it cannot be using is destroyed here.
  void stop() {
    stopped_ = true;
    // The first strand may start others, until it is joined.
    for (Strand& strand : strands_) {
      strand.loop->stop();
      if (strand.thread.joinable()) strand.thread.join();
    }
    listener_.reset();  // first, so that peers who redial are refused
    step_->close();
    for (Strand& strand : strands_) {
      strand.link_pool->close();
      strand.link_pool.reset();
      strand.loop.reset();
    }
  }

  void send(const std::string& address, Lane lane, Frame frame) {
    POLDER_ASSERT(!frame.header.empty() || !frame.attachments.empty());
    if (lane == Lane::kStep) return step_->send(address, std::move(frame));
    Strand* strand = strands_.data();
    for (Frame& stripe : striper_.cut(address, std::move(frame))) {
      asio::post(
          strand->running_loop(), [this, strand, address, stripe = std::move(stripe)]() mutable {
            strand->link_pool->send(address, pack(std::move(stripe), cell_store_.allocator()));
          });
      ++strand;
    }
  }

  std::string redial(const std::string& address, bool with_bulk_lane) {
    for (Strand& strand : std::span(strands_).first(with_bulk_lane ? kMaxStripes : 0))
      asio::post(*strand.loop, [&strand, address] { strand.link_pool->redial(address); });
    return step_->redial(address);
  }

  const std::string& address() const { return address_; }

  Traffic traffic(Lane lane) const {
    Traffic sum;
    const std::uint8_t count = lane == Lane::kStep ? 1 : kMaxStripes;
    for (std::uint8_t stripe = 0; stripe < count; ++stripe) {
      const LinkCounters& counters = link_pool({.lane = lane, .stripe = stripe}).counters;
      sum.bytes_sent += counters.bytes_sent;
      sum.bytes_received += counters.bytes_received;
      sum.links += counters.links;
      // Whatever drops one stripe of a frame mostly drops the others too.
      sum.frames_dropped = std::max<std::uint64_t>(sum.frames_dropped, counters.frames_dropped);
    }
    return sum;
  }

 private:
  struct Track {
    Lane lane{};
    std::uint8_t stripe = 0;
  };

  asio::io_context& background() { return *strands_.front().loop; }
  asio::io_context& loop_of(Track track) {
    return track.lane == Lane::kStep ? loop_ : *strands_[track.stripe].loop;
  }
  LinkPool& link_pool(Track track) const {
    return track.lane == Lane::kStep ? *step_ : *strands_[track.stripe].link_pool;
  }

  std::shared_ptr<LinkPool> make_link_pool(Track track, std::size_t queue_limit_bytes) {
    LinkPool::Handlers handlers{
        .dial = [this, track](const std::string& address) { dial_peer(address, track); },
        .on_frame =
            [this, track](Frame frame) {
              if (track.lane == Lane::kStep) return deliver(std::move(frame));
              if (auto stripe = unpack(std::move(frame), cell_store_))
                hand_over(track, std::move(*stripe));
            },
        .on_flow =
            [this](const std::string& address) {
              if (handlers_.on_flow) in_foreground([this, address] { handlers_.on_flow(address); });
            }};
    return std::make_shared<LinkPool>(loop_of(track),
                                      LinkPool::Options{address_, queue_limit_bytes},
                                      cell_store_.allocator(), std::move(handlers));
  }

  // From the background to the caller's loop.
  template <class Task>
  void in_foreground(Task task) {
    asio::post(loop_, [weak = weak_from_this(), task = std::move(task)]() mutable {
      const auto self = weak.lock();
      if (self && !self->stopped_) task();
    });
  }

  // From the background to a track's loop.
  template <class Task>
  void in_track(Track track, Task task) {
    if (track.lane == Lane::kStep) return in_foreground(std::move(task));
    asio::dispatch(strands_[track.stripe].running_loop(), std::move(task));
  }

  void dial_peer(const std::string& address, Track track) {
    dial(background(), tls_,
         {.lane = track.lane, .from = address_, .to = address, .stripe = track.stripe},
         [this, address, track](Dialled result) {
           const auto* failed = std::get_if<DialFailure>(&result);
           const DialFailure why = failed != nullptr ? *failed : DialFailure{};
           in_track(track, [this, address, track, result = std::move(result)]() mutable {
             link_pool(track).dialled(address, std::move(result));
           });
           if (failed != nullptr) in_foreground([this, address, why] { report(address, why); });
         });
  }

  void report(const std::string& address, DialFailure failure) const {
    if (failure == DialFailure::kRefused && handlers_.on_refused) handlers_.on_refused(address);
    if (failure == DialFailure::kStranger && handlers_.on_stranger) handlers_.on_stranger(address);
  }

  void accepted(Connection connection) {
    const Track track{connection.hello.lane, connection.hello.stripe};
    in_track(track, [this, track, connection = std::move(connection)]() mutable {
      link_pool(track).accepted(std::move(connection));
    });
  }

  void deliver(Frame frame) {
    const auto self = shared_from_this();  // the handler may destroy the Network
    handlers_.on_frame(std::move(frame));
  }

  void hand_over(Track track, Frame stripe) {
    if (undelivered_bytes_ >= kBulkQueueBytes) {
      ++link_pool(track).counters.frames_dropped;
      return;
    }
    const std::size_t weight = weight_of(stripe);
    undelivered_bytes_ += weight;
    in_foreground([this, weight, stripe = std::move(stripe)]() mutable {
      undelivered_bytes_ -= weight;
      std::optional<Frame> frame = splicer_.take(std::move(stripe), Time::clock::now());
      if (frame) deliver(std::move(*frame));
    });
  }

  asio::io_context& loop_;
  CellStore cell_store_;
  Handlers handlers_;
  TlsContext tls_;
  std::array<Strand, kMaxStripes> strands_;
  std::optional<Listener> listener_;
  std::string address_;
  Striper striper_;
  Splicer splicer_;
  std::shared_ptr<LinkPool> step_;
  std::atomic<std::size_t> undelivered_bytes_ = 0;
  bool stopped_ = false;
};

Network::Network(asio::io_context& loop, const JobKey& key, const Options& options,
                 Allocator& allocator, Handlers handlers)
    : parts_(std::make_shared<Parts>(loop, key, options, allocator, std::move(handlers))) {
  parts_->start();
}

Network::~Network() { parts_->stop(); }

const std::string& Network::address() const { return parts_->address(); }

void Network::send(const std::string& address, Lane lane, Frame frame) {
  parts_->send(address, lane, std::move(frame));
}

std::string Network::redial(const std::string& address, bool with_bulk_lane) {
  return parts_->redial(address, with_bulk_lane);
}

Network::Traffic Network::traffic(Lane lane) const { return parts_->traffic(lane); }

}  // namespace polder
