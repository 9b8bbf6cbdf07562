// Any bytes decode as each kind of message and record, or are Malformed. What decodes can be
// encoded, and then comes back the same.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent/drill/network_faults.hpp"
#include "agent/output/kept_lines.hpp"
#include "agent/output/report.hpp"
#include "cli/remote/survey.hpp"
#include "cli/remote/transport/assignment.hpp"
#include "cli/remote/transport/messages.hpp"
#include "control/discovery/greeting.hpp"
#include "files/inputs/ledger/ledger.hpp"
#include "files/results/request_file.hpp"
#include "model/codec.hpp"
#include "os/ipc/envelope.hpp"
#include "os/net/connect.hpp"
#include "protocol/membership/offices.hpp"
#include "protocol/messages/letter.hpp"
#include "protocol/saves/image.hpp"
#include "protocol/store/store_letters.hpp"
#include "stencil/saved_form.hpp"
#include "worker/arrays/catalog.hpp"
#include "worker/loops/loop_stack.hpp"
#include "worker/rounds/boundaries.hpp"

using namespace polder;

namespace {

template <class T>
void check(const Frame& frame) {
  std::optional<T> value;
  try {
    value = decode<T>(frame);
    if constexpr (std::is_same_v<T, Letter>) {
      const Shape shape = Shape::parse("2x3");
      inspect(*value, shape, Seating(shape, shape.rank_count()));
    }
  } catch (const Malformed&) {
    if (!value) return;
  }
  const Frame first = encode(*value);
  const Frame second = encode(decode<T>(first));
  POLDER_ASSERT(first.header == second.header && first.attachments == second.attachments);
}

void check_report(const Frame& frame) {
  const Digest checksum = digest_of(std::as_bytes(std::span(frame.header)));
  parse_report(encode(checksum).header + frame.header);
}

// A type that is a part of one of these needs no entry.
constexpr std::array kChecks{
    // Between machines.
    check<Hello>, check<Letter>, check<store::Letter>, check<control::Greeting>,
    check<stencil::Planners::Note>,
    // Between a worker and its agent.
    check<Envelope>, check<FromWorker>, check<ToWorker>,
    // In the store.
    check<Volunteer>, check<Plan>, check<Opening>, check<Roll>, check<Offices>, check<Ending>,
    check<inputs::Ledger>,
    // In saves.
    check<Image>, check<DiskRecord>, check<SaveFile>, check<worker::Declaration>,
    check<worker::LoopFrame>, check<worker::Boundaries::Control>, check<stencil::SavedHeader>,
    // For the command.
    check_report, check<NetworkFaults>, check<remote::Assignment>, check<remote::Request>,
    check<remote::News>, check<remote::Survey>, check<results::Instructions>, check<LineOrigin>};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Piece piece = to_blob(std::vector<std::byte>(kMinAttachedBytes)).front();
  FuzzedDataProvider input(data, size);
  const auto check_one = input.PickValueInArray(kChecks);
  const Blob attachments(input.ConsumeIntegralInRange<std::uint8_t>(0, 2), piece);
  check_one({input.ConsumeRemainingBytesAsString(), attachments});
  return 0;
}
