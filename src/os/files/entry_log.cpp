#include "os/files/entry_log.hpp"

#include <xxhash.h>

#include "model/codec.hpp"
#include "os/descriptor.hpp"

namespace polder {
namespace {

using Heading = std::array<std::uint64_t, 2>;

Heading heading_of(std::string_view body) {
  return {body.size(), XXH3_64bits(body.data(), body.size())};
}

}  // namespace

std::string log_entry(std::string_view body) {
  return encode(heading_of(body)).header.append(body);
}

std::optional<std::string_view> take_log_entry(std::string_view& log) {
  if (log.size() < sizeof(Heading)) return std::nullopt;
  const auto heading = decode<Heading>(log.substr(0, sizeof(Heading)));
  const std::string_view body = log.substr(sizeof heading, heading.front());
  if (heading_of(body) != heading) return std::nullopt;
  log.remove_prefix(sizeof heading + body.size());
  return body;
}

void write_all_at(int file, std::string_view bytes, std::size_t offset, std::string_view what) {
  for (std::size_t done = 0; done < bytes.size();) {
    done += checked(
        ::pwrite(file, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done)), what);
  }
}

}  // namespace polder
