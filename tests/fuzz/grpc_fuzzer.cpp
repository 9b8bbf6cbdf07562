// Any stream from etcd is cut into messages whose fields lie inside them, or protozero refuses it.
#include <protozero/exception.hpp>

#include "control/client/grpc.hpp"
#include "harness.hpp"

using namespace polder;
using namespace polder::control;

namespace {

// As far as the client looks.
constexpr grpc::Field kLastField = 11;
constexpr int kDepth = 6;

void read_fields(grpc::Message message, int depth) {
  for (grpc::Field field = 1; depth > 0 && field <= kLastField; ++field) {
    message.number(field);
    for (const grpc::Message part : message.all(field)) {
      POLDER_ASSERT(part.bytes.begin() > message.bytes.begin() &&
                    part.bytes.end() <= message.bytes.end());
      fuzz::passes<protozero::exception>([&] { read_fields(part, depth - 1); });
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string_view stream = fuzz::text_of(data, size);
  while (const std::optional<grpc::Message> message = grpc::take_message(stream))
    fuzz::passes<protozero::exception>([whole = *message] { read_fields(whole, kDepth); });
  return 0;
}
