#pragma once

#include "model/frame.hpp"
#include "protocol/messages/control_messages.hpp"
#include "protocol/messages/copy_messages.hpp"
#include "protocol/messages/round_messages.hpp"
#include "protocol/observations/cause_messages.hpp"
#include "protocol/observations/messages.hpp"
#include "protocol/seating.hpp"

namespace polder {

struct Endpoint {
  MachineId id{};
  std::string address;
  POLDER_FIELDS(id, address)
};

// Enough of a machine to send to it.
struct Contact : Endpoint {
  Contact() = default;
  Contact(const Member& member) : Endpoint{member.id, member.address} {}  // NOLINT: a narrowing
  explicit Contact(Endpoint machine) : Endpoint(std::move(machine)) {}

  // The first hop of small letters, if they are routed. It does not travel: the sender of a routed
  // letter gets its last hop here, so that a reply goes back the same way.
  std::optional<Endpoint> via;
};

// A sealed letter on its way through a relay.
struct Enclosure {
  Endpoint to;
  std::string header;
  Blob attachments;
  POLDER_FIELDS(to, header, attachments)
};

struct Bundle {
  std::vector<Enclosure> letters;
  POLDER_FIELDS(letters)
};

using LetterBody = std::variant<RoundMessage, Query, Answer, WantImage, Offer, Fetch, Pieces,
                                Mirrored, Report, Orders, Bulletin, ViewNews, Pulse, StandingBy,
                                Gone, Probe, AlsoSilent, Ending, ObservationMessage, Bundle,
                                Forewarning, ReadingImage, CauseMessage, LinkWord, Overdue>;

// The newest view that a machine knows of its own pod.
struct Postmark {
  Pod pod{};
  ViewNumber view{};

  bool operator==(const Postmark&) const = default;
  POLDER_FIELDS(pod, view)
};

// Of a letter that goes directly and in the step lane, and else 0. In microseconds that wrap round.
struct TimeStamps {
  std::uint32_t sent = 0;
  std::uint32_t echo = 0;  // `sent` of the receiver's last such letter, plus the time since it came
  POLDER_FIELDS(sent, echo)
};

// Machine ids are never reused, so `to` also keeps out the frames of other runs.
struct Letter {
  Contact from;
  MachineId to{};
  std::uint64_t sequence = 0;  // of the sender's messages, to tell which report is the newest
  bool wants_reply = false;
  LetterBody message;
  Postmark postmark;  // a spare's is view 0 of pod 0, which is news to nobody
  TimeStamps stamps;
  std::uint64_t last_standing = 0;  // the sequence of its last report, orders or bulletin to `to`
  bool has_inflow = false;          // large frames from `to` are reaching it
  bool observes = false;            // as in Post
  bool is_kept_out = false;         // the sender, for a sickness
  bool does_disk_stand = false;     // the sender's
  POLDER_FIELDS(from, to, sequence, wants_reply, message, postmark, stamps, last_standing,
                has_inflow, is_kept_out, observes, does_disk_stand)
};

Frame seal(const Letter& letter);
Letter unseal(const Frame& frame);  // throws Malformed

// Throws Malformed if the letter names what this job does not have.
void inspect(const Letter& letter, const Shape& shape, const Seating& seating);

}  // namespace polder
