// How observed values travel to the disks before output is shown, and back to the workers in a
// resume. Whoever lacks an answer asks again.
//
//   seats -> their leader -> up the leaders' tree -> root -> the disks of seat 0's job save
#pragma once

#include <optional>
#include <variant>

#include "protocol/observations/cause_log.hpp"

namespace polder {
namespace cause {

// From the root, down the tree: each pod is to tell what it has observed from that ordinal on.
struct PollPods {
  std::map<Pod, std::uint64_t> from;
  POLDER_FIELDS(from)
};

// The same from a leader to the machines of its view.
struct PollSeats {
  ViewNumber view{};
  std::uint64_t from = 0;
  POLDER_FIELDS(view, from)
};

// All that some workers observed before `reached`, where the slowest of them is.
struct Fresh {
  Position reached;
  PodCauses causes;

  void extend(const Fresh& more) {
    causes.extend(more.causes);
    if (more.reached.ordinal() > reached.ordinal() && more.reached.ordinal() <= causes.until)
      reached = more.reached;
  }
  POLDER_FIELDS(reached, causes)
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

// From the root to a holder: its whole log, or what is beyond the holder's last receipt.
struct Shipment {
  std::uint64_t serial = 0;
  bool is_whole = false;
  CauseLog part;
  POLDER_FIELDS(serial, is_whole, part)
};

struct Receipt {
  std::uint64_t serial = 0;  // of the last shipment that has arrived
  std::optional<CauseExtent> synced;
  POLDER_FIELDS(serial, synced)
};

// To the root, for a worker that is about to show something: the log must go so far in its pod.
struct Await {
  Pod pod{};
  std::uint64_t until = 0;
  POLDER_FIELDS(pod, until)
};

struct Synced {
  std::uint64_t until = 0;
  POLDER_FIELDS(until)
};

// In a resume: from a member to its leader, and from a leader to the root.
struct WantPart {
  Pod pod{};
  POLDER_FIELDS(pod)
};

struct Part {
  PodCauses causes;
  POLDER_FIELDS(causes)
};

// In a resume, from the root to a machine that has the log.
struct WantLog {
  POLDER_NO_FIELDS
};

// The answer. A holder also sends it to a new root whose log is behind its own.
struct Log {
  CauseLog log;
  POLDER_FIELDS(log)
};

}  // namespace cause

struct CauseMessage {
  std::variant<cause::PollPods, cause::PollSeats, cause::OfSeats, cause::OfPod, cause::Shipment,
               cause::Receipt, cause::Await, cause::Synced, cause::WantPart, cause::Part,
               cause::WantLog, cause::Log>
      body;
  POLDER_FIELDS(body)
};

}  // namespace polder
