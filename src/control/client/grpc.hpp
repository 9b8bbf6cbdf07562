// Protobuf messages by the numbers of their fields, and gRPC's framing of them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "control/client/http_client.hpp"

namespace polder::control::grpc {

using Field = std::uint32_t;

// A message is its fields, one after another.
std::string field(Field number, std::uint64_t value);
std::string field(Field number, std::string_view bytes);

// It refers to the bytes that it was made from. An absent field reads as zero, or as empty.
struct Message {
  std::uint64_t number(Field field) const;
  std::vector<Message> all(Field field) const;
  Message operator[](Field field) const;

  std::string_view bytes;
};

std::string framed(std::string_view message);

// Takes the first message off the stream, if all of it is there.
std::optional<Message> take_message(std::string_view& stream);

// A call that has failed has none.
std::optional<Message> response_in(const HttpReply& reply);

}  // namespace polder::control::grpc
