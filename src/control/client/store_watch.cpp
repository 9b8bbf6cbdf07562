#include "control/client/store_watch.hpp"

#include <algorithm>

#include "control/ports.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

// Without this, a keeper that is cut off from the others would keep the stream open and say that
// nothing has changed.
constexpr const char* kRequireLeader = "Grpc-Metadata-hasleader: true";

constexpr Duration kFirstReadGap = 1s;
constexpr Duration kOpenLimit = 5s;      // for each failure in a row
constexpr Duration kSilenceLimit = 25s;  // etcd is told to send progress every 10 s
constexpr Duration kRetryStep = 100ms;
constexpr std::size_t kMaxRetrySteps = 10;
constexpr std::size_t kLostAfterFailures = 6;

}  // namespace

StoreWatch::StoreWatch(StoreClient& client, Duration turn, Handlers handlers)
    : client_(client),
      turn_(turn),
      handlers_(std::move(handlers)),
      streams_{Stream(client.http().loop()), Stream(client.http().loop())},
      retry_(client.http().loop()) {
  retry_.start(turn_, [this] { catch_up(); });
}

void StoreWatch::follow_keeper_list() {
  if (heard_ == Revision{}) return;
  const auto& voters = client_.location().keeper_list.voters;
  for (Stream& stream : streams_) {
    if (std::ranges::count(voters, stream.keeper) > 0) continue;
    stream.request.reset();
    stream.open = false;
  }
  for (Stream& stream : streams_) {
    if (stream.request) continue;
    stream.failures = 0;
    reopen(stream);
  }
}

// The store's client drops a repeat of the request that is under way.
void StoreWatch::catch_up() {
  if (heard_ == Revision{}) retry_.start(kFirstReadGap, [this] { catch_up(); });
  if (!catching_up_) catching_up_ = client_.gateway().list(kWatchedPrefix, heard_);
  client_.read(*catching_up_, [this](const std::optional<Json>& reply) {
    if (!reply) return;
    catching_up_.reset();
    const bool first = heard_ == Revision{};
    retry_.cancel();
    if (first) handlers_.connected();
    deliver(client_.gateway().listed(*reply));
    heard_ = std::max(heard_, number<Revision>(reply->at("header"), "revision"));
    if (first) follow_keeper_list();
  });
}

void StoreWatch::reopen(Stream& stream) {
  const Duration step = kRetryStep + client_.http().slack() / kMaxRetrySteps;
  const Duration backoff = step * std::min(stream.failures, kMaxRetrySteps);
  // A keeper's streams all break at once.
  const Duration jitter = stream.keeper.empty() ? Duration() : client_.http().jitter();
  stream.timer.start(backoff + jitter + (any_open() ? turn_ : Duration()),
                     [this, &stream] { open(stream); });
}

void StoreWatch::open(Stream& stream) {
  const Stream& other = streams_[&stream == &streams_[0] ? 1 : 0];
  if (other.request && client_.keeper(next_keeper_) == other.keeper) ++next_keeper_;
  stream.keeper = client_.keeper(next_keeper_++);
  if (other.request && stream.keeper == other.keeper) return;  // there is only one
  stream.unread.clear();
  stream.request = client_.http().stream(
      url_of(stream.keeper, Service::kEtcdClients) + "/v3/watch",
      client_.gateway().watch(heard_).dump(), kRequireLeader,
      [this, &stream](std::string_view data) { receive(stream, data); },
      [this, &stream](const HttpReply&) { fail(stream); });
  const Duration limit = kOpenLimit * std::min(stream.failures + 1, kMaxRetrySteps);
  stream.timer.start(limit + client_.http().slack(), [this, &stream] { fail(stream); });
}

void StoreWatch::receive(Stream& stream, std::string_view data) {
  stream.timer.start(kSilenceLimit + client_.http().slack(), [this, &stream] { fail(stream); });
  // A message may bring a keeper list that closes this very stream.
  for (std::size_t end; stream.request && (end = data.find('\n')) != data.npos;) {
    stream.unread += data.substr(0, end);
    data.remove_prefix(end + 1);
    if (!take_message(stream, std::exchange(stream.unread, {}))) return fail(stream);
  }
  stream.unread += data;
}

bool StoreWatch::take_message(Stream& stream, std::string line) {
  const auto message = parse_reply({.body = std::move(line)});
  if (!message) return false;
  const Json& result = message->at("result");
  if (!client_.is_ours(result.at("header"))) return false;
  if (result.value("canceled", false)) {  // what we lack has been compacted
    catch_up();
    return false;
  }
  client_.note_term(result.at("header"), stream.keeper);
  stream.open = true;
  stream.failures = 0;
  deliver(client_.gateway().watched(result));
  return true;
}

void StoreWatch::fail(Stream& stream) {
  stream.request.reset();
  stream.open = false;
  reopen(stream);
  ++stream.failures;
  if (!any_open()) handlers_.lost();
}

bool StoreWatch::any_open() const { return std::ranges::any_of(streams_, &Stream::open); }

bool StoreWatch::is_lost() const {
  return !any_open() &&
         std::ranges::max(streams_[0].failures, streams_[1].failures) >= kLostAfterFailures;
}

// A stream leaves no gaps and never splits a revision, so one mark serves both streams.
void StoreWatch::deliver(std::vector<Change> changes) {
  const Revision known = heard_;
  for (Change& change : changes) {
    if (change.revision <= known) continue;
    heard_ = std::max(heard_, change.revision);
    handlers_.changed(std::move(change.entry));
  }
}

}  // namespace polder::control
