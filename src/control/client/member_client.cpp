#include "control/client/member_client.hpp"

#include <algorithm>

namespace polder::control {
namespace {

using namespace std::chrono_literals;

// A write that was forwarded to a dead leader is lost with no error, so the next request waits only
// for so long. That doubles with each request that is overdue.
constexpr Duration kPatience = 100ms;
constexpr Duration kPatiencePerByte = 500ns;
constexpr std::size_t kMostDoublings = 5;

constexpr std::size_t kMostCalls = 128;  // etcd compares each write of a request with all others
constexpr std::size_t kEnoughBytes = 1 << 20;

// With whether it may change them.
std::map<std::string, bool> keys_of(const store::Call& call) {
  const auto* write = std::get_if<store::Write>(&call.request);
  if (write == nullptr) return {};
  std::map<std::string, bool> keys{{slot_of(write->ticket), true}};
  for (const auto& [key, version] : write->transaction.expect) keys[key] = false;
  for (const auto& [key, value] : write->transaction.put) keys[key] = true;
  for (const std::string& key : write->transaction.erase) keys[key] = true;
  return keys;
}

}  // namespace

MemberClient::MemberClient(HttpClient& http, const std::string& address, StoreId store,
                           Replied replied)
    : member_(http, address, store),
      replied_(std::move(replied)),
      writes_(http.loop()),
      listings_(http.loop()) {}

void MemberClient::call(std::vector<store::Call> calls) {
  for (store::Call& call : calls) {
    Queue& queue = std::holds_alternative<store::Write>(call.request) ? writes_ : listings_;
    const store::CallId id = call.id;
    const auto has_it = [&](const Batch& batch) {
      return std::ranges::count(batch.calls, id, &store::Call::id) > 0;
    };
    // Unlike a write, a read that is lost with the leader ends in an error.
    if (&queue == &listings_ && std::ranges::any_of(queue.under_way, has_it)) continue;
    queue.waiting.insert_or_assign(id, std::move(call));
  }
  send(writes_);
  send(listings_);
}

// etcd checks all expectations of a request before it applies any of its writes. So no call of a
// batch may change a key that another names.
std::vector<store::Call> MemberClient::take_batch(Queue& queue) {
  std::vector<store::Call> batch;
  std::map<std::string, bool> taken;
  std::size_t bytes = 0;
  for (auto next = queue.waiting.begin();
       next != queue.waiting.end() && batch.size() < kMostCalls;) {
    const auto one = next++;
    std::map<std::string, bool> keys = keys_of(one->second);
    const auto clashes = [&](const auto& key) {
      return taken.contains(key.first) && (key.second || taken.at(key.first));
    };
    if (std::ranges::any_of(keys, clashes)) continue;
    bytes += size_of(one->second);
    if (!batch.empty() && bytes > kEnoughBytes) break;
    taken.merge(keys);
    batch.push_back(std::move(queue.waiting.extract(one).mapped()));
  }
  return batch;
}

void MemberClient::send(Queue& queue) {
  if (queue.waiting.empty()) return;
  if (!queue.under_way.empty() && now() < queue.under_way.back().overdue)
    return queue.next.start(queue.under_way.back().overdue - now(), [&, this] { send(queue); });

  const int factor = 1 << std::min(queue.under_way.size(), kMostDoublings);
  const auto batch = queue.under_way.insert(queue.under_way.end(), {take_batch(queue)});
  batch->overdue = now() + factor * kPatience;
  for (const store::Call& call : batch->calls) batch->overdue += kPatiencePerByte * size_of(call);
  batch->request = member_.batch(batch->calls, [this, &queue, batch](auto replies) {
    // Earlier requests that it has overtaken were lost.
    queue.under_way.erase(replies ? queue.under_way.begin() : batch, std::next(batch));
    if (replies) {
      for (const store::Reply& one : *replies) queue.waiting.erase(one.id);
      replied_(std::move(*replies));
    }
    send(queue);
  });
}

}  // namespace polder::control
