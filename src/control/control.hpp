// An agent's whole contact with the control store: finding it, using it, and keeping it.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/frame.hpp"
#include "model/lane.hpp"
#include "model/store.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

// An agent owns kPortsPerAgent ports in a row. The first is in its address and is its own to use.
// The rest are for finding the store, for etcd's clients, and for etcd's peers.
inline constexpr std::uint16_t kDefaultPort = 7400;
inline constexpr std::uint16_t kPortsPerAgent = 4;

struct ControlOptions {
  Member self;  // its address is host:port, as other machines reach it

  // Each is host or host:port, and every agent of a run has the same list. A majority of these
  // machines found the store if no run is live.
  std::vector<std::string> join;
  std::vector<std::string> hints;  // more agents to ask for a live run

  std::filesystem::path directory;  // the agent's; only its subfolder "control" is used
  std::filesystem::path key_file;   // the job key
  bool loopback_only = false;       // listen on self's address, not on every interface
  std::size_t machines = 1;         // that the job needs
  bool has_job_save = false;        // on its disk, so blank hosts that it calls wait for it

  std::vector<std::string> block;  // until choose_block
  std::set<StoreId> ended_stores;  // which it never joins

  // Of the job on its disk. A majority of these found the store if the join hosts do not answer.
  std::vector<std::string> elders;

  bool is_first_run = false;  // no other can be live, so the join hosts need not listen for one
  bool has_archive = false;   // which has a vote too, so that half of the elders are enough
  std::size_t pods = 1;
};

struct CallingHost {
  MachineId id{};
  bool has_job_save = false;
};

// These, like all callbacks here, run on the agent's io_context, never inside a call to Control,
// and never after it is destroyed.
struct ControlHandlers {
  // Once, before any other news: a store has answered, and its run is not ending.
  std::function<void(bool founder)> joined;

  // A key under kWatchedPrefix. May be late or repeated, but the newest comes in the end.
  std::function<void(StoreEntry)> changed;

  // Optional. What holds up `joined`, for the user, every few seconds while it lasts.
  std::function<void(std::string reason)> waiting;

  // This agent cannot go on, as with a wrong key. The message says how to fix it.
  std::function<void(std::string message)> failed;

  // Optional. Before `joined`: that agent is looking for the store too.
  std::function<void(CallingHost)> called;

  // Sends a frame to the agent at that address, for its Control::receive. It may be lost.
  std::function<void(const std::string& address, Lane, Frame)> transmit;

  // The store will never have a plan, since another was founded beside it. Search again.
  std::function<void()> abandoned;
};

// No call blocks. Destroying it kills this machine's etcd member at once and wipes its data.
class Control {
 public:
  virtual ~Control() = default;

  // `answered` is called only for a definite answer. Without one, the transaction may or may not
  // have been applied, or may yet be. It is never applied twice.
  virtual void transact(Transaction transaction, std::function<void(bool applied)> answered) = 0;

  // `listed` is not called if the listing fails. Watched keys are listed as this machine has heard
  // them, for as long as a way leads to the store.
  virtual void list(std::string prefix, std::function<void(std::vector<StoreEntry>)> listed) = 0;

  // Creates those of these watched keys that are absent. Call it every second until they are heard.
  virtual void announce(std::map<std::string, std::string> values) = 0;

  // A frame for which store::is_store_letter holds, and a connection that was refused. Pass them on
  // for as long as this lives, since other machines may reach the store through this one.
  virtual void receive(const Frame& frame) = 0;
  virtual void note_refused(const std::string& address) = 0;
  // Whether one of those has yet to hear of a change.
  virtual bool owes_news() const = 0;

  // The machines through whose first three this one reaches the store, unless it is empty.
  virtual void choose_block(std::vector<std::string> block) = 0;

  // Once it has joined. The second tells a founder whether the join hosts agreed to the store.
  virtual StoreId store() const = 0;
  virtual bool is_chartered() const = 0;

  // Every agent is told the same list in the end. Empty lists are ignored.
  virtual void choose_keepers(std::vector<Member> keepers) = 0;

  // Call as soon as the run is known to be ending (not when this machine alone leaves). The store
  // still works, but agents that start from now on pass it by and found a new one.
  virtual void close_to_newcomers() = 0;

  // Whether this machine is a member of the store now. A drained agent should wait, within its
  // notice, until it is not. At the end of a run, keepers should leave a moment after the rest.
  virtual bool keeps_store() const = 0;
  // And without it, the chosen keepers among the members would be no quorum.
  virtual bool is_needed_as_a_keeper() const = 0;

  // Whether the chosen keepers, and no others, have a vote, and on a keeper whether they all
  // answer. Until then, losing one more of them may cost the store its quorum.
  virtual bool is_healed() const = 0;

  // Whether the store is known to take no transaction now, so that no pod could recover.
  virtual bool is_down() const = 0;
  // And no election or restart of a member can mend that, unless silent machines come back.
  virtual bool has_lost_keepers() const = 0;
};

// As Settings::overload, if this host runs that many agents.
unsigned overload_by_agents(std::size_t machines);

// Starts looking for the live run's store, and founds one if there is none. Throws UsageError for
// a bad address or key, a port in use, or if etcd is not installed.
std::unique_ptr<Control> make_etcd_control(asio::io_context& io, ControlOptions options,
                                           ControlHandlers handlers);

// For a job of one agent, which is its own founder.
std::unique_ptr<Control> make_memory_control(asio::io_context& io, ControlHandlers handlers);

}  // namespace polder
