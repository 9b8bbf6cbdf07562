// The JSON that etcd's gateway speaks. It ignores fields that it does not know, so a misspelt
// comparison is an unconditional write: every field name of the key-value API is in gateway.cpp.
#pragma once

#include <nlohmann/json.hpp>

#include "control/client/http_client.hpp"
#include "control/discovery/greeting.hpp"
#include "model/store.hpp"

namespace polder::control {

using Json = nlohmann::json;

// Counts all changes to a store.
enum class Revision : std::uint64_t {};

// The keeper list sits at the watched prefix itself, which is no key of the protocol's.
inline constexpr const char* kKeeperListKey = kWatchedPrefix;

inline constexpr const char* kSlotPrefix = ".once/";

// Makes a transaction safe to send many times. A slot is a key that holds the sequence number and
// the outcome of the last transaction to use it, and a copy that finds its own number there, or a
// later one, does nothing.
struct Ticket {
  std::string slot;
  std::uint64_t sequence = 0;
};

struct Change {
  StoreEntry entry;
  Revision revision{};
};

// Builds requests and reads replies. Keys are prefixed with the store's id, so that an agent of an
// old run, which may well find a new run's etcd at the same address, can do it no harm.
class Gateway {
 public:
  explicit Gateway(StoreId store);

  Json transaction(const Transaction& transaction) const;
  Json transaction_once(const Transaction& transaction, const Ticket& ticket) const;
  // Whether it was applied. Nothing if a later transaction has taken the slot.
  static std::optional<bool> outcome(const Json& reply, const Ticket& ticket);

  Json get(const std::string& key) const;
  Json list(const std::string& prefix, Revision changed_after = {}) const;
  std::vector<Change> listed(const Json& reply) const;

  Json watch(Revision after) const;
  std::vector<Change> watched(const Json& reply) const;

 private:
  Json range(const std::string& prefix) const;
  Json put(const std::string& key, const std::string& value) const;
  Change change(const Json& pair) const;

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
