#include "control/client/member_watch.hpp"

#include <algorithm>

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceLimit = 25s;  // etcd is told to send progress every 10 s
constexpr Duration kRetryStep = 5ms;
constexpr unsigned kMostRetrySteps = 20;

}  // namespace

MemberWatch::MemberWatch(HttpClient& http, const std::string& address, StoreId store,
                         Handlers handlers)
    : member_(http, address, store),
      store_(store),
      handlers_(std::move(handlers)),
      timer_(http.loop()) {
  catch_up();
}

// Each stream begins after a listing, so it misses nothing that has been compacted.
void MemberWatch::catch_up() {
  request_ = member_.list_watched(heard_, [this](auto listed) {
    if (!listed) return fail();
    failures_ = 0;
    heard_ = listed->revision;
    report(std::move(listed->changes));
    request_ = member_.watch(heard_, [this](auto changes) {
      if (!changes) return fail();
      if (!changes->empty()) heard_ = changes->back().revision;
      report(std::move(*changes));
    });
  });
}

void MemberWatch::report(std::vector<store::Change> changes) {
  timer_.start(kSilenceLimit, [this] { fail(); });
  handlers_.heard({store_, heard_, std::move(changes)});
}

void MemberWatch::fail() {
  request_.reset();
  timer_.start(kRetryStep * std::min(++failures_, kMostRetrySteps), [this] { catch_up(); });
  handlers_.lost();
}

}  // namespace polder::control
