// What machines tell each other on the way to and from the control store.
#pragma once

#include <optional>
#include <variant>

#include "model/frame.hpp"
#include "model/store.hpp"

namespace polder::store {

// Counts all changes to a store.
enum class Revision : std::uint64_t {};

struct Change {
  StoreEntry entry;
  Revision revision{};
  POLDER_FIELDS(entry, revision)
};

// Makes a transaction safe to send many times, and by several ways. For each slot of each caller,
// the store keeps the sequence number and the outcome of the last transaction. A copy that finds
// its own number there, or a later one, does nothing.
struct Ticket {
  MachineId caller{};
  std::uint32_t slot = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const Ticket&) const = default;
  POLDER_FIELDS(caller, slot, sequence)
};

struct Write {
  Ticket ticket;
  Transaction transaction;
  POLDER_FIELDS(ticket, transaction)
};

struct Listing {
  std::string prefix;
  POLDER_FIELDS(prefix)
};

enum class CallId : std::uint64_t {};  // chosen anew at each hop

struct Call {
  CallId id{};
  std::variant<Write, Listing> request;
  POLDER_FIELDS(id, request)
};

struct Reply {
  CallId id{};
  bool applied = false;             // of a write
  std::vector<StoreEntry> entries;  // of a listing
  POLDER_FIELDS(id, applied, entries)
};

// What a machine can do for those who follow it.
enum class Reach : std::uint8_t {
  kNone,
  kEnvoy,   // it hears a keeper
  kKeeper,  // its own member of the store has a leader
};

struct Standing {
  Reach reach{};
  bool is_ending = false;     // its run
  bool has_job_save = false;  // on its disk, when it started
  bool has_kept = false;      // this very agent has had a member of the store

  bool operator==(const Standing&) const = default;
  POLDER_FIELDS(reach, is_ending, has_job_save, has_kept)
};

// Makes its sender a follower for some seconds, who is told of every change to a watched key.
struct Follow {
  Revision heard{};
  bool wants_answer = false;
  bool wants_large_news = false;  // after `heard`, as soon as there is any
  POLDER_FIELDS(heard, wants_answer, wants_large_news)
};

struct News {
  Standing standing;
  Revision after{};  // as the follower last said
  Revision up_to{};
  Revision newest{};  // that the sender has. The follower must ask for the rest
  std::vector<Change> changes;
  std::vector<std::string> keepers;  // only for a follower that has heard nothing yet
  POLDER_FIELDS(standing, after, up_to, newest, changes, keepers)
};

using Values = std::map<std::string, std::string>;  // by key

// It goes to an address, not to a machine, since a host list has no ids.
struct Letter {
  std::string from;
  StoreId store{};  // 0 while the sender knows of none
  std::optional<Follow> follow;
  bool stops_following = false;
  std::optional<News> news;
  std::vector<Call> calls;
  std::vector<Reply> replies;
  Values notices;
  POLDER_FIELDS(from, store, follow, stops_following, news, calls, replies, notices)
};

// All that a machine has to say in one turn, by address.
using Outbox = std::map<std::string, Letter>;

// These frames share links with the protocol's other letters.
bool is_store_letter(const Frame& frame);
Frame seal(const Letter& letter);
Letter unseal(const Frame& frame);  // throws Malformed

std::size_t size_of(const Call& call);

}  // namespace polder::store
