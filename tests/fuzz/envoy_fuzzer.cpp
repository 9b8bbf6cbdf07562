// A keeper, an envoy or a follower takes any letters about the store, at any pace, and sends only
// letters that can be read.
#include "harness.hpp"
#include "protocol/store/store_access.hpp"

using namespace polder;
using namespace polder::store;

namespace {

constexpr StoreId kStore{1};

struct Turn {
  std::uint8_t tenths_of_a_second = 0;
  Letter letter;
  POLDER_FIELDS(tenths_of_a_second, letter)
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::vector<std::string> block{"a", "b", "c", "d", "k"};
  Decoder input(fuzz::text_of(data, size), {});
  const std::string& self = block[fuzz::next<std::uint8_t>(input).value_or(0) % block.size()];
  Time now;
  StoreAccess access({MachineId{1}, self, block}, now);
  if (self == "k") {
    access.try_store(kStore, {"k", "l", "m"});
    access.take_own_news(kStore, Revision{1}, {});
  }
  while (const std::optional<Turn> turn = fuzz::next<Turn>(input)) {
    now += turn->tenths_of_a_second * std::chrono::milliseconds(100);
    access.receive(seal(turn->letter), now);
    const StoreAccess::Output output = access.advance(now);
    for (const StoreAccess::Sealed& letter : output.letters) unseal(letter.frame);
    for (const Call& call : output.for_own_member) access.take_own_reply({call.id});
    for (const auto& answer : output.answers) answer();
    if (!output.has_joined) continue;
    const auto ignore = [](const auto&) {};
    access.transact({.put = {{"key", "value"}}}, ignore, now);
    access.list("key", ignore, now);
  }
  return 0;
}
