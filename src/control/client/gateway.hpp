// Replies of etcd's JSON gateway, through which keepers ask about the store's members.
#pragma once

#include <nlohmann/json.hpp>

#include "control/client/http_client.hpp"

namespace polder::control {

using Json = nlohmann::json;

// Nothing unless etcd answered without an error.
inline std::optional<Json> parse_reply(const HttpReply& reply) {
  if (!reply.body) return std::nullopt;
  Json json = Json::parse(*reply.body, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object() || json.contains("error")) return std::nullopt;
  return json;
}

// The gateway sends 64-bit numbers as strings, and leaves out zeros.
template <class Number = std::uint64_t>
Number number(const Json& object, const char* field) {
  return static_cast<Number>(std::stoull(object.value(field, "0")));
}

}  // namespace polder::control
