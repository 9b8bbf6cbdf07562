#include "control/client/member_watch.hpp"

#include <algorithm>

#include "control/ports.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

// Without this, a member that is cut off from the others would keep the stream open and say that
// nothing has changed.
constexpr const char* kRequireLeader = "Grpc-Metadata-hasleader: true";

constexpr Duration kSilenceLimit = 25s;  // etcd is told to send progress every 10 s
constexpr Duration kRetryStep = 5ms;
constexpr unsigned kMostRetrySteps = 20;

}  // namespace

MemberWatch::MemberWatch(HttpClient& http, const std::string& address, StoreId store,
                         Handlers handlers)
    : http_(http),
      url_(url_of(address, Service::kEtcdClients)),
      store_(store),
      handlers_(std::move(handlers)),
      timer_(http.loop()) {
  catch_up();
}

// Each stream begins after a listing, so it misses nothing that has been compacted.
void MemberWatch::catch_up() {
  const auto listed = [this](const HttpReply& http_reply) {
    const std::optional<Json> reply = parse_reply(http_reply);
    if (!reply) return fail();
    failures_ = 0;
    heard_ = number<Revision>(reply->at("header"), "revision");
    handlers_.heard({store_, heard_, gateway_.listed(*reply)});
    unread_.clear();
    timer_.start(kSilenceLimit, [this] { fail(); });
    request_ = http_.stream(
        url_ + "/v3/watch", gateway_.watch(heard_).dump(), kRequireLeader,
        [this](std::string_view data) { receive(data); }, [this](const HttpReply&) { fail(); });
  };
  request_ =
      http_.post(url_ + "/v3/kv/range", gateway_.list(kWatchedPrefix, heard_).dump(), {}, listed);
}

void MemberWatch::receive(std::string_view data) {
  timer_.start(kSilenceLimit, [this] { fail(); });
  for (std::size_t end; (end = data.find('\n')) != data.npos;) {
    unread_ += data.substr(0, end);
    data.remove_prefix(end + 1);
    if (!take_message(std::exchange(unread_, {}))) return fail();
  }
  unread_ += data;
}

// A stream leaves no gaps and never splits a revision.
bool MemberWatch::take_message(std::string line) {
  const auto message = parse_reply({.body = std::move(line)});
  if (!message || message->at("result").value("canceled", false)) return false;
  std::vector<store::Change> changes = gateway_.watched(message->at("result"));
  if (!changes.empty()) heard_ = changes.back().revision;
  handlers_.heard({store_, heard_, std::move(changes)});
  return true;
}

void MemberWatch::fail() {
  request_.reset();
  timer_.start(kRetryStep * std::min(++failures_, kMostRetrySteps), [this] { catch_up(); });
  handlers_.lost();
}

}  // namespace polder::control
