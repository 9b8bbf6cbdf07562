// Finds the live run's store, or agrees with the other join hosts to found one. If most of those
// do not answer, the elders of a saved job take their place.
#pragma once

#include <map>
#include <set>

#include "control/control.hpp"
#include "control/discovery/greeter.hpp"
#include "control/keepers/keeper.hpp"

namespace polder::control {

// Whether that address, perhaps a name, is this agent's. It may block on a name lookup.
bool leads_to(asio::io_context& loop, const std::string& address, const std::string& own);

// How often the keepers of a live run call on the join hosts.
inline constexpr Duration kCallInterval = std::chrono::milliseconds(200);

// It lives until a store has answered this agent. Meanwhile it keeps greeting everyone that it
// knows, and sets the phase and the proposal in this agent's own greeting.
class StoreFinder {
 public:
  // None may destroy the finder.
  struct Handlers {
    std::function<void(const std::optional<Location>&)> try_store;  // none to give up on the last
    std::function<void(std::string)> waiting;
    std::function<void(std::string)> failed;
  };

  StoreFinder(HttpClient& http, Greeter& greeter, Keeper& keeper, Greeting& own,
              const ControlOptions& options, bool may_found, Handlers handlers);

  void ask(const std::string& address);
  void ask_council();

 private:
  struct Contact {
    explicit Contact(asio::io_context& loop) : next(loop) {}

    std::optional<Greeter::Answer> answer;  // the latest; none until the first try has ended
    HttpClient::Request request;
    Timer next;
  };

  void greet(const std::string& address, Contact& contact);
  Duration pause(const std::string& address) const;

  void reconsider();
  void follow(const Location& live);
  void choose_council_soon();
  void choose_council();
  void negotiate();
  bool is_founding_intact() const;
  void sign_if_named(std::optional<StoreId> only);
  void propose_if_first();
  void sign(Proposal proposal);
  void found();
  void abandon_proposal();
  void check_key();
  void report_waiting();
  void fail(std::string message);

  std::vector<const Greeting*> greetings() const;
  // Those of them that answer, in order, each machine once.
  std::vector<const Greeting*> greetings_of(const std::vector<std::string>& addresses) const;
  const std::vector<std::string>& council() const;
  std::size_t quorum() const;  // of the council, which it takes to found a store
  bool may_sign_for(StoreId store) const;
  bool may_be_live(StoreId store) const;
  std::optional<Location> live_run() const;

  HttpClient& http_;
  asio::io_context& loop_;
  Greeter& greeter_;
  Keeper& keeper_;
  Greeting& own_;
  std::vector<std::string> join_;
  std::vector<std::string> elders_;
  bool has_archive_;
  Duration listen_first_;
  Handlers handlers_;
  std::map<std::string, Contact> contacts_;
  std::set<StoreId> ended_;
  std::map<StoreId, Time> doubted_;  // when each last seemed to be ending, or never to come to life
  Time started_ = now();
  std::optional<Time> short_since_ = started_;  // of join hosts
  std::optional<Time> majority_since_;
  std::optional<Time> strangers_since_;
  Time signed_at_;
  Duration founding_limit_ = std::chrono::seconds(5);
  bool founded_ = false;          // the signed proposal has been acted on
  bool turns_to_elders_ = false;  // for want of join hosts
  bool has_asked_council_ = false;
  bool failed_ = false;
  Timer next_report_;
  Timer next_choice_;  // of the council
};

}  // namespace polder::control
