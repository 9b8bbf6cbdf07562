#include "moment.hpp"

#include "protocol/messages/letter.hpp"

namespace polder::sim {

Moment::Moment(Random& random) {
  constexpr std::array kKinds{std::variant_size_v<Input>, std::variant_size_v<Effect>,
                              std::variant_size_v<FromWorker>, std::variant_size_v<LetterBody>};
  family_ = random.one_of({Family::kInput, Family::kEffect, Family::kEffect, Family::kWorkerMessage,
                           Family::kPeerMessage, Family::kPeerMessage, Family::kPeerMessage});
  kind_ = random.below(kKinds[index(family_)]);
  left_ = random.between(1, std::uint64_t{1} << random.below(6));
}

bool Moment::hits(const Input& input) {
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  return count(Family::kInput, input.index()) ||
         (said && count(Family::kWorkerMessage, said->message.index()));
}

bool Moment::hits(const Effect& effect) {
  const auto* transmit = std::get_if<effect::Transmit>(&effect);
  if (!transmit || family_ != Family::kPeerMessage) return count(Family::kEffect, effect.index());
  return count(Family::kPeerMessage, unseal(transmit->frame).message.index());
}

bool Moment::count(Family family, std::size_t kind) {
  return family == family_ && kind == kind_ && --left_ == 0;
}

}  // namespace polder::sim
