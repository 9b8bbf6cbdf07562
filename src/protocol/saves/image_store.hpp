// The images that this machine holds, in memory and on its disk. It works out which it should hold
// and fetches those that it lacks. That one rule copies a new save, restores a replacement, and
// repairs the copies after a crash.
#pragma once

#include "protocol/saves/copier.hpp"
#include "protocol/saves/image_search.hpp"
#include "protocol/saves/save_files.hpp"

namespace polder {

class ImageStore {
 public:
  // A spare has no pod, and so no duties.
  ImageStore(Context& context, Copier& copier, std::optional<Pod> pod,
             const std::vector<SaveFile>& files);

  // A save that this machine has just taken. Its partner is offered it at once, and so need not
  // wait for the pod's slowest seat, and then for the leader. But a host that delivers results
  // withholds it until `release`, or until a new view moves the seat.
  void keep(Seat seat, const Image& image);
  void release(SavePoint point);
  void expect(const Item& item, MachineId from);  // such an offer has come
  void keep(const Item& item, Frame frame);
  bool holds(const Item& item) const { return images_.contains(item); }
  std::optional<Image> image(const Item& item) const;  // if it is in memory
  bool is_seeking(const Item& item) const;             // and would take an offer of it now

  // The image, or else nothing and a search for it has begun. Call it until it comes.
  std::optional<Image> fetch(Seat seat, const Save& save, const Orders::Standing& orders);
  bool is_fetching() const;  // something is on its way, from a peer, a disk or its dormant form
  void note_reading(const Item& item);  // a holder that was asked is doing that

  void follow(const Orders::Standing& orders);
  void note_new_view();

  // Call it with a view's first orders. A save that a crash has left incomplete is of no use, and
  // would lie in memory beside the next. But the seats that go on will not make their parts again.
  void drop_torn(const Orders::Standing& orders, const std::set<Seat>& going_on = {});

  void serve(const Contact& asker, const Item& item);
  void note_use(const Item& item);
  void note_read(input::FileRead read);
  SaveFiles& files() { return files_; }
  // As the job halts: what it holds of its pod, from the base on. This needs no other machine.
  void write_own_saves(const Save& base, bool can_replay);

  std::vector<Holding> holdings(const Save& base) const;
  Condition condition() const;
  // Of the job save, and of the next if another disk may have a part of that.
  bool has_its_files() const;

 private:
  struct Held {
    Save save;
    Frame frame;
    Time lent_until{};         // read from the disk for somebody else
    bool is_in_place = false;  // its pieces are a mapped file
    bool is_withheld = false;
  };

  void hold(const Item& item, Save save, Frame frame);
  void offer_to_holders(const Item& item);
  void seek(const Item& item, const Orders::Standing& orders, bool is_repair = false);
  bool regroup(const Item& item, const Orders::Standing& orders);
  void complain(const input::FileRead& read);
  void renew_loan(const Item& item);
  bool waits_its_turn(const Item& item, const ImageSearch& search) const;
  SaveFiles::Reading& read(const Item& item);
  void copy_stock(const Orders::Standing& orders);
  void store(Superstep line, const Orders::Standing& orders);
  std::optional<SaveFile> missing_fallback() const;  // the first that it has yet to sync
  void store_fallback(const Orders::Standing& orders);
  bool is_own_image(const Item& item) const;  // of a seat of this pod
  bool is_third(Seat seat) const;             // this machine keeps no copy of it in memory
  bool has_synced(Seat seat, Superstep line) const;
  bool has_stored(Superstep line) const;
  void drop_unneeded(const Orders::Standing& orders);

  Context& context_;
  Copier& copier_;
  std::optional<Pod> pod_;
  SaveFiles files_;
  Position base_;                 // as of the last orders
  std::optional<Time> woken_;     // when it last left an image half awake
  std::optional<Time> promised_;  // when a holder last said that it was reading one
  std::vector<Seat> memory_duties_;
  std::vector<Seat> file_duties_;  // third copies first
  std::map<Item, Held> images_;
  std::set<SavePoint> delivering_;  // for which a `release` will come
  std::map<Item, ImageSearch> searches_;
};

}  // namespace polder
