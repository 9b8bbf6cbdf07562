// Reports every change under kWatchedPrefix that this machine's member of the store has applied.
#pragma once

#include "control/client/key_value_api.hpp"

namespace polder::control {

struct MemberNews {
  StoreId store{};
  Revision up_to{};  // every change up to here has been reported or superseded
  std::vector<store::Change> changes;
};

class MemberWatch {
 public:
  // Neither may destroy the watch.
  struct Handlers {
    std::function<void(MemberNews)> heard;  // so the member has a leader
    std::function<void()> lost;             // repeatedly, while it has none or does not answer
  };

  MemberWatch(HttpClient& http, const std::string& address, StoreId store, Handlers handlers);

  void give_up() { timer_.cancel(); }  // from `lost`

 private:
  void catch_up();
  void report(std::vector<store::Change> changes);
  void fail();

  KeyValueApi member_;
  StoreId store_;
  Handlers handlers_;
  HttpClient::Request request_;
  Revision heard_{};
  unsigned failures_ = 0;  // in a row
  Timer timer_;            // the limit on silence, or the pause before the next try
};

}  // namespace polder::control
