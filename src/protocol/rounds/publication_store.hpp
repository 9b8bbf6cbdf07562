// The publications that this machine can answer reads from: its own seats', and those that it
// mirrors as a partner, so that other pods read on while their owner is silent.
#pragma once

#include "protocol/rounds/log_spiller.hpp"
#include "protocol/saves/copier.hpp"
#include "protocol/saves/image.hpp"

namespace polder {

class PublicationStore {
 public:
  PublicationStore(Context& context, Copier& copier) : context_(context), copier_(copier) {}

  // Returns how many of its bytes the seat's previous publication and last line do not share.
  std::uint64_t publish(Seat seat, Level level, Round round, Publication publication);

  // A save turns a tile's patches into whole pages, which the next publication shares. If those
  // counted as log, each line would call for the next, and that would free nothing.
  void note_line(Seat seat, const Blob& pieces);
  std::uint64_t bytes_shared_with_lines(Seat seat) const;  // which may outlast those

  // Adds to what the owner has published in a round of its pod, or late in one of the job. A late
  // publication is mirrored, but nobody waits for that, and it is in no log or save.
  void add(Rank owner, from_worker::Reveal reveal);
  const Version* find(const Lookup& lookup) const;  // or null

  // True too if there is nothing to mirror, or nobody to do so.
  bool is_mirrored(Seat seat, Level level, Round round) const;
  void keep_mirrored();
  void note_mirrored(const Item& item, MachineId holder);

  // After a view change, whoever has a publication that other pods may be reading hands it to the
  // seat's holders. A replay would bring it back too, but they would wait for that at the next
  // crash.
  void note_new_view();
  bool has_handed_on() const;

  bool holds(const Item& item) const { return entries_.contains(item); }
  void mirror(const Item& item, const Frame& frame, MachineId sender);

  // A copy from another machine answers reads at once. It is an arrival until the seat's log has
  // made room for it, since it comes at any moment and the workers may send at any moment.
  bool has_arrivals(Seat seat) const;
  void admit_arrivals(Seat seat);
  bool has_later_than(Seat seat, Level level, Round round) const;

  // Readers who have passed `floor` still read that round's publication, but no earlier one.
  void trim(Seat seat, Level level, Round floor);

  // Those of rounds `first` to `last`.
  std::map<Round, Publication> collect(Seat seat, Level level, Round first, Round last) const;

  // The pieces that are kept only for replays: the seat's newest publications no longer have them.
  enum class Arrivals : bool { kLeftOut, kIncluded };
  Blob superseded_pieces(Seat seat, Arrivals arrivals = Arrivals::kIncluded) const;
  void replace_pieces(const Replacer& replace);

 private:
  using Line = std::vector<std::weak_ptr<const Buffer>>;

  struct Entry {
    Publication publication;
    std::vector<MachineId> also_on;
    bool is_to_hand_on = false;
    Throttle offering;
    std::uint64_t line_bytes = 0;
  };

  const Version* find_in(const Item& item, const Lookup& lookup) const;
  void drop_late_before(Seat seat, Round round);
  std::uint64_t fresh_bytes(const Item& item, const Line& line) const;
  std::vector<Member> missing_mirrors(const Item& item, const Entry& entry) const;
  void offer_if_due(const Item& item, Entry& entry);

  Context& context_;
  Copier& copier_;
  std::map<Item, Entry> entries_;
  std::set<Item> arrivals_;
  std::map<Seat, Line> lines_;
  Throttle checking_;
};

}  // namespace polder
