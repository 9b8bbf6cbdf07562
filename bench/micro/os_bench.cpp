// Times what src/os adds to a step, a save and a recovery. All traffic stays on loopback.
//
//   polder-bench-os channel|step|bulk|region|arena|workers|death
#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <random>

#include "model/operations.hpp"
#include "os/ipc/channel.hpp"
#include "os/ipc/worker_process.hpp"
#include "os/net/network.hpp"
#include "os/net/stripes.hpp"

using namespace polder;

namespace {

constexpr const char* kSelf = "/proc/self/exe";
constexpr std::size_t kRoundTrips = 20'000;
constexpr std::size_t kSaveBytes = std::size_t{512} << 20;

double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

template <class Action>
double time_of(Action action) {
  const double start = seconds();
  action();
  return seconds() - start;
}

template <class Condition>
void run_until(asio::io_context& loop, Condition condition) {
  while (!condition()) loop.run_one();
}

void print_spread(std::string_view name, std::vector<double> times) {
  std::ranges::sort(times);
  fmt::print("{:<24} p50 {:.1f} us, p99 {:.1f} us, worst {:.1f} us", name,
             1e6 * times[times.size() / 2], 1e6 * times[times.size() * 99 / 100],
             1e6 * times.back());
}

template <class Action>
void time_round_trips(std::string_view name, Action round_trip) {
  for (int count = 0; count < 100; ++count) round_trip();
  std::vector<double> times(kRoundTrips);
  const double cpu_before = cpu_seconds();
  for (double& time : times) time = time_of(round_trip);
  print_spread(name, times);
  fmt::print(", this agent's CPU {:.1f} us\n", 1e6 * (cpu_seconds() - cpu_before) / kRoundTrips);
}

// With noise, which a link cannot squeeze.
Blob filled_blob(std::size_t size, Allocator& allocator) {
  static const auto noise = [] {
    std::vector<std::uint64_t> words(kMaxPieceBytes / sizeof(std::uint64_t));
    std::ranges::generate(words, std::mt19937_64());
    return words;
  }();
  Blob blob;
  for (std::size_t at = 0; at < size; at += kMaxPieceBytes) {
    const auto buffer = allocator.allocate(std::min(size - at, kMaxPieceBytes));
    copy_bytes(std::as_bytes(std::span(noise)).first(buffer->size()), buffer->bytes().data());
    blob.push_back(buffer);
  }
  return blob;
}

// Answers each delivery with a new parcel, as long as the round number says.
[[noreturn]] void be_worker(Port& port) {
  while (true) {
    const std::size_t size = index(std::get<to_worker::Deliver>(port.receive()).round);
    from_worker::Send send;
    send.parcels.push_back({.body = filled_blob(size, port)});
    port.send(std::move(send));
  }
}

struct Workers {
  void add() {
    processes.emplace_back(
        loop, arena, Command{.arguments = {kSelf}},
        [this](FromWorker message) {
          parcels = std::move(std::get<from_worker::Send>(message).parcels);
          ++answers;
        },
        Process::Handlers{});
  }

  void exchange(std::size_t size) {
    answers = 0;
    for (WorkerProcess& process : processes) {
      process.send(to_worker::Deliver{.round = Round{size}, .parcels = parcels});
    }
    run_until(loop, [&] { return answers == processes.size(); });
  }

  asio::io_context loop{1};
  Arena arena;
  std::list<WorkerProcess> processes;
  std::vector<Parcel> parcels;
  std::size_t answers = 0;
};

// An agent, and another in a child process that echoes step frames and counts bulk ones.
struct Pair {
  explicit Pair(std::size_t stripes = 1) : stripes(stripes) {
    Command command{.arguments = {kSelf, "peer", key_path}};
    key.save(key_path);
    peer.emplace(loop, command, Process::Handlers{.on_output = [&](auto line) { address = line; }});
    run_until(loop, [&] { return !address.empty(); });
    std::filesystem::remove(key_path);
  }

  void send(Lane lane, Blob attachments) {
    const char mark = lane == Lane::kStep ? 's' : 'b';
    network.send(address, lane, {mark + network.address(), std::move(attachments)});
    ++unanswered;
  }

  void await(std::size_t most_unanswered) {
    run_until(loop, [&] { return unanswered <= most_unanswered; });
  }

