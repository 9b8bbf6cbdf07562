#include "control/client/key_value_api.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/ports.hpp"
#include "model/codec.hpp"

namespace polder::control {
namespace {

using grpc::field;
using grpc::Field;
using grpc::Message;

// The fields of etcd's messages, as its rpc.proto numbers them.
struct Keys {  // to read, erase or watch
  static constexpr Field kKey = 1, kEnd = 2, kWatchFrom = 3, kWatchProgress = 4, kChangedFrom = 10;
};
struct Put {
  static constexpr Field kKey = 1, kValue = 2;
};
struct Compare {  // by default, whether the version is equal
  static constexpr Field kResult = 1, kTarget = 2, kKey = 3, kVersion = 4, kValue = 7;
  static constexpr std::uint64_t kIsGreater = 1, kOfValues = 3;
};
struct Operation {  // and its response
  static constexpr Field kRange = 1, kPut = 2, kErase = 3, kTxn = 4;
};
struct Txn {
  static constexpr Field kIf = 1, kThen = 2, kElse = 3;
};
struct TxnResponse {
  static constexpr Field kSucceeded = 2, kResponses = 3;
};
struct RangeResponse {
  static constexpr Field kHeader = 1, kPairs = 2, kRevisionInHeader = 3;
};
struct Pair {
  static constexpr Field kKey = 1, kRevision = 3, kVersion = 4, kValue = 5;
};
struct Watch {
  static constexpr Field kCreate = 1, kIsCancelled = 4, kEvents = 11;
};
struct Event {
  static constexpr Field kIsErasure = 1, kPair = 2;
};

constexpr const char* kSlotPrefix = ".once/";
constexpr char kApplied = '+';
constexpr char kRefused = '-';

// Without this, a member that is cut off from the others would keep a watch open and say that
// nothing has changed.
constexpr const char* kRequireLeader = "hasleader: true";

// Of fixed width, as etcd compares values as text.
std::string stamp(const store::Ticket& ticket) { return fmt::format("{:016x}", ticket.sequence); }

bool has_succeeded(Message response) { return response.number(TxnResponse::kSucceeded) != 0; }

std::optional<bool> outcome(Message once, const store::Ticket& ticket) {
  const Message response = once[TxnResponse::kResponses];
  if (!has_succeeded(once)) return has_succeeded(response[Operation::kTxn]);
  const std::string_view noted =
      response[Operation::kRange][RangeResponse::kPairs][Pair::kValue].bytes;
  if (!noted.starts_with(stamp(ticket))) return std::nullopt;
  return noted.back() == kApplied;
}

}  // namespace

KeeperList read_keeper_list(const StoreEntry& entry) { return decode<KeeperList>(entry.value); }

std::string slot_of(const store::Ticket& ticket) {
  return fmt::format("{}{:016x}/{}", kSlotPrefix, index(ticket.caller), ticket.slot);
}

KeyValueApi::KeyValueApi(HttpClient& http, const std::string& address, StoreId store)
    : http_(http),
      url_(url_of(address, Service::kEtcdClients) + "/etcdserverpb."),
      root_(fmt::format("{:016x}/", index(store))) {}

template <class Answer, class Reader>
KeyValueApi::Request KeyValueApi::call(const char* method, const std::string& request,
                                       Duration timeout, Reader read, Done<Answer> done) {
  return http_.call_grpc(url_ + method, grpc::framed(request), timeout,
                         [read = std::move(read), done = std::move(done)](const HttpReply& reply) {
                           const std::optional<Message> response = grpc::response_in(reply);
                           done(response ? std::optional<Answer>(read(*response)) : std::nullopt);
                         });
}

KeyValueApi::Request KeyValueApi::call_range(const std::string& request, Duration timeout,
                                             Done<Listed> done) {
  const auto read = [this](Message response) {
    Listed listed{
        Revision{response[RangeResponse::kHeader].number(RangeResponse::kRevisionInHeader)}};
    for (const Message pair : response.all(RangeResponse::kPairs))
      listed.changes.push_back(change(pair));
    return listed;
  };
  return call("KV/Range", request, timeout, read, std::move(done));
}

KeyValueApi::Request KeyValueApi::transact(const Transaction& transaction, Duration timeout,
                                           Done<bool> done) {
  return call("KV/Txn", this->transaction(transaction), timeout, has_succeeded, std::move(done));
}

KeyValueApi::Request KeyValueApi::get(const std::string& key, Duration timeout, Done<Listed> done) {
  return call_range(one_key(key), timeout, std::move(done));
}

KeyValueApi::Request KeyValueApi::list_watched(Revision changed_after, Done<Listed> done) {
  return call_range(range(kWatchedPrefix) + field(Keys::kChangedFrom, index(changed_after + 1)), {},
                    std::move(done));
}

KeyValueApi::Request KeyValueApi::batch(const std::vector<store::Call>& calls,
                                        Done<std::vector<store::Reply>> done) {
  std::string request;
  std::vector<std::pair<store::CallId, std::optional<store::Ticket>>> asked;
  for (const store::Call& call : calls) {
    const auto* write = std::get_if<store::Write>(&call.request);
    request += field(
        Txn::kThen,
        write ? field(Operation::kTxn, transaction_once(*write))
              : field(Operation::kRange, range(std::get<store::Listing>(call.request).prefix)));
    asked.emplace_back(call.id, write ? std::optional(write->ticket) : std::nullopt);
  }
  auto read = [this, asked = std::move(asked)](Message response) {
    const std::vector<Message> responses = response.all(TxnResponse::kResponses);
    std::vector<store::Reply> replies;
    for (std::size_t place = 0; const auto& [id, ticket] : asked) {
      const Message one = responses.at(place++);
      if (!ticket) {
        replies.push_back({.id = id, .entries = entries(one[Operation::kRange])});
      } else if (const auto applied = outcome(one[Operation::kTxn], *ticket)) {
        replies.push_back({id, *applied});
      }
    }
    return replies;
  };
  return call("KV/Txn", request, {}, std::move(read), std::move(done));
}

KeyValueApi::Request KeyValueApi::watch(Revision after, Done<std::vector<store::Change>> heard) {
  const std::string request =
      field(Watch::kCreate, range(kWatchedPrefix) + field(Keys::kWatchFrom, index(after + 1)) +
                                field(Keys::kWatchProgress, 1));
  auto received = [this, heard, unread = std::string()](std::string_view data) mutable {
    std::string_view rest = unread.append(data);
    std::vector<store::Change> changes;
    while (const std::optional<Message> response = grpc::take_message(rest)) {
      if (response->number(Watch::kIsCancelled) != 0) return heard(std::nullopt);
      for (const Message event : response->all(Watch::kEvents)) {
        if (event.number(Event::kIsErasure) == 0) changes.push_back(change(event[Event::kPair]));
      }
    }
    unread.erase(0, unread.size() - rest.size());
    heard(std::move(changes));
  };
  return http_.stream_grpc(url_ + "Watch/Watch", grpc::framed(request), kRequireLeader,
                           std::move(received),
                           [heard = std::move(heard)](const HttpReply&) { heard(std::nullopt); });
}

std::string KeyValueApi::transaction(const Transaction& transaction) const {
  std::string request;
  for (const auto& [key, version] : transaction.expect)
    request +=
        field(Txn::kIf, field(Compare::kKey, root_ + key) + field(Compare::kVersion, version));
  for (const auto& [key, value] : transaction.put) {
    // etcd refuses to put and erase one key together.
    if (std::ranges::count(transaction.erase, key) == 0)
      request += field(Txn::kThen, put(key, value));
  }
  for (const auto& key : transaction.erase)
    request += field(Txn::kThen, field(Operation::kErase, one_key(key)));
  return request;
}

std::string KeyValueApi::transaction_once(const store::Write& write) const {
  const std::string slot = slot_of(write.ticket);
  const std::string mark = stamp(write.ticket);
  const std::string inner = transaction(write.transaction) +
                            field(Txn::kThen, put(slot, mark + kApplied)) +
                            field(Txn::kElse, put(slot, mark + kRefused));
  // A comparison of values is false for an absent key, as a fresh slot needs.
  const std::string is_used = field(Compare::kResult, Compare::kIsGreater) +
                              field(Compare::kTarget, Compare::kOfValues) +
                              field(Compare::kKey, root_ + slot) + field(Compare::kValue, mark);
  return field(Txn::kIf, is_used) + field(Txn::kThen, field(Operation::kRange, one_key(slot))) +
         field(Txn::kElse, field(Operation::kTxn, inner));
}

std::string KeyValueApi::one_key(const std::string& key) const {
  return field(Keys::kKey, root_ + key);
}

std::string KeyValueApi::range(const std::string& prefix) const {
  std::string end = root_ + prefix;
  while (end.back() == '\xff') end.pop_back();
  ++end.back();
  return one_key(prefix) + field(Keys::kEnd, end);
}

std::string KeyValueApi::put(const std::string& key, const std::string& value) const {
  return field(Operation::kPut, field(Put::kKey, root_ + key) + field(Put::kValue, value));
}

store::Change KeyValueApi::change(Message pair) const {
  return {{std::string(pair[Pair::kKey].bytes.substr(root_.size())),
           std::string(pair[Pair::kValue].bytes), pair.number(Pair::kVersion)},
          Revision{pair.number(Pair::kRevision)}};
}

std::vector<StoreEntry> KeyValueApi::entries(Message listing) const {
  std::vector<StoreEntry> entries;
  for (const Message pair : listing.all(RangeResponse::kPairs)) {
    StoreEntry entry = change(pair).entry;
    if (entry.key != kKeeperListKey && !entry.key.starts_with(kSlotPrefix))
      entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace polder::control
