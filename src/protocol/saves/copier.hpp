// Copies frames between machines. The receiver pulls, a few megabytes at a time, and only the
// pieces that it does not hold already, so a page that has not changed never travels twice.
#pragma once

#include "protocol/context.hpp"
#include "protocol/saves/copy_window.hpp"

namespace polder {

class Copier {
 public:
  explicit Copier(Context& context) : context_(context) {}

  // Makes the frame's pieces findable by digest, for as long as something else keeps them alive.
  void remember(const Frame& frame);

  void offer(const Contact& to, const Item& item, const Frame& frame);
  // The same for a frame that lies in a file. No copy that this machine receives will rely on it.
  void lend(const Contact& to, const Item& item, const Frame& frame);
  void serve(const Contact& to, const Fetch& fetch);

  // Each returns the frame once it is whole.
  std::optional<Frame> receive(const Contact& from, Offer offer, Urgency urgency);
  std::optional<Frame> receive(const Pieces& pieces);

  // A transfer that has stalled is not: the next offer may take over from it.
  bool is_receiving(const Item& item) const;

  void abandon_if(const auto& is_useless) {
    std::erase_if(transfers_, [&](const auto& entry) { return is_useless(entry.first); });
  }
  bool is_idle() const { return transfers_.empty(); }
  void sweep();  // on every turn

 private:
  struct Transfer {
    Contact source;
    Offer offer;
    Urgency urgency{};
    CopyWindow copy_window;
    std::size_t next = 0;  // of the offer's digests, the first that is neither here nor asked for
    std::map<Digest, Time> asked;
    std::map<Digest, Piece> pieces;
    Time moved;
    std::uint64_t last_fetch = 0;  // of all that this machine has sent
    bool has_lost_pieces = false;
    Throttle marking;
  };

  using Index = std::map<Digest, std::weak_ptr<const Buffer>>;

  static Piece find(const Index& index, const Digest& digest);
  void send_offer(const Contact& to, const Item& item, const Frame& frame);
  bool is_moving(const Transfer& transfer) const;
  std::optional<Frame> proceed(Transfer& transfer);

  Context& context_;
  Index known_;
  Index lent_;
  std::map<Item, Transfer> transfers_;
  std::uint64_t fetches_ = 0;
  Throttle sweeping_;
};

}  // namespace polder
