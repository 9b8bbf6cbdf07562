#include "cli/remote/transport/wire.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <cereal/external/base64.hpp>

#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

constexpr std::string_view kMark = "polder-wire ";

}  // namespace

void Wire::send_bytes(std::string_view bytes) const {
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  write_fully(output_, std::string(kMark) + cereal::base64::encode(data, bytes.size()) + '\n');
}

Wire::Arrivals Wire::receive(Duration patience) {
  pollfd readable{.fd = input_, .events = POLLIN};
  if (::poll(&readable, 1, static_cast<int>(patience / std::chrono::milliseconds(1))) <= 0)
    return {};
  std::array<char, 65536> buffer{};
  const ssize_t size = ::read(input_, buffer.data(), buffer.size());
  is_closed_ = size <= 0;
  unread_.append(buffer.data(), std::max<ssize_t>(size, 0));

  Arrivals arrivals{.has_bytes = size > 0};
  std::string_view rest = unread_;
  for (std::size_t end = 0; (end = rest.find('\n')) != rest.npos; rest.remove_prefix(end + 1)) {
    const std::string_view line = rest.substr(0, end);
    if (const std::size_t mark = line.find(kMark); mark != line.npos) {
      const std::string text(line.substr(mark + kMark.size()));
      arrivals.messages.push_back(cereal::base64::decode(text));
    } else {
      arrivals.other_lines.emplace_back(line.substr(0, line.find('\r')));
    }
  }
  unread_.erase(0, unread_.size() - rest.size());
  return arrivals;
}

}  // namespace polder::remote
