// Takes in the copies that other machines offer: images for the image store, publications for the
// publication store.
#pragma once

#include "protocol/rounds/seat_workers.hpp"
#include "protocol/saves/image_store.hpp"

namespace polder {

class CopyReceiver {
 public:
  // It follows the pod member's workers and orders as they change.
  CopyReceiver(Context& context, Copier& copier, PublicationStore& publication_store,
               LogSpiller& log_spiller, ImageStore& image_store,
               const std::map<Seat, SeatWorkers>& workers_by_seat, const Orders::Standing& orders)
      : context_(context),
        copier_(copier),
        publication_store_(publication_store),
        log_spiller_(log_spiller),
        image_store_(image_store),
        workers_by_seat_(workers_by_seat),
        orders_(orders) {}

  void receive(const Contact& from, Offer offer);
  void receive(const Contact& from, Pieces& pieces);
  void accept(const Contact& from, const Item& item, std::optional<Frame> frame);

 private:
  Context& context_;
  Copier& copier_;
  PublicationStore& publication_store_;
  LogSpiller& log_spiller_;
  ImageStore& image_store_;
  const std::map<Seat, SeatWorkers>& workers_by_seat_;
  const Orders::Standing& orders_;
};

}  // namespace polder
