// Makes boundaries out of rounds.
#pragma once

#include "worker/arrays/publisher.hpp"
#include "worker/collectives/fetches.hpp"
#include "worker/collectives/row_slices.hpp"
#include "worker/fields/field_writes.hpp"
#include "worker/rounds/early_writes.hpp"
#include "worker/rounds/on_demand.hpp"
#include "worker/rounds/pushed_cells.hpp"
#include "worker/rounds/round_carrier.hpp"
#include "worker/rounds/swap.hpp"

namespace polder::worker {

class Boundaries {
 public:
  // The part that a save holds in its control space.
  struct Control {
    Position position;
    Outbox outbox;
    std::vector<IdSet<core::ArrayId>> changed;  // by level: since their halos were last sent
    std::vector<std::size_t> published;         // by level: how many arrays the last round knew
    POLDER_FIELDS(position, outbox, changed, published)
  };

  // Across an arrive() above the pod. They end if they are those of an inner superstep.
  enum class Views : bool { kEnd, kStayOpen };

  Boundaries(AgentConnection& agent, Catalog& catalog);

  // `doing` is the claim, which all members must share. The three give the collectives' results to
  // their states.
  void pass(Level level, const std::string& doing, Collectives collectives,
            const Requests& requests = {});
  void arrive(Level level, const std::string& doing, Collectives collectives,
              const Requests& requests, const Excerpt& excerpt, Views views);
  void wait(Level level, const std::string& doing, const Requests& requests);
  void pass_last(const std::string& doing);
  void publish_again(const std::string& doing);  // a round of the job that carries nothing
  bool lacks_kinds() const;  // that the program reads, but the one that took the save did not
  void publish_new_kinds(const std::string& doing);
  void hold_transfers(bool holds) { holds_transfers_ = holds; }

  // Right after pass() at that level.
  void relayout(Level level, const std::string& doing, std::span<const Relayout> changes);

  // Around the two halves of one boundary. See core::Worker.
  void begin_swap(Level level, std::span<const core::Packet> packets, std::span<const int> sources);
  std::vector<core::Packet> end_swap();

  const Position& position() const { return control_.position; }
  bool split(Level level) const { return position()[level].sent != position()[level].passed; }
  bool published(core::ArrayId array, Level level) const {
    return index(array) <= control_.published[index(level)];
  }
  // Throws UsageError if the level's last round has published or offered no array of that kind.
  void require_published(core::ReadKinds kind, Level level, std::string_view name) const;
  bool may_read(const SharedArray& array) const { return (read_kinds_ & array.read_kind()) != 0; }
  bool publishes_fields() const { return on_demand_.has_partner(); }
  bool has_withheld_arrays() const { return on_demand_.has_withheld_arrays(); }
  bool may_split_pod() const { return has_split_pod_ || !has_passed_; }
  Publisher& publisher() { return publisher_; }
  PushedCells& pushed_cells() { return pushed_cells_; }
  Fields& fields() { return fields_; }
  FieldWrites& field_writes() { return field_writes_; }
  Outbox& outbox() { return control_.outbox; }
  SavePoint count_superstep(Level level);

  // Views are good until this changes.
  const std::uint64_t& view_clock() const { return view_clock_; }
  void open_view();  // before the tile does
  void expire_views() {
    ++view_clock_;
    has_open_views_ = false;
  }
  // Then an arrive() before it has been a boundary like any other to the inner levels.
  void open_inner_loop(Level level);
  void mark_changed(core::ArrayId array);  // so that its halos travel

  const Control& save(Snapshot& state);
  void restore(Control control, Snapshot& state);
  void take_over(Control control, const Snapshot& state);  // only its position and its lines

 private:
  // What a level keeps between sending a round and passing it.
  struct InFlight {
    Blob own_parcel;
    FrozenTiles frozen;  // only in a split boundary
    bool has_packets = false;
  };

  void commit_views();
  void show_open_views();
  void pass_inner_outward(Level level, const std::string& doing);
  void pass_inward(const std::string& doing);
  void send_outward(Level level, const std::string& doing, Collectives collectives,
                    const Requests& requests = {}, const Excerpt& excerpt = {}, bool last = false);
  void receive_outward(Level level, const std::string& doing, bool was_split,
                       const Requests& requests = {});
  void show_writes(Level level, const std::string& doing, const std::optional<Tally>& total,
                   FrozenTiles* frozen);
  void finish_requests(Level level, const std::string& doing, const Requests& requests,
                       FrozenTiles* frozen);
  bool serves_fields(Level level) const {
    return level == kJobLevel && fields_.are_open() && !swapping_;
  }
  void finish_fields(const std::string& doing, const Collectives& total, const Requests& requests,
                     FrozenTiles* frozen);
  Collectives further_round(Level level, const std::string& doing, Collectives own,
                            std::map<Rank, OutgoingBytes> records, FrozenTiles* frozen);
  void show_changes(Level level, const std::string& doing);
  // The tally's claim is still to be filled in.
  void send(Level level, const std::string& doing, Tally tally, Cargo cargo, bool closed);
  void publish(RoundCarrier::Part& part, FrozenTiles* frozen);
  bool publishes_with_rounds(Level level) const;
  bool is_plain_pod_round(Level level) const;  // not split here, and with mates
  bool may_close(Level level) const;
  bool has_peers(Level level) const {
    return agent_.shape().sizes[index(level)] > 1 || catalog_.traffic(level).has_own_halos;
  }

  std::optional<Tally> receive(Level level, const std::string& doing);  // an open round's total

  AgentConnection& agent_;
  Catalog& catalog_;
  const core::ReadKinds read_kinds_ = core::read_kinds;
  Publisher publisher_{agent_, catalog_, read_kinds_};
  PushedCells pushed_cells_{catalog_, agent_.shape(), agent_.rank()};
  ParcelPacker packer_{catalog_, agent_.allocator()};
  RoundCarrier carrier_{agent_};
  Fields fields_{agent_.rank()};
  Fetches fetches_{catalog_, fields_, agent_.allocator()};
  RowSlices slices_{catalog_, agent_.allocator(), agent_.rank()};
  FieldWrites field_writes_{fields_};
  Control control_;
  OnDemand on_demand_{agent_, catalog_, fields_, read_kinds_};
  std::vector<core::ReadKinds> published_kinds_;  // by level, in its last round
  std::vector<InFlight> in_flight_;
  Level changed_at_;  // the outermost level whose changes inner ones have yet to be shown
  IdSet<core::ArrayId> written_;     // in the last round that was received
  RoundCarrier::Received received_;  // like the next, kept for its capacity
  std::vector<Rank> sources_;
  EarlyWrites early_writes_;
  bool lands_early_ = false;  // during an arrive() above the pod
  bool splits_pod_ = false;   // during that too, and until the end of wait() at the pod's level
  bool splits_job_ = false;   // during its arrive()
  bool has_open_views_ = false;
  bool has_split_pod_ = false;  // like the next, since this process started
  bool has_passed_ = false;
  bool holds_transfers_ = false;
  std::optional<Level> swapping_;
  std::span<const core::Packet> outgoing_packets_;  // from begin_swap() to the end of arrive()
  IncomingPackets incoming_packets_;
  std::uint64_t view_clock_ = 0;
};

}  // namespace polder::worker
