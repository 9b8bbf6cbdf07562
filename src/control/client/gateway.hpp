// The JSON that etcd's gateway speaks. It ignores fields that it does not know, so a misspelt
// comparison is an unconditional write: every field name of the key-value API is in gateway.cpp.
#pragma once

#include <nlohmann/json.hpp>

#include "control/client/http_client.hpp"
#include "control/discovery/greeting.hpp"
#include "protocol/store/store_letters.hpp"

namespace polder::control {

using Json = nlohmann::json;
using store::Revision;

// The keeper list sits at the watched prefix itself, which is no key of the protocol's.
inline constexpr const char* kKeeperListKey = kWatchedPrefix;

// The key that holds the sequence number and the outcome of the last transaction in that slot.
std::string slot_of(const store::Ticket& ticket);

// Builds requests and reads replies. Keys are prefixed with the store's id, so that an agent of an
// old run, which may well find a new run's etcd at the same address, can do it no harm.
class Gateway {
 public:
  explicit Gateway(StoreId store);

  Json transaction(const Transaction& transaction) const;

  // One request for all. A write has no reply if a later one has taken its slot.
  Json batch(const std::vector<store::Call>& calls) const;
  std::vector<store::Reply> replies(const std::vector<store::Call>& calls, const Json& reply) const;

  Json get(const std::string& key) const;
  Json list(const std::string& prefix, Revision changed_after = {}) const;
  std::vector<store::Change> listed(const Json& reply) const;

  Json watch(Revision after) const;
  std::vector<store::Change> watched(const Json& reply) const;

 private:
  Json transaction_once(const store::Write& write) const;
  Json range(const std::string& prefix) const;
  Json put(const std::string& key, const std::string& value) const;
  store::Change change(const Json& pair) const;

  std::string root_;
};

KeeperList read_keeper_list(const StoreEntry& entry);

// Nothing unless etcd answered without an error.
std::optional<Json> parse_reply(const HttpReply& reply);

// Whether a member gave up a read, because it has just learnt of a new leader.
bool tells_of_election(const HttpReply& reply);

// The gateway sends 64-bit numbers as strings, and leaves out zeros.
template <class Number = std::uint64_t>
Number number(const Json& object, const char* field) {
  return static_cast<Number>(std::stoull(object.value(field, "0")));
}

}  // namespace polder::control
