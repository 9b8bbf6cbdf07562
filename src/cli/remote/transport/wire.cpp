#include "cli/remote/transport/wire.hpp"

#include <poll.h>

#include <cereal/external/base64.hpp>

#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

constexpr std::string_view kMark = "polder-wire ";
constexpr Duration kLookGap = std::chrono::milliseconds(200);

}  // namespace

std::string Wire::line_of(std::string_view bytes) {
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  return std::string(kMark) + cereal::base64::encode(data, bytes.size());
}

void Wire::send_bytes(std::string_view bytes) const { write_fully(output_, line_of(bytes) + '\n'); }

Wire::Arrivals Wire::receive(Duration patience) {
  pollfd readable{.fd = input_.descriptor(), .events = POLLIN};
  if (::poll(&readable, 1, static_cast<int>(patience / std::chrono::milliseconds(1))) <= 0)
    return {};
  Arrivals arrivals;
  for (const std::string& line : input_.read()) {
    if (is_message(line)) {
      arrivals.messages.push_back(message_in(line));
    } else {
      arrivals.other_lines.push_back(line.substr(0, line.find('\r')));
    }
  }
  arrivals.has_bytes = !is_closed();
  return arrivals;
}

std::optional<std::string> Wire::await_message(Duration patience) {
  for (const Time deadline = Time::clock::now() + patience;
       !is_closed() && Time::clock::now() < deadline;) {
    for (std::string& message : receive(kLookGap).messages) return std::move(message);
  }
  return std::nullopt;
}

bool Wire::is_message(std::string_view line) { return line.find(kMark) != line.npos; }

std::string Wire::message_in(std::string_view line) {
  return cereal::base64::decode(std::string(line.substr(line.find(kMark) + kMark.size())));
}

}  // namespace polder::remote
