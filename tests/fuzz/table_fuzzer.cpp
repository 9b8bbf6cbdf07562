// Workers post round buffers of any items, and write anywhere in their table. The agent must hear
// of their parts or of a failure, and stay within the table as it delivers.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/rounds/table_agent_side.hpp"
#include "worker/connection/table_worker_side.hpp"

using namespace polder;

namespace {

constexpr std::size_t kTableBytes = 32768;
constexpr std::size_t kMaxItemBytes = 256;
constexpr std::size_t kItems = 4;
constexpr std::size_t kTurns = 3;

class SleeplessTable : public Table {
 public:
  using Table::Table;
  void await(Counter&, const Condition&) override {}
  void wake(Counter&) override {}
  void ring() override {}
};

// Ranks 0 and 1 of a pod of three.
class FuzzedSeat {
 public:
  explicit FuzzedSeat(FuzzedDataProvider& input) : input_(input) {}

  // Returns whether the job goes on.
  bool turn() {
    for (worker::TableWorkerSide& place : places_) post(place);
    const bool overwritten = input_.ConsumeBool();
    if (overwritten) overwrite();
    if (input_.ConsumeBool()) agent_side_.tell_lead();
    agent_side_.collect();
    POLDER_ASSERT(overwritten || failed_ || parts_ == places_.size());
    if (failed_ || std::exchange(parts_, 0) < places_.size()) return false;
    try {
      deliver();
    } catch (const std::exception&) {
      POLDER_ASSERT(overwritten);  // the count of the table's used bytes was, so there is no room
    }
    return !overwritten;
  }

 private:
  std::span<std::byte> lay() {
    Table::lay(memory_->bytes, {Rank{0}, 2});
    return memory_->bytes;
  }

  void post(worker::TableWorkerSide& place) {
    constexpr std::array kLabels{Label::kClaim,       Label::kSources,  Label::kLines,
                                 Label::kCollectives, Label::kWrote,    Label::kAside,
                                 label_of(Rank{1}),   label_of(Rank{2})};
    RoundBuffer round_buffer =
        place.begin({{Progress{}}}, kItems * RoundBuffer::room_for(kMaxItemBytes));
    for (auto left = input_.ConsumeIntegralInRange<std::size_t>(0, kItems); left > 0; --left) {
      const Label label = input_.PickValueInArray(kLabels);
      round_buffer.add(label, bytes_in(input_.ConsumeRandomLengthString(kMaxItemBytes)));
    }
    place.post(round_buffer);
  }

  void overwrite() {
    do {
      const auto at = input_.ConsumeIntegralInRange<std::size_t>(0, kTableBytes / 8);
      const auto size = input_.ConsumeIntegralInRange<std::size_t>(1, 16);
      input_.ConsumeData(&memory_->bytes[at], size);
    } while (input_.ConsumeBool());
  }

  void deliver() {
    for (const Rank rank : table_.ranks()) {
      to_worker::Deliver delivery{.parcels = {{Rank{2}, rank, to_blob(bytes_in("a parcel"))}}};
      if (input_.ConsumeBool()) delivery.total.emplace();
      agent_side_.carry(rank, delivery);
    }
  }

  void hear(const FromWorker& message) {
    if (const auto* part = std::get_if<from_worker::Send>(&message)) parts_ += 1 + part->followers;
    failed_ = failed_ || std::holds_alternative<from_worker::Fail>(message);
  }

  struct Memory {
    alignas(64) std::array<std::byte, kTableBytes> bytes{};
  };

  FuzzedDataProvider& input_;
  std::unique_ptr<Memory> memory_ = std::make_unique<Memory>();  // alone, so overruns show
  SleeplessTable table_{lay()};
  Shape shape_{{3}};
  std::size_t parts_ = 0;
  bool failed_ = false;
  TableAgentSide agent_side_{table_, shape_, heap(),
                             [this](Rank, const FromWorker& said) { hear(said); }};
  Duration waiting_{};
  std::array<worker::TableWorkerSide, 2> places_{
      {{table_, shape_, Rank{0}, false, waiting_}, {table_, shape_, Rank{1}, false, waiting_}}};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  FuzzedSeat seat(input);
  for (std::size_t turn = 0; turn < kTurns && seat.turn(); ++turn) {
  }
  return 0;
}
