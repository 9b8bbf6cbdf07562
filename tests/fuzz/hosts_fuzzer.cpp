// Any text is read as a list of hosts, an address and a shape, or refused with a UsageError.
#include "cli/remote/hosts.hpp"
#include "control/ports.hpp"
#include "harness.hpp"
#include "model/shape.hpp"
#include "os/net/address.hpp"
#include "polder/error.hpp"

using namespace polder;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(fuzz::text_of(data, size));
  fuzz::passes<UsageError>([&] {
    for (const remote::Host& host : remote::parse_host_file(text, "hosts")) {
      // ssh would take a dash for an option.
      POLDER_ASSERT(!host.name.empty() && host.name[0] != '-' && !host.user.starts_with('-'));
      POLDER_ASSERT(host.slots != 0U);
    }
  });
  std::string address;
  if (fuzz::passes<UsageError>([&] { address = control::complete_address(text); }))
    POLDER_ASSERT(parse_address(address) && control::complete_address(address) == address);
  std::string shape;
  if (fuzz::passes<UsageError>([&] { shape = Shape::parse(text).text(); }))
    POLDER_ASSERT(Shape::parse(shape).text() == shape);
  return 0;
}