  std::size_t stripes;
  asio::io_context loop{1};
  Arena arena;
  JobKey key = JobKey::generate();
  std::string key_path = std::filesystem::temp_directory_path() / fmt::format("key-{}", ::getpid());
  std::size_t unanswered = 0;
  bool refused = false;
  Network network{loop,
                  key,
                  {.listen = {"127.0.0.1", 0}, .stripes = stripes},
                  arena,
                  {[this](const Frame&) { --unanswered; }, [this](auto&) { refused = true; }}};
  std::optional<Process> peer;
  std::string address;
};

void be_peer(const char* key_path) {
  asio::io_context loop(1);
  Arena arena;
  Network network(loop, JobKey::load(key_path), {{"127.0.0.1", 0}}, arena, {[&](Frame frame) {
                    if (frame.header[0] == 'b') frame.attachments.clear();
                    const std::string address = frame.header.substr(1);
                    network.send(address, Lane::kStep, std::move(frame));
                  }});
  fmt::print("{}\n", network.address());
  std::fflush(stdout);
  loop.run();
}

void time_channel() {
  Workers workers;
  workers.add();
  for (const std::size_t size : {100, 40'000}) {
    time_round_trips(fmt::format("channel, {} B", size), [&] { workers.exchange(size); });
  }
}

void time_step() {
  Pair pair;
  for (const std::size_t size : {100, 40'000}) {
    const Blob blob = filled_blob(size, pair.arena);
    time_round_trips(fmt::format("step lane, {} B", size), [&] {
      pair.send(Lane::kStep, blob);
      pair.await(0);
    });
  }
}

void time_bulk() {
  constexpr std::size_t kFrameBytes = std::size_t{4} << 20;
  constexpr std::size_t kFrames = 1000;
  constexpr double kGigabytes = 1e-9 * kFrameBytes * kFrames;
  Pair pair;
  const Blob blob = filled_blob(kFrameBytes, pair.arena);
  const double time = time_of([&] {
    for (std::size_t count = 0; count < kFrames; ++count) {
      pair.send(Lane::kBulk, blob);
      pair.await(4);
    }
    pair.await(0);
  });
  pair.peer->signal(SIGKILL);
  rusage peer{};
  run_until(pair.loop,
            [&] { return ::getrusage(RUSAGE_CHILDREN, &peer) == 0 && peer.ru_maxrss > 0; });
  const double peer_cpu = static_cast<double>(peer.ru_utime.tv_sec + peer.ru_stime.tv_sec) +
                          1e-6 * static_cast<double>(peer.ru_utime.tv_usec + peer.ru_stime.tv_usec);
  fmt::print(
      "one TLS stream: {:.2f} GB/s; CPU seconds for each GB: {:.2f} to send, {:.2f} to receive\n",
      kGigabytes / time, cpu_seconds() / kGigabytes, peer_cpu / kGigabytes);
}

// One frame at a time, as a large read or write makes them.
void time_region() {
  for (std::size_t stripes = 1; stripes <= kMaxStripes; stripes *= 2) {
    Pair pair(stripes);
    const Blob blob = filled_blob(std::size_t{16} << 20, pair.arena);
    std::vector<double> times(50);
    for (double& time : times) {
      time = time_of([&] {
        pair.send(Lane::kBulk, blob);
        pair.await(0);
      });
    }
    print_spread(fmt::format("16 MiB on {} links", stripes), times);
    fmt::print("\n");
  }
}

void time_arena() {
  Workers workers;
  for (const char* state : {"fresh slots", "used slots, new process", "used slots, same process"}) {
    if (std::string_view(state).ends_with("same process")) {
      workers.exchange(0);  // reports that the last save is dropped
    } else {
      workers.processes.clear();
      run_until(workers.loop, [&] { return workers.arena.bytes_in_use() == 0; });
      workers.loop.restart();
      workers.add();
    }
    const double time = time_of([&] { workers.exchange(kSaveBytes); });
    fmt::print("a worker fills 512 MiB, {}: {:.0f} ms\n", state, 1e3 * time);
    workers.parcels.clear();
  }
}

void time_workers() {
  constexpr std::size_t kCount = 2048;
  raise_descriptor_limit();
  Workers workers;
  std::vector<double> times(kCount);
  for (double& time : times) time = time_of([&] { workers.add(); });
  print_spread("starting a worker", times);
  workers.exchange(40'000);
  fmt::print("\none exchange with {} workers: {:.0f} ms\n", kCount,
             1e3 * time_of([&] { workers.exchange(40'000); }));
}

void time_death() {
  std::vector<double> times(100);
  for (double& time : times) {
    Pair pair;
    pair.send(Lane::kStep, {});
    pair.await(0);
    time = time_of([&] {
      pair.peer->signal(SIGKILL);
      run_until(pair.loop, [&] { return pair.refused; });
    });
  }
  print_spread("SIGKILL to refusal", times);
  fmt::print("\n");
}

}  // namespace

int main(int argc, char** argv) {
  if (const auto port = connect_to_agent()) be_worker(*port);
  if (argc == 3 && std::string_view(argv[1]) == "peer") be_peer(argv[2]);

  const std::map<std::string, void (*)()> benchmarks{
      {"channel", time_channel}, {"step", time_step},   {"bulk", time_bulk},
      {"region", time_region},   {"arena", time_arena}, {"workers", time_workers},
      {"death", time_death}};
  if (argc != 2 || !benchmarks.contains(argv[1])) {
    fmt::print(stderr, "usage: polder-bench-os channel|step|bulk|region|arena|workers|death\n");
    return 2;
  }
  benchmarks.at(argv[1])();
}
