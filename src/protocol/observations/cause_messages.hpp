// How observed values travel to the disks before output is shown, and back to the workers in a
// resume. Whoever lacks an answer asks again.
//
//   seats -> their leader -> up the leaders' tree -> root -> the disks of seat 0's job save
#pragma once

#include <optional>
#include <variant>

#include "protocol/observations/arriving_log.hpp"

namespace polder {
namespace cause {

// From the root, down the tree: each pod is to tell what it has observed from that ordinal on.
struct PollPods {
  struct Want {
    std::uint64_t from = 0;
    std::uint32_t attempt = 0;  // a large answer is sent once for each

    bool operator==(const Want&) const = default;
    POLDER_FIELDS(from, attempt)
  };

  std::map<Pod, Want> wants;
  bool is_overdue = false;
  POLDER_FIELDS(wants, is_overdue)
};

// The same from a leader to the machines of its view.
struct PollSeats {
  ViewNumber view{};
  std::uint64_t from = 0;
  std::uint64_t room_bytes = 0;
  POLDER_FIELDS(view, from, room_bytes)
};

// All that some workers observed before `reached`, where the slowest of them is or was.
struct Fresh {
  Position reached;
  PodCauses causes;
  bool has_more = false;  // for which there was no room

  void extend(const Fresh& more) {
    causes.extend(more.causes);
    if (more.causes.until == causes.until) has_more = more.has_more;
    if (more.reached.ordinal() > reached.ordinal() && more.reached.ordinal() <= causes.until)
      reached = more.reached;
  }
  POLDER_FIELDS(reached, causes, has_more)
};

struct OfSeats {
  ViewNumber view{};
  Fresh fresh;
  POLDER_FIELDS(view, fresh)
};

struct OfPod {
  Pod pod{};
  Fresh fresh;
  POLDER_FIELDS(pod, fresh)
};

// In place of an OfPod that is asked for again, and behind it in the bulk lane. So if this comes
// and that has not, it was lost.
struct WasSent {
  Pod pod{};
  PollPods::Want want;
  POLDER_FIELDS(pod, want)
};

// From the root to a holder. With no part, it only asks for a receipt.
struct Shipment {
  std::uint64_t serial = 0;
  bool is_whole = false;  // the root knows of no log that the holder has synced
  CauseLogPart part;
  POLDER_FIELDS(serial, is_whole, part)
};

struct Receipt {
  std::uint64_t serial = 0;  // of the last shipment that has arrived
  CauseExtent arrived;
  std::optional<CauseExtent> synced;
  POLDER_FIELDS(serial, arrived, synced)
};

// For a worker that is about to show something: the log must go so far in its pod. It goes to the
// leader, which asks the root for all its machines. The answer comes back the same way.
struct Await {
  Pod pod{};
  std::uint64_t until = 0;
  bool is_for_root = false;
  POLDER_FIELDS(pod, until, is_for_root)
};

struct Synced {
  std::uint64_t until = 0;
  POLDER_FIELDS(until)
};

// In a resume: from a member to its leader, and from a leader to the root.
struct WantPart {
  Pod pod{};
  std::uint64_t from = 0;
  POLDER_FIELDS(pod, from)
};

struct Part {
  PodCauses causes;
  std::uint64_t end = 0;  // the `until` of the last part
  POLDER_FIELDS(causes, end)
};

// In a resume, from the root to a machine that has the log.
struct WantLog {
  CauseExtent after;
  POLDER_FIELDS(after)
};

// The answer. A holder also sends it to a new root whose log is behind its own.
struct Log {
  CauseLogPart part;
  POLDER_FIELDS(part)
};

}  // namespace cause

struct CauseMessage {
  std::variant<cause::PollPods, cause::PollSeats, cause::OfSeats, cause::OfPod, cause::Shipment,
               cause::Receipt, cause::Await, cause::Synced, cause::WantPart, cause::Part,
               cause::WantLog, cause::Log, cause::WasSent>
      body;
  POLDER_FIELDS(body)
};

}  // namespace polder
