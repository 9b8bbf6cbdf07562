#include "worker/agent_line.hpp"

#include <functional>

#include "model/codec.hpp"
#include "model/read_size.hpp"

namespace polder::worker {
namespace {

constexpr std::chrono::milliseconds kAccountEvery{500};

}  // namespace

AgentLine::AgentLine(Port& port)
    : port_(port),
      start_(std::get<to_worker::Start>(port.receive())),
      started_(Time::clock::now()),
      last_account_(started_) {
  spent_.waiting.resize(shape().depth());
  if (Table* table = port.table()) {
    place_.emplace(*table, rank(), start_.crowded, spent_.waiting.back());
    place_->on_orders = [this] { receive_orders(); };
  }
}

void AgentLine::send(FromWorker message) {
  if (place_ && keeps_its_turn(message)) {
    const auto* part = std::get_if<from_worker::Send>(&message);
    const bool is_turn = part != nullptr && part->level == shape().pod_level();
    if (is_turn && !part->sources && post(*part)) return;
    place_->catch_up();
    if (is_turn) place_->stand_aside();
  }
  port_.send(std::move(message));
}

bool AgentLine::post(const from_worker::Send& part) {
  const Frame frame = encode(part);
  if (!fits_a_tray(frame)) return false;
  Tray tray = place_->begin(part.position, Tray::room_for(frame.header.size()));
  tray.add(Label::kMessage, bytes_in(frame.header));
  place_->post(tray);
  return has_posted_ = true;
}

void AgentLine::receive_one() {
  ToWorker message = port_.receive();
  if (auto* delivery = std::get_if<to_worker::Deliver>(&message)) {
    const std::pair key(delivery->level, delivery->round);
    deliveries_[key] = std::move(*delivery);
  } else if (auto* found = std::get_if<to_worker::Found>(&message)) {
    found_ = std::move(*found);
  } else if (const auto* demand = std::get_if<to_worker::Demand>(&message)) {
    ++orders_received_;
    on_demand(*demand);
  } else if (std::holds_alternative<to_worker::RoomToSave>(message)) {
    room_to_save_ = true;
    ++orders_received_;
  } else {
    const auto* order = std::get_if<to_worker::SaveAt>(&message);
    POLDER_ASSERT(order != nullptr);
    save_orders_.insert(*order);
    ++orders_received_;
  }
}

to_worker::Deliver AgentLine::await_delivery(Level level, Round round) {
  if (level == shape().pod_level() && std::exchange(has_posted_, false)) {
    const std::optional<Bytes> message = place_->delivery().find(Label::kMessage);
    if (message) return decode<to_worker::Deliver>(chars_in(*message));
  }
  const Stopwatch stopwatch(spent_.waiting[index(level)]);
  while (!deliveries_.contains({level, round})) receive_one();
  return std::move(deliveries_.extract({level, round}).mapped());
}

std::vector<Blob> AgentLine::look_up(std::vector<Lookup> lookups) {
  const Stopwatch stopwatch(spent_.reading);
  if (size_of(lookups).fits(kLargestRead)) return read(std::move(lookups));
  std::vector<Blob> answers(lookups.size());
  for (Instalment& instalment : cut_into_instalments(lookups)) {
    auto place = instalment.places.begin();
    for (Blob& part : read(std::move(instalment.lookups))) {
      std::ranges::move(part, std::back_inserter(answers[*place++]));
    }
  }
  return answers;
}

std::vector<Blob> AgentLine::read(std::vector<Lookup> lookups) {
  const std::size_t count = lookups.size();
  send(from_worker::Read{std::move(lookups)});
  while (!found_) receive_one();
  POLDER_ASSERT(found_->answers.size() == count);
  return std::exchange(found_, std::nullopt)->answers;
}

void AgentLine::receive_orders() {
  while (place_ && orders_received_ < place_->orders()) receive_one();
}

bool AgentLine::take_save_order(const SavePoint& point) {
  receive_orders();
  const bool ordered =
      save_orders_.contains({point, false}) || save_orders_.contains({point, true});
  save_orders_.erase(save_orders_.lower_bound({{point.level, {}}}),
                     save_orders_.upper_bound({point, true}));
  const auto every = start_.save_every.find(point.level);
  return ordered || (every != start_.save_every.end() && every->second > 0 &&
                     index(point.superstep) % every->second == 0);
}

// What the agent said while the worker saved, it said in ignorance of that save.
void AgentLine::note_saved(const SavePoint& point) {
  receive_orders();
  if (place_) place_->note_saved();
  ++saves_;
  room_to_save_ = false;
  if (point.level == kJobLevel)
    std::erase_if(save_orders_, std::mem_fn(&to_worker::SaveAt::unless_line));
}

// After two saves, the memory that the oldest leaves behind needs no long warning.
bool AgentLine::expects_save() const {
  return room_to_save_ && (saves_ < 2 || !save_orders_.empty());
}

bool AgentLine::account_due() const {
  return (place_ ? place_->agent_clock() : Time::clock::now()) - last_account_ >= kAccountEvery;
}

void AgentLine::send_account(std::optional<double> fraction_done) {
  last_account_ = Time::clock::now();
  spent_.total = last_account_ - started_;
  send(from_worker::Account{spent_, fraction_done});
}

}  // namespace polder::worker
