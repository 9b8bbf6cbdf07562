// One seat's rounds at one level: gathers its workers' parts, logs and sends them, and delivers
// what comes back. Above the pod it outlives rollbacks, since other pods may replay from its log.
#pragma once

#include "protocol/rounds/barrier.hpp"
#include "protocol/rounds/inbox.hpp"
#include "protocol/rounds/publication_store.hpp"

namespace polder {

class Exchange {
 public:
  Exchange(Context& context, PublicationStore& publication_store, Seat seat, Level level);

  // The workers are gone. Until they start again, whatever comes is kept.
  void stop();
  void start(const Progress& progress, Round horizon, Log saved);

  void take(from_worker::Send part);
  void receive(const Contact& sender, RoundMessage message);

  // The round that the workers have sent and not yet been given, if any.
  std::optional<Round> outstanding() const;
  Round delivered() const { return delivered_; }
  void deliver_if_ready();

  // A seat is counted only once its partner can answer reads for it.
  void release_mirrored_counts();

  // The total of a round, whether or not the workers wait for it.
  const Count* total(Round round);

  void chase();
  void trim(Round floor);

  // Within the pod, a round is freed as soon as a mate has passed it, unless this keeps it until
  // the floor.
  void keep_passed_rounds(bool keeps) { keeps_passed_rounds_ = keeps; }
  // Whether mates that replay the pod's rounds after this one would get all that they need.
  bool can_repeat_after(Round round) const { return std::max(floor_, unrepeatable_) <= round; }
  void note_unrepeatable(Round round) { unrepeatable_ = std::max(unrepeatable_, round); }
  bool has_freed_in_replay(Round round) const { return round <= std::min(released_, horizon_); }
  void note_mates_start_again();

  bool is_behind() const { return sent_ < horizon_; }  // others have long had its next round
  Round floor() const { return floor_; }
  Round last_logged() const { return log_.empty() ? floor_ : log_.rbegin()->first; }
  bool logs_before(Round round) const { return !log_.empty() && log_.begin()->first < round; }
  std::uint64_t log_bytes() const { return log_bytes_; }
  std::uint64_t log_bytes_before(Round round) const;
  std::uint64_t published_bytes() const { return published_bytes_; }  // part of those
  std::uint64_t largest_entry_bytes() const { return largest_entry_bytes_; }
  std::uint64_t largest_publication_bytes() const { return largest_publication_bytes_; }
  std::uint64_t bookkeeping_bytes() const;  // the part of log_bytes that is in no piece
  Blob logged_pieces() const;
  void replace_pieces(const Replacer& replace);
  Log log_through(Round round) const { return {log_.begin(), log_.upper_bound(round)}; }

 private:
  std::optional<LogEntry> combine_parts();
  void seal_round();
  void record(Round round, LogEntry entry);
  void charge_bookkeeping(Round round, const Tally& gathered);
  void await_round();
  void contribute_if_due(Round round);
  void send_batch(Seat to, Round round);
  void ask_for_batch(Seat source, Round round, bool again);
  void answer(const Contact& sender, const RoundMessage& question, const WantBatch& want);
  void accept(Seat from, Round round, Batch batch);
  std::optional<std::vector<Seat>> missing_sources() const;
  void deliver(const LogEntry& entry);
  void release(Round round);
  void free_parcels(LogEntry& entry, Batch& batch);
  bool may_route(const LogEntry& entry) const { return !in_pod_ && !entry.sources; }
  bool is_replaying() const { return horizon_ > Round{} && sent_ <= horizon_ + 1; }

  Context& context_;
  PublicationStore& publication_store_;
  Seat seat_;
  Level level_;
  bool in_pod_;
  Range<Rank> ranks_;
  RoundPost post_;
  Barrier barrier_;

  Round sent_{};
  Round delivered_{};
  Round horizon_{};
  Round floor_{};
  Round released_{};
  Round unrepeatable_{};
  bool keeps_passed_rounds_ = false;
  Round outlasted_{};  // up to here, a total may rest on what mates sent before a rollback
  std::vector<from_worker::Send> parts_;  // of round sent_ + 1

  Log log_;
  std::uint64_t log_bytes_ = 0;
  std::uint64_t largest_entry_bytes_ = 0;
  std::uint64_t largest_publication_bytes_ = 0;
  std::map<Round, std::uint64_t> published_;
  std::uint64_t published_bytes_ = 0;
  std::map<Round, std::uint64_t> bookkeeping_;  // counted in log_bytes_, beyond the entries' own
  std::map<Round, std::set<Seat>> askers_;      // for batches that are not made yet
  std::set<Round> unmirrored_;                  // rounds whose count waits for the partner
  std::uint64_t withheld_bytes_ = 0;            // the most of any worker, in the outstanding round
  std::optional<Time> late_at_;  // when to have those of the delivered round published

  Inbox inbox_;
  std::map<Seat, std::uint32_t> attempts_;  // how often each source has been asked to send again
  bool asked_ = false;                      // in the outstanding round
  Time first_asked_;
  Router::Corner corner_{};
  Throttle asking_;
};

}  // namespace polder
