// Delays and drops the packets that netfilter puts in queue 0. It stands in for netem, which many
// virtual machines' kernels lack. Packets stay in the kernel, and only their headers are read.
#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <random>
#include <unordered_map>

#include "os/descriptor.hpp"

namespace bench {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;
using polder::checked;

constexpr int kQueuedPackets = 1 << 16;
constexpr int kSocketBytes = 64 << 20;

struct Conditions {
  double round_trip_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  std::uint64_t seed = 1;
};

// How a packet of IPv4 starts, for TCP and UDP alike.
struct Headers {
  iphdr ip;
  std::uint32_t ports;
};

class DelayLine {
 public:
  explicit DelayLine(const Conditions& conditions)
      : conditions_(conditions), random_(conditions.seed), netfilter_(nfq_open()) {
    checked(netfilter_ ? 0 : -1, "opening netfilter");
    const auto on_packet = [](nfq_q_handle*, nfgenmsg*, nfq_data* packet, void* self) {
      static_cast<DelayLine*>(self)->admit(packet);
      return 0;
    };
    queue_ = nfq_create_queue(netfilter_, 0, on_packet, this);
    checked(queue_ ? 0 : -1, "claiming the queue");
    checked(nfq_set_mode(queue_, NFQNL_COPY_PACKET, sizeof(Headers)), "asking for headers");
    checked(nfq_set_queue_maxlen(queue_, kQueuedPackets), "sizing the queue");
    checked(nfq_set_queue_flags(queue_, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO), "keeping packets whole");
    nfnl_rcvbufsiz(nfq_nfnlh(netfilter_), kSocketBytes);
  }

  [[noreturn]] void run() {
    while (true) {
      wait();
      take_arrivals();
      release_due();
    }
  }

 private:
  void wait() const {
    const Clock::duration left = held_.empty() ? std::chrono::hours(1) : next_due() - Clock::now();
    const std::int64_t left_ns = std::max(left.count(), std::int64_t{0});
    const timespec timeout{left_ns / std::nano::den, left_ns % std::nano::den};
    pollfd socket{nfq_fd(netfilter_), POLLIN, 0};
    ::ppoll(&socket, 1, &timeout, nullptr);
  }

  void take_arrivals() {
    std::array<char, 4096> message{};
    while (held_.empty() || Clock::now() < next_due()) {
      const ssize_t size = ::recv(nfq_fd(netfilter_), message.data(), message.size(), MSG_DONTWAIT);
      if (size < 0 && errno == EAGAIN) return;
      nfq_handle_packet(netfilter_, message.data(), static_cast<int>(checked(size, "receiving")));
    }
  }

  void admit(nfq_data* packet) {
    const std::uint32_t id = ntohl(nfq_get_msg_packet_hdr(packet)->packet_id);
    if (100 * draw() < conditions_.loss_percent) return judge(id, NF_DROP);
    unsigned char* bytes = nullptr;
    Headers headers{};
    const int size = checked(nfq_get_payload(packet, &bytes), "reading a packet");
    std::memcpy(&headers, bytes, static_cast<std::size_t>(size));
    const Milliseconds delay(conditions_.round_trip_ms / 2 + draw() * conditions_.jitter_ms);
    // Jitter never reorders the packets of one connection.
    Clock::time_point& due = last_due_by_ports_[headers.ports];
    due = std::max(due, Clock::now() + std::chrono::duration_cast<Clock::duration>(delay));
    held_.emplace(due, id);
  }

  void release_due() {
    for (; !held_.empty() && next_due() <= Clock::now(); held_.erase(held_.begin())) {
      judge(held_.begin()->second, NF_ACCEPT);
    }
  }

  void judge(std::uint32_t id, std::uint32_t verdict) const {
    checked(nfq_set_verdict(queue_, id, verdict, 0, nullptr), "passing a verdict");
  }

  Clock::time_point next_due() const { return held_.begin()->first; }
  double draw() { return std::uniform_real_distribution<>()(random_); }

  Conditions conditions_;
  std::mt19937_64 random_;
  nfq_handle* netfilter_;
  nfq_q_handle* queue_ = nullptr;
  std::multimap<Clock::time_point, std::uint32_t> held_;
  std::unordered_map<std::uint32_t, Clock::time_point> last_due_by_ports_;
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) try {
  CLI::App app("Delays and drops the packets in netfilter's queue 0");
  bench::Conditions conditions;
  app.add_option("--round-trip-ms", conditions.round_trip_ms, "Each packet waits half of it");
  app.add_option("--jitter-ms", conditions.jitter_ms, "And up to this much more");
  app.add_option("--loss-percent", conditions.loss_percent, "Each way");
  app.add_option("--seed", conditions.seed);
  CLI11_PARSE(app, argc, argv);
  ::prctl(PR_SET_TIMERSLACK, 1);
  bench::DelayLine line(conditions);
  std::cout << "ready\n" << std::flush;
  line.run();
} catch (const std::exception& error) {
  std::cerr << "bench-delay-line: " << error.what() << '\n';
  return 1;
}
