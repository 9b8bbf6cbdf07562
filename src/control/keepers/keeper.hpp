// This machine's etcd member, while it has one.
#pragma once

#include "control/client/http_client.hpp"
#include "control/discovery/greeting.hpp"
#include "control/keepers/etcd_program.hpp"
#include "os/process/process.hpp"

namespace polder::control {

// Every start has a new identity and an empty directory, and no member outlives its agent.
class Keeper {
 public:
  struct Options {
    std::filesystem::path program;
    MachineId machine{};
    std::string address;         // as others know this machine
    std::string listen_address;  // an IP address with the same port
    std::filesystem::path directory;
    IdentityFiles identity;
    unsigned overload = 1;
    std::function<void(StoreId)> launched;
    std::function<void()> ended;  // by itself
  };

  Keeper(HttpClient& http, Options options);
  ~Keeper();

  void found(const Proposal& proposal);

  // Starts a member if the keeper list invites this machine, and stops one that is no longer on it.
  void follow(StoreId store, const KeeperList& keeper_list);

  // Starts the last member again from its data, after killing it if it still runs. Does nothing
  // without that data, as the member would then have forgotten its votes.
  void revive();

  // Returns once the process is gone and its data is wiped.
  void stop();

  bool running() const { return process_ != nullptr; }

  // What the running member has used so far.
  Duration processor_time() const;

  // Why the last member ended by itself. Empty if it did not.
  const std::string& complaint() const { return complaint_; }

 private:
  void found_after(const std::string& predecessor, const Proposal& proposal, Time deadline);
  void start(StoreId store, const std::vector<std::string>& members, std::string_view state);
  void launch();
  void kill();
  Command command(StoreId store, const std::vector<std::string>& members,
                  std::string_view state) const;

  HttpClient& http_;
  Options options_;
  std::optional<Command> command_;  // of the member whose data is in the directory
  StoreId store_{};                 // likewise
  std::unique_ptr<Process> process_;
  EtcdMemberId last_invited_{};
  EtcdComplaint heard_;
  std::string complaint_;
  HttpClient::Request probe_;
  Timer next_probe_;
};

}  // namespace polder::control
