// One end of a trunk: a connection that carries the lines of many calls. On it, each line has its
// call's number in front, and a number alone hangs up. No call can hold up another.
#pragma once

#include <map>

#include "cli/remote/transport/awake_clock.hpp"
#include "cli/remote/transport/line_reader.hpp"
#include "cli/remote/transport/login.hpp"
#include "model/ids.hpp"

namespace polder::remote {

enum class CallNumber : std::uint64_t {};  // from 1, and never used again

class Switchboard {
 public:
  explicit Switchboard(Ends trunk);

  struct Events {
    std::map<CallNumber, std::vector<std::string>> unconnected;  // lines from the trunk
    std::vector<CallNumber> answered;                            // by a first message
    std::vector<CallNumber> ended;
    bool has_caller = false;  // at the listener
  };

  // Passes on what has arrived, or what arrives in a short time.
  Events pass_on(int listener = -1);

  void connect(CallNumber number, Ends ends) { calls_.try_emplace(number, std::move(ends)); }
  void tell_call(CallNumber number, std::string_view line);
  void tell_trunk(CallNumber number, std::string_view line);
  void hang_up(CallNumber number);

  bool has_calls() const { return !calls_.empty(); }
  bool has_heard_trunk() const { return trunk_.has_answered; }
  bool has_lost_trunk() const { return trunk_.input.is_closed() || is_silent_; }

 private:
  struct Party {
    explicit Party(Ends own);
    void write();

    Ends ends;
    LineReader input{ends.input.get()};
    LineReader errors{ends.errors.get()};
    std::string unwritten;
    bool has_answered = false;
    bool is_hung_up = false;  // by the other end, so it ends once all is written
  };

  void hear_trunk(Events& events);
  void hear_call(CallNumber number, Party& call, Events& events);

  AwakeClock clock_;
  Party trunk_;
  std::map<CallNumber, Party> calls_;
  Time pulse_due_;
  Time deadline_;  // for the other end to show life
  bool is_silent_ = false;
};

}  // namespace polder::remote
