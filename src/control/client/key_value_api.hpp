// etcd's calls about keys, in gRPC. Its JSON gateway costs several times as much
// (journal/keepers-work.md).
#pragma once

#include "control/client/grpc.hpp"
#include "control/client/http_client.hpp"
#include "control/discovery/greeting.hpp"
#include "protocol/store/store_letters.hpp"

namespace polder::control {

using store::Revision;

// The keeper list sits at the watched prefix itself, which is no key of the protocol's.
inline constexpr const char* kKeeperListKey = kWatchedPrefix;
KeeperList read_keeper_list(const StoreEntry& entry);

// The key that holds the sequence number and the outcome of the last transaction in that slot.
std::string slot_of(const store::Ticket& ticket);

// Calls one member. Keys are prefixed with the store's id, so that an agent of an old run, which
// may well find a new run's etcd at the same address, can do it no harm.
class KeyValueApi {
 public:
  using Request = HttpClient::Request;  // which must not outlive this
  template <class Answer>
  using Done = std::function<void(std::optional<Answer>)>;  // with none if the call has failed

  struct Listed {
    Revision revision{};  // of the store
    std::vector<store::Change> changes;
  };

  KeyValueApi(HttpClient& http, const std::string& address, StoreId store);

  [[nodiscard]] Request transact(const Transaction& transaction, Duration timeout, Done<bool> done);
  [[nodiscard]] Request get(const std::string& key, Duration timeout, Done<Listed> done);
  [[nodiscard]] Request list_watched(Revision changed_after, Done<Listed> done);

  // One request for all. A write has no reply if a later one has taken its slot.
  [[nodiscard]] Request batch(const std::vector<store::Call>& calls,
                              Done<std::vector<store::Reply>> done);

  // Leaves no gaps and never splits a revision. It fails once the member has no leader.
  [[nodiscard]] Request watch(Revision after, Done<std::vector<store::Change>> heard);

 private:
  template <class Answer, class Reader>
  Request call(const char* method, const std::string& request, Duration timeout, Reader read,
               Done<Answer> done);
  Request call_range(const std::string& request, Duration timeout, Done<Listed> done);

  std::string transaction(const Transaction& transaction) const;
  std::string transaction_once(const store::Write& write) const;
  std::string range(const std::string& prefix) const;
  std::string one_key(const std::string& key) const;
  std::string put(const std::string& key, const std::string& value) const;
  store::Change change(grpc::Message pair) const;
  std::vector<StoreEntry> entries(grpc::Message listing) const;

  HttpClient& http_;
  std::string url_;
  std::string root_;
};

}  // namespace polder::control
