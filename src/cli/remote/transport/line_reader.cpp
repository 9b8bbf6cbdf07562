#include "cli/remote/transport/line_reader.hpp"

#include <unistd.h>

#include <array>
#include <utility>

namespace polder::remote {

std::vector<std::string> LineReader::read() {
  std::array<char, 65536> buffer;
  const ssize_t size = ::read(input_, buffer.data(), buffer.size());
  is_closed_ = size == 0 || (size < 0 && errno != EAGAIN);

  std::vector<std::string> lines;
  std::string_view rest(buffer.data(), std::max<ssize_t>(size, 0));
  for (std::size_t end = 0; (end = rest.find('\n')) != rest.npos; rest.remove_prefix(end + 1)) {
    unfinished_ += rest.substr(0, end);
    lines.push_back(std::exchange(unfinished_, {}));
  }
  unfinished_ += rest;
  return lines;
}

}  // namespace polder::remote
