#include "control/client/gateway.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>

#include "model/codec.hpp"

namespace polder::control {
namespace {

constexpr const char* kSlotPrefix = ".once/";
constexpr char kApplied = '+';
constexpr char kRefused = '-';

unsigned char* raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string to_base64(std::string bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(raw(text), raw(bytes), static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(std::string text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(raw(bytes), raw(text), static_cast<int>(text.size()));
  if (size < 0) throw Malformed("etcd sent bad base64");
  bytes.resize(size - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

// Of fixed width, as etcd compares values as text.
std::string stamp(const store::Ticket& ticket) { return fmt::format("{:016x}", ticket.sequence); }

// The gateway leaves out an empty list.
const Json& elements(const Json& object, const char* field) {
  static const Json kNone = Json::array();
  return object.contains(field) ? object.at(field) : kNone;
}

std::optional<bool> outcome(const Json& once, const store::Ticket& ticket) {
  const Json& response = once.at("responses").at(0);
  if (!once.value("succeeded", false)) return response.at("response_txn").value("succeeded", false);
  const std::string noted = from_base64(response.at("response_range").at("kvs").at(0).at("value"));
  if (!noted.starts_with(stamp(ticket))) return std::nullopt;
  return noted.back() == kApplied;
}

}  // namespace

std::string slot_of(const store::Ticket& ticket) {
  return fmt::format("{}{:016x}/{}", kSlotPrefix, index(ticket.caller), ticket.slot);
}

Gateway::Gateway(StoreId store) : root_(fmt::format("{:016x}/", index(store))) {}

Json Gateway::transaction(const Transaction& transaction) const {
  Json comparisons = Json::array();
  for (const auto& [key, version] : transaction.expect) {
    Json& comparison = comparisons.emplace_back(get(key));
    comparison.update({{"target", "VERSION"}, {"result", "EQUAL"}, {"version", version}});
  }
  Json operations = Json::array();
  for (const auto& [key, value] : transaction.put) {
    // etcd refuses to put and erase one key together.
    if (std::ranges::count(transaction.erase, key) == 0) operations.push_back(put(key, value));
  }
  for (const auto& key : transaction.erase) {
    operations.push_back({{"request_delete_range", get(key)}});
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

Json Gateway::transaction_once(const store::Write& write) const {
  const auto& [ticket, transaction] = write;
  const std::string slot = slot_of(ticket);
  Json inner = this->transaction(transaction);
  inner["success"].push_back(put(slot, stamp(ticket) + kApplied));
  inner["failure"].push_back(put(slot, stamp(ticket) + kRefused));

  // A comparison of values is false for an absent key, as a fresh slot needs.
  Json used = get(slot);
  used.update({{"target", "VALUE"}, {"result", "GREATER"}, {"value", to_base64(stamp(ticket))}});

  Json outer;
  outer["compare"].push_back(std::move(used));
  outer["success"].push_back({{"request_range", get(slot)}});
  outer["failure"].push_back({{"request_txn", std::move(inner)}});
  return outer;
}

Json Gateway::batch(const std::vector<store::Call>& calls) const {
  Json operations = Json::array();
  for (const store::Call& call : calls) {
    if (const auto* write = std::get_if<store::Write>(&call.request)) {
      operations.push_back({{"request_txn", transaction_once(*write)}});
    } else {
      operations.push_back(
          {{"request_range", range(std::get<store::Listing>(call.request).prefix)}});
    }
  }
  return {{"success", std::move(operations)}};
}

std::vector<store::Reply> Gateway::replies(const std::vector<store::Call>& calls,
                                           const Json& reply) const {
  std::vector<store::Reply> replies;
  for (std::size_t place = 0; place < calls.size(); ++place) {
    const auto& [id, request] = calls[place];
    const Json& response = reply.at("responses").at(place);
    if (const auto* write = std::get_if<store::Write>(&request)) {
      if (const auto applied = outcome(response.at("response_txn"), write->ticket))
        replies.push_back({id, *applied});
      continue;
    }
    replies.push_back({id});
    for (auto& [entry, revision] : listed(response.at("response_range"))) {
      if (entry.key != kKeeperListKey && !entry.key.starts_with(kSlotPrefix))
        replies.back().entries.push_back(std::move(entry));
    }
  }
  return replies;
}

Json Gateway::get(const std::string& key) const { return {{"key", to_base64(root_ + key)}}; }

Json Gateway::list(const std::string& prefix, Revision changed_after) const {
  Json request = range(prefix);
  request["min_mod_revision"] = index(changed_after + 1);
  return request;
}

std::vector<store::Change> Gateway::listed(const Json& reply) const {
  std::vector<store::Change> changes;
  for (const Json& pair : elements(reply, "kvs")) changes.push_back(change(pair));
  return changes;
}

Json Gateway::watch(Revision after) const {
  Json request = range(kWatchedPrefix);
  request.update({{"start_revision", index(after + 1)}, {"progress_notify", true}});
  return {{"create_request", std::move(request)}};
}

std::vector<store::Change> Gateway::watched(const Json& reply) const {
  std::vector<store::Change> changes;
  for (const Json& event : elements(reply, "events")) {
    if (event.value("type", "PUT") == "PUT") changes.push_back(change(event.at("kv")));
  }
  return changes;
}

Json Gateway::range(const std::string& prefix) const {
  std::string end = root_ + prefix;
  while (end.back() == '\xff') end.pop_back();
  ++end.back();
  Json request = get(prefix);
  request["range_end"] = to_base64(end);
  return request;
}

Json Gateway::put(const std::string& key, const std::string& value) const {
  Json request = get(key);
  request["value"] = to_base64(value);
  return {{"request_put", std::move(request)}};
}

store::Change Gateway::change(const Json& pair) const {
  return {{from_base64(pair.at("key")).substr(root_.size()), from_base64(pair.value("value", "")),
           number(pair, "version")},
          number<Revision>(pair, "mod_revision")};
}

KeeperList read_keeper_list(const StoreEntry& entry) { return decode<KeeperList>(entry.value); }

std::optional<Json> parse_reply(const HttpReply& reply) {
  if (!reply.body) return std::nullopt;
  Json json = Json::parse(*reply.body, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object() || json.contains("error")) return std::nullopt;
  return json;
}

bool tells_of_election(const HttpReply& reply) {
  return reply.error.find("etcdserver: leader changed") != std::string::npos;
}

}  // namespace polder::control
