#include "protocol/messages/letter.hpp"

#include <cmath>

#include "model/codec.hpp"

namespace polder {
namespace {

// Walks a decoded letter, so that the rest of the protocol can index by whatever it names.
class Inspector : public cereal::OutputArchive<Inspector> {
 public:
  Inspector(const Shape& shape, const Seating& seating)
      : OutputArchive(this), shape_(shape), seating_(seating) {}

  void check(const auto&) const {}
  void check(Rank rank) const { require(index(rank) < shape_.rank_count()); }
  void check(Seat seat) const { require(seating_.seats().contains(seat)); }
  void check(Pod pod) const { require(seating_.pods().contains(pod)); }
  void check(Level level) const { require(shape_.levels().contains(level) || level == kDetached); }
  void check(const Position& position) const { by_level(position.levels); }
  void check(const Save& save) const {  // only the program's start needs no state
    require(save.point.superstep > Superstep{} || save.position.ordinal() == 0);
  }
  void check(const JobDecisions& decisions) const { require(decisions.are_in_order()); }
  void check(const Summary& summary) const { by_level(summary.floors); }
  void check(const Orders& orders) const {
    by_level(orders.limits);
    if (orders.standing.save_at) in_shape(orders.standing.save_at->level);
    for (const SavePoint point : orders.standing.relief_at) in_shape(point.level);
  }
  void check(const ObservedValues& values) const {
    values.for_each([&](Rank rank, std::string_view) { check(rank); });
  }
  void check(const Lookup& lookup) const { in_shape(lookup.level); }
  void check(const Item& item) const {
    if (item.kind == Item::Kind::kFormerImage) in_shape(item.level);
  }
  void check(const Forewarning& warning) const { require(warning.item.kind == Item::Kind::kImage); }
  void check(const Report& report) const {
    by_level(report.floors);
    by_level(report.logged);
  }
  void check(const Strain& strain) const { require(std::isfinite(strain.share + strain.cost)); }
  void check(const MachineFigures& figures) const {
    require(std::isfinite(figures.waiting + figures.bytes_a_second));
  }
  void check(const Holdup& holdup) const { require(holdup.cause <= Cause::kDisk); }
  void check(const ViewNews& news) const {
    require(news.view.seats.size() == seating_.machine_count(news.pod));
  }
  void check(const RoundMessage& message) const {
    in_shape(message.level);
    const auto* batch = std::get_if<Batch>(&message.body);
    if (batch == nullptr) return;
    check(message.to);
    const Range<Rank> ranks = seating_.ranks(message.to);
    for (const Parcel& parcel : batch->parcels) require(ranks.contains(parcel.to));
  }

 private:
  static void require(bool holds) {
    if (!holds) throw Malformed("a letter does not fit this job");
  }
  void in_shape(Level level) const { require(level != kDetached); }
  void by_level(const auto& values) const { require(values.size() == shape_.depth()); }

  const Shape& shape_;
  const Seating& seating_;
};

// cereal calls this for every value, before it descends into it. The rest say where to stop.
template <class T>
void prologue(Inspector& inspector, const T& value) {
  inspector.check(value);
}

template <class T>
requires std::is_arithmetic_v<T>
void save(Inspector&, const T&) {}

template <class T>
void save(Inspector&, const cereal::BinaryData<T>&) {}

template <class T>
void save(Inspector&, const cereal::SizeTag<T>&) {}

template <class T>
void save(Inspector& inspector, const cereal::NameValuePair<T>& pair) {
  inspector(pair.value);
}

void save(Inspector&, const Piece&) {}

}  // namespace

Frame seal(const Letter& letter) {
  Frame frame = encode(letter);
  const auto* pieces = std::get_if<Pieces>(&letter.message);
  frame.is_dormant = pieces != nullptr && !pieces->is_awaited;
  return frame;
}

Letter unseal(const Frame& frame) { return decode<Letter>(frame); }

void inspect(const Letter& letter, const Shape& shape, const Seating& seating) {
  Inspector(shape, seating)(letter);
}

}  // namespace polder
