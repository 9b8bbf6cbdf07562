#pragma once

#include "model/frame.hpp"
#include "protocol/messages/control_messages.hpp"
#include "protocol/messages/copy_messages.hpp"
#include "protocol/messages/round_messages.hpp"
#include "protocol/observations/messages.hpp"
#include "protocol/seating.hpp"

namespace polder {

using LetterBody = std::variant<RoundMessage, Query, Answer, WantImage, Offer, Fetch, Pieces,
                                Mirrored, Report, Orders, Bulletin, ViewNews, Pulse, StandingBy,
                                Gone, Probe, AlsoSilent, Ending, ObservationMessage>;

// Enough of a machine to send to it.
struct Contact {
  Contact() = default;
  Contact(const Member& member) : id(member.id), address(member.address) {}  // NOLINT: a narrowing

  MachineId id{};
  std::string address;
  POLDER_FIELDS(id, address)
};

// The newest view that a machine knows of its own pod.
struct Postmark {
  Pod pod{};
  ViewNumber view{};
  POLDER_FIELDS(pod, view)
};

// Machine ids are never reused, so `to` also keeps out the frames of other runs.
struct Letter {
  Contact from;
  MachineId to{};
  std::uint64_t sequence = 0;  // of the sender's messages, to tell which report is the newest
  bool wants_reply = false;
  LetterBody message;
  Postmark postmark;       // a spare's is view 0 of pod 0, which is news to nobody
  ProbeTime probe_time{};  // the sender's
  POLDER_FIELDS(from, to, sequence, wants_reply, message, postmark, probe_time)
};

Frame seal(const Letter& letter);
Letter unseal(const Frame& frame);  // throws Malformed

// Throws Malformed if the letter names what this job does not have.
void inspect(const Letter& letter, const Shape& shape, const Seating& seating);

}  // namespace polder
