// Everything that a program has declared, and the traffic that follows from it.
#pragma once

#include <deque>
#include <variant>

#include "worker/arrays/cell_lists.hpp"
#include "worker/arrays/held_mail.hpp"
#include "worker/arrays/id_set.hpp"
#include "worker/arrays/shared_array.hpp"

namespace polder::worker {

// One end of a standing copy between two tiles: part of a halo, or of a transfer.
struct Route {
  core::ArrayId array{};
  Box3 box;  // in this worker's tile or halo
  Rank peer{};
  bool halo = false;

  // Ghosts are a halo that has a list of cells in place of a box, and lands in private state.
  core::StateId ghosts{};
  std::span<const std::uint64_t> offsets;  // in the tile, or at the other end in that state

  bool is_of_ghosts() const { return ghosts != core::StateId{}; }
};

// What one level's rounds carry. The flags are the same on every worker.
struct Traffic {
  bool declared = false;  // there are halos or transfers
  bool has_halos = false;
  bool has_own_halos = false;          // a worker may be its own neighbour
  bool undeclared = false;             // there are open arrays or mailboxes
  IdSet<core::ArrayId> watched;        // arrays that others see, and that this level may write to
  bool transfers_show = false;         // a transfer lands in a watched array
  bool transfers_show_inside = false;  // or in one that inner levels watch
  std::vector<Route> outgoing;         // by peer, and then as declared, which both ends agree on
  std::vector<Route> incoming;         // as declared
  IdSet<Rank> sources;                 // of `incoming`, without this worker
};

struct Declaration {
  std::string what;  // such as "array 'heat'"
  std::uint64_t fingerprint = 0;
  std::string element;  // if the program's language has described it

  bool is_same_as(const Declaration& other) const {
    return fingerprint == other.fingerprint &&
           (element.empty() || other.element.empty() || element == other.element);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    std::string text = element.empty() ? what : what + '\0' + element;
    archive(text, fingerprint);
    const std::size_t end = text.find('\0');
    what = text.substr(0, end);
    element = end == std::string::npos ? "" : text.substr(end + 1);
  }
};

class Catalog {
 public:
  Catalog(const Shape& shape, Rank self) : shape_(shape), self_(self), traffic_(shape.depth()) {}

  core::ArrayId add_array(const core::ArraySpec& spec);
  void add_transfer(Level level, const core::TransferEnd& from, const core::TransferEnd& to);
  core::StateId add_state(std::string_view name, core::Element element, Bytes initial);
  core::MailboxId add_mailbox(std::string_view name, core::Element element, Access access);
  void describe_next_element(std::string description) { next_element_ = std::move(description); }
  void add_input(const std::string& path);

  // The first fetch into the list tells which cells its ghosts are.
  core::StateId add_ghosts(std::string_view name, core::ArrayId array, core::StateId saved_cells);
  bool holds_ghosts(core::StateId list) const { return ghosts_.contains(list); }
  void connect_ghosts(core::StateId list, const CellLists& cells);

  Relayout plan_relayout(core::ArrayId id, Level level, const core::LayoutOfPod& layout);
  // Returns the arrays' old tiles. The new ones are all zeros.
  std::vector<Tile> relayout(std::span<const Relayout> changes);
  std::uint64_t relayout_count() const { return relayout_count_; }
  // All layouts that differ from the declared ones. They can be restored only before the tiles.
  std::string save_layouts() const;
  void restore_layouts(std::string_view saved);

  // These throw UsageError for a handle that was never declared.
  SharedArray& operator[](core::ArrayId id);
  PrivateBytes& operator[](core::StateId id);
  HeldMail& operator[](core::MailboxId id);

  std::deque<SharedArray>& arrays() { return arrays_; }
  const std::vector<PrivateBytes>& states() const { return states_; }
  const Traffic& traffic(Level level) const { return traffic_[index(level)]; }
  bool mailbox_open_at(core::MailboxId id, Level level) const;
  const std::vector<Declaration>& declarations() const { return declarations_; }
  std::uint64_t fingerprint() const { return fingerprint_; }  // of all declarations

  void save(Snapshot& state, Allocator& allocator);
  void restore(Snapshot& state);

 private:
  struct Transfer {
    Level level{};
    core::TransferEnd from;
    core::TransferEnd to;
  };

  struct Ghosts {
    core::ArrayId array{};
    core::StateId saved_cells{};
    CellLists cells;
  };

  void record(std::string what, std::string_view details);
  void expect_halos(const SharedArray& array);
  void expect(const Transfer& transfer);
  void route_anew();
  Traffic& traffic_with(Rank peer) { return traffic_[index(shape_.level_between(self_, peer))]; }
  void route_halo(SharedArray& array);
  void route_ghosts(core::StateId list);
  void route(const Transfer& transfer);
  std::vector<Route> route_end(const Transfer& transfer, const core::TransferEnd& near,
                               const core::TransferEnd& far);
  std::string name_of(const Transfer& transfer);
  Pod pod_of(const core::TransferEnd& end);
  void add_incoming(Traffic& traffic, const Route& route) const;

  const Shape& shape_;
  Rank self_;
  std::deque<SharedArray> arrays_;
  std::vector<PrivateBytes> states_;
  std::vector<HeldMail> mailboxes_;
  std::vector<Access> mailbox_access_;
  std::vector<Traffic> traffic_;
  std::vector<std::variant<core::ArrayId, Transfer, core::StateId>> routed_;  // as declared
  std::map<core::StateId, Ghosts> ghosts_;
  std::uint64_t relayout_count_ = 0;
  std::vector<Declaration> declarations_;
  std::uint64_t fingerprint_ = 0;
  std::string next_element_;
};

}  // namespace polder::worker
