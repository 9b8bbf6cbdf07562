#include "control/client/grpc.hpp"

#include <arpa/inet.h>

#include <cstring>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace polder::control::grpc {
namespace {

constexpr std::size_t kHeadBytes = 5;  // whether it is compressed, and its length

}  // namespace

std::string field(Field number, std::uint64_t value) {
  std::string out;
  protozero::pbf_writer(out).add_uint64(number, value);
  return out;
}

std::string field(Field number, std::string_view bytes) {
  std::string out;
  protozero::pbf_writer(out).add_bytes(number, bytes.data(), bytes.size());
  return out;
}

std::uint64_t Message::number(Field field) const {
  protozero::pbf_reader reader(bytes.data(), bytes.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

std::vector<Message> Message::all(Field field) const {
  std::vector<Message> found;
  protozero::pbf_reader reader(bytes.data(), bytes.size());
  while (reader.next(field, protozero::pbf_wire_type::length_delimited)) {
    const protozero::data_view view = reader.get_view();
    found.push_back({{view.data(), view.size()}});
  }
  return found;
}

Message Message::operator[](Field field) const {
  const std::vector<Message> found = all(field);
  return found.empty() ? Message{} : found.back();
}

std::string framed(std::string_view message) {
  std::string frame(kHeadBytes, '\0');
  const std::uint32_t length = htonl(message.size());
  std::memcpy(&frame[1], &length, sizeof length);
  return frame.append(message);
}

std::optional<Message> take_message(std::string_view& stream) {
  if (stream.size() < kHeadBytes) return std::nullopt;
  std::uint32_t length = 0;
  std::memcpy(&length, &stream[1], sizeof length);
  length = ntohl(length);
  if (stream.size() < kHeadBytes + length) return std::nullopt;
  const Message message{stream.substr(kHeadBytes, length)};
  stream.remove_prefix(kHeadBytes + length);
  return message;
}

std::optional<Message> response_in(const HttpReply& reply) {
  std::string_view body = reply.body ? *reply.body : std::string_view();
  return take_message(body);
}

}  // namespace polder::control::grpc
