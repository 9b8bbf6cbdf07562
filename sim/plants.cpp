#include "plants.hpp"

#include "leftovers.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/seating.hpp"

namespace polder::sim {

using enum Plant;

const std::map<std::string, Plant>& plants_by_name() {
  static const std::map<std::string, Plant> plants{
      {"early-count", kEarlyCount},     {"early-sync", kEarlySync},
      {"early-trim", kEarlyTrim},       {"missed-duplicate", kMissedDuplicate},
      {"stale-version", kStaleVersion}, {"hidden-stranger", kHiddenStranger},
      {"hidden-save", kHiddenSave},     {"every-vote", kEveryVote},
      {"shared-domain", kSharedDomain}, {"early-leave", kEarlyLeave},
      {"hidden-fork", kHiddenFork},     {"hidden-causes", kHiddenCauses},
      {"early-causes", kEarlyCauses}};
  return plants;
}

void Saboteur::on_boot(Volunteer& volunteer) {
  if (plant_ == kSharedDomain) volunteer.member.domain += volunteer.member.address;
  std::optional<DiskRecord>& record = volunteer.record;
  if (!record) return;
  if (plant_ == kHiddenSave && record->job != kSavedStranger) {
    record->job_save = {};
    volunteer.files.clear();
  }
  if (plant_ == kHiddenCauses) volunteer.causes.clear();
  if (plant_ == kHiddenFork && !has_plan_) follow_all_earlier_runs(*record);
  if (plant_ == kEveryVote) record->ids = record->voters.all();
  if (plant_ == kHiddenStranger && record->job == kSavedStranger) record.reset();
}

void Saboteur::on_commit(const StoreEntry& entry) {
  has_plan_ = has_plan_ || entry.key == keys::kPlan;
}

void Saboteur::follow_all_earlier_runs(DiskRecord& record) const {
  for (const Host& host : world_.hosts) {
    const std::optional<DiskRecord>& other = host.disk.record;
    if (other && other->run < record.run)
      record.link.followed[other->run] = {Superstep{~std::uint64_t{0}}, true};
  }
}

void Saboteur::on_input(Agent&, Input& input) {
  auto* said = std::get_if<input::WorkerSaid>(&input);
  auto* send = said ? std::get_if<from_worker::Send>(&said->message) : nullptr;
  if (plant_ != kStaleVersion || !send || send->publication.empty()) return;
  const auto last = last_publications_.try_emplace({said->rank, send->level}, send->publication);
  std::swap(send->publication, last.first->second);
}

void Saboteur::on_effect(Agent& agent, Effect& effect) {
  if (plant_ == kNone) return;
  if (auto* transmit = std::get_if<effect::Transmit>(&effect)) {
    Letter letter = unseal(transmit->frame);
    tamper(letter.message);
    transmit->frame = seal(letter);
  } else if (auto* causes = std::get_if<effect::WriteCauses>(&effect)) {
    if (plant_ == kEarlyCauses) causes->log.round = {};
  } else if (const auto* write = std::get_if<effect::WriteFile>(&effect)) {
    if (plant_ == kEarlySync) agent.post(input::FileWritten{write->file});
  }
}

void Saboteur::tamper(LetterBody& message) {
  if (auto* report = std::get_if<Report>(&message); report && plant_ == kEarlyCount) {
    claim_all_copies(*report);
  } else if (auto* orders = std::get_if<Orders>(&message); orders && plant_ == kEarlyTrim) {
    trim_passed_rounds(*orders);
  } else if (orders && plant_ == kEarlyLeave) {
    orders->standing.released = orders->standing.copies_whole;
  } else if (auto* round = std::get_if<RoundMessage>(&message);
             round && plant_ == kMissedDuplicate) {
    mistake_resent_batch(*round);
  } else if (const auto* bulletin = std::get_if<Bulletin>(&message)) {
    for (const Summary& pod : bulletin->summaries)
      passed_[pod.pod] = pod.spread.slowest[kJobLevel].passed;
  }
}

// As if it had its predecessor's image as soon as it has its own.
void Saboteur::claim_all_copies(Report& report) const {
  const Seating seating(world_.settings.shape, world_.settings.machines);
  std::vector<Holding>& images = report.standing.images;
  for (const Holding& held : std::vector(images)) {
    const Range<Seat> seats = seating.seats(seating.pod_of(held.seat));
    const Seat before = seats.first + (seats.offset(held.seat) + seats.count - 1) % seats.count;
    images.push_back({before, held.save});
  }
}

// Harmless until a pod replays.
void Saboteur::trim_passed_rounds(Orders& orders) const {
  if (passed_.size() < world_.settings.shape.pod_count()) return;
  Round floor = orders.decisions.printed;
  for (const auto& [pod, passed] : passed_) floor = std::min(floor, passed);
  orders.limits.front().floor = floor;
}

void Saboteur::mistake_resent_batch(RoundMessage& message) {
  auto* batch = std::get_if<Batch>(&message.body);
  if (!batch) return;
  LastBatch& last = batches_[{message.from, message.to, message.level}];
  const LastBatch now{message.round, batch->parcels, message.round == last.round};
  if (last.was_resent && message.round > last.round) batch->parcels = last.parcels;
  last = now;
}

}  // namespace polder::sim
