// Sends messages, and remembers who has been heard from and who owes an answer.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "protocol/io.hpp"
#include "protocol/messages/bundler.hpp"
#include "protocol/messages/waits.hpp"

namespace polder {

// Small messages stay out of the bulk lane, where they could wait behind a save.
Lane lane_for(std::size_t bytes);

// A pod's halos must not wait behind a save, but a region is worth the bulk lane's stripes.
Lane lane_for_round(std::size_t bytes, bool in_pod);

class Post {
 public:
  Post(const Member& self, const Time& now, std::vector<Effect>& effects, Duration bundle_beat)
      : self_(self), now_(now), effects_(effects), bundler_(bundle_beat) {}

  void send(const Contact& to, LetterBody message, Lane lane = Lane::kStep);

  // The same, and the receiver shows that it lives even if it has nothing to say.
  void ask(const Contact& to, LetterBody message);

  // Has the receiver answer, and holds no silence against it.
  void sound(const Contact& to) { dispatch(to, Pulse{}, Lane::kStep, true); }

  // As a relay.
  void forward(Enclosure letter);

  // Routed letters leave only through this. Call it after each turn, and when it is next due.
  void send_bundles();
  std::optional<Time> next_bundles_due() const { return bundler_.next_due(); }

  // Calls those who owe an answer that is no longer asked for, until the question lapses. Or a
  // machine that is back could not show it, and its next silence would be added to the last.
  void follow_up(const std::function<bool(MachineId)>& matters);

  void set_postmark(Postmark postmark) { postmark_ = postmark; }
  void keep_out_until(Time time) { kept_out_until_ = time; }
  Duration exclusion_left() const { return std::max(kept_out_until_, now_) - now_; }
  void set_disk_stands(bool stands) { does_disk_stand_ = stands; }
  bool does_disk_stand() const { return does_disk_stand_; }

  // So far.
  struct RoundTrips {
    std::uint64_t count = 0;
    double seconds = 0;
    double squares = 0;
  };
  RoundTrips round_trips(MachineId id) const;

  struct Census {
    std::size_t heard = 0;
    std::size_t standing = 0;  // of those, the ones whose disks stand
  };
  Census census(Duration span) const;

  // Whether anything here may rest on an observed value. Every letter says so, and so this is known
  // before any effect of such a value arrives.
  bool observes() const { return observes_; }
  void note_observing() { observes_ = true; }

  // Messages to this machine itself take no detour.
  std::optional<Letter> take_own();

  // Notes a sign of life. False if the letter was meant for an earlier agent at this address.
  bool accept(const Letter& letter);

  // Bytes of a large frame are a sign of life too: on a narrow link, letters wait behind them.
  void note_inflow(const std::string& address);

  // False if a later report, orders or bulletin of that sender came first.
  bool is_newest(const Letter& letter);

  void mark_gone(MachineId id);
  void mark_refused(const std::string& address);

  std::optional<Time> last_heard(MachineId id) const;
  bool heard_within(MachineId id, Duration span) const;
  Time last_heard_anybody() const { return last_heard_anybody_; }
  bool is_gone(MachineId id) const;      // for certain, and its memory with it
  bool is_kept_out(MachineId id) const;  // likewise
  bool shares_view(MachineId id) const;  // likewise, with this machine

  bool owes_answer(MachineId id) const;  // it has been asked, and has not been heard since
  Duration silence(MachineId id) const;  // since it began to owe one, until that question lapses
  // For how long the machine has been asked again and again without an answer.
  Duration unanswered(MachineId id) const;
  std::vector<MachineId> unanswered_for(Duration span) const;  // also if it says other things

  void forget_idle_peers();

  Waits& waits() { return waits_; }

 private:
  struct Peer {
    Contact contact;  // the direct way
    Time used;
    std::optional<Time> heard;
    std::optional<Time> first_asked;
    Time last_asked;
    bool was_asked_directly = false;  // since then. No answer by a relay vouches for that link
    std::uint64_t newest = 0;
    // The sequence numbers of the last reports, orders or bulletins.
    std::uint64_t standing_sent = 0;
    std::uint64_t standing_heard = 0;
    std::uint64_t standing_missed = 0;
    std::optional<Postmark> postmark;
    std::optional<std::uint32_t> clock_ahead;  // its last stamp, less the stamp of when that came
    std::uint64_t newest_stamped = 0;
    RoundTrips round_trips;
    bool is_kept_out = false;
    bool does_disk_stand = false;
    bool gone = false;
  };

  Peer& peer(const Endpoint& machine);
  void note_stamps(Peer& sender, const Letter& letter);
  void note_progress(Peer& sender, const Letter& letter);
  void dispatch(const Contact& to, LetterBody message, Lane lane, bool wants_reply);

  Contact self_;
  Postmark postmark_;
  bool observes_ = false;
  bool does_disk_stand_ = false;
  const Time& now_;
  std::vector<Effect>& effects_;
  Bundler bundler_;
  Waits waits_{now_};
  std::uint64_t sequence_ = 0;
  std::deque<Letter> own_;
  std::unordered_map<MachineId, Peer> peers_;
  Time last_heard_anybody_ = now_;
  Time kept_out_until_ = now_;
};

}  // namespace polder
