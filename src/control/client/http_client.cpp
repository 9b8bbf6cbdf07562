#include "control/client/http_client.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "model/errors.hpp"
#include "os/descriptor.hpp"
#include "os/net/openssl.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr long kMaxIdleConnections = 32;
constexpr Duration kLongestIdleness = 1000h;
constexpr std::size_t kMaxRequestsToAServer = 8;

// For a server whose host takes its packets. A busy host can take seconds, and a frozen one for
// ever.
constexpr Duration kLongestStandstill = 30s;

constexpr int kLagsInAnAnswer = 3;
constexpr Duration kLagMemory = 2s;

// A host that acknowledges nothing for this long is cut off, however busy its programs are.
constexpr Duration kIdleBeforeProbes = 2s;
constexpr Duration kUnansweredProbes = 3s;

// Values of grpc-status. The others come with elections and faults, and pass by themselves.
constexpr std::string_view kInvalidArgument = "3";
constexpr std::string_view kResourceExhausted = "8";

std::string server_of(const std::string& url) {
  return url.substr(0, url.find('/', url.find("//") + 2));
}

// libcurl would parse the files for each connection, which takes longer than its handshake.
CURLcode copy_identity(CURL*, SSL_CTX* to, SSL_CTX* from) {
  SSL_CTX_set_mode(to, SSL_MODE_NO_AUTO_CHAIN);  // the server has the authority already
  const bool is_copied = SSL_CTX_set1_groups_list(to, openssl::kKeyExchanges) == 1 &&
                         SSL_CTX_use_certificate(to, SSL_CTX_get0_certificate(from)) == 1 &&
                         SSL_CTX_use_PrivateKey(to, SSL_CTX_get0_privatekey(from)) == 1 &&
                         SSL_CTX_set1_verify_cert_store(to, SSL_CTX_get_cert_store(from)) == 1;
  return is_copied ? CURLE_OK : CURLE_SSL_CERTPROBLEM;
}

int limit_silence(void*, curl_socket_t socket, curlsocktype) {
  const auto set = [socket](int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(kIdleBeforeProbes / 1s));
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT,
      static_cast<int>((kIdleBeforeProbes + kUnansweredProbes) / 1ms));
  return CURL_SOCKOPT_OK;
}

}  // namespace

class HttpClient::Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(HttpClient& client, Server& server, Done done)
      : client_(client),
        server_(server),
        done_(std::move(done)),
        timeout_(client.loop()),
        standstill_(client.loop()) {
    set(CURLOPT_PREREQDATA, this);
    set(CURLOPT_PREREQFUNCTION, &Transfer::on_connected);
    set(CURLOPT_PRIVATE, this);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_WRITEFUNCTION, &Transfer::append);
    add_header("Expect:");  // or a large body waits a round trip for permission
  }

  ~Transfer() {
    curl_multi_remove_handle(client_.multi_.get(), easy_);
    curl_easy_cleanup(easy_);
    curl_slist_free_all(headers_);
  }

  template <class Value>
  void set(CURLoption option, Value value) {
    const CURLcode result = curl_easy_setopt(easy_, option, value);
    POLDER_ASSERT(result == CURLE_OK);
  }

  void add_header(const char* header) {
    headers_ = curl_slist_append(headers_, header);
    set(CURLOPT_HTTPHEADER, headers_);
  }

  void stream_to(Received received) { received_ = std::move(received); }
  void pass_on_news() {
    if (!is_given_up_) received_(std::exchange(body_, {}));
  }

  bool has_started() const { return started_.has_value(); }
  bool is_given_up() const { return is_given_up_; }
  bool is_shaking_hands() const { return is_opening_; }

  void start() {
    started_ = now();
    curl_multi_add_handle(client_.multi_.get(), easy_);
    if (received_) return;
    watch(standstill_, kLongestStandstill, [this] { finish(CURLE_OPERATION_TIMEDOUT); });
  }

  void start_timeout(Duration timeout) {
    watch(timeout_, timeout, [this] {
      const auto self = shared_from_this();
      give_up();
      done_({});
    });
  }

  void give_up() {
    is_given_up_ = true;
    timeout_.cancel();
    if (!started_ || received_) leave();
  }

  void finish(CURLcode result) {
    const auto self = shared_from_this();
    long status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &status);
    const bool is_cut_off = now() > last_step() + kIdleBeforeProbes + kUnansweredProbes / 2;
    // All job keys have the same subject, so another's certificate shows as a bad signature.
    HttpReply reply{.stranger = result == CURLE_PEER_FAILED_VERIFICATION ||
                                (result == CURLE_SSL_CONNECT_ERROR && !is_cut_off)};
    reply.refused = result == CURLE_COULDNT_CONNECT && !is_cut_off;
    if (result == CURLE_OK && status == 200) reply.body = std::move(body_);
    tell_if_declined();
    if (reply.body && !received_) {
      server_.answered = now();
      server_.took = now() - *started_;
    }
    // Those that waited for this connection would fare no better.
    std::vector<std::shared_ptr<Transfer>> ended{self};
    for (const auto& other : server_.transfers) {
      if (is_opening_ && !other->has_started()) ended.push_back(other);
    }
    for (const auto& transfer : ended) transfer->leave();
    for (const auto& transfer : ended) {
      if (!std::exchange(transfer->is_given_up_, true))
        transfer->done_(
            std::exchange(reply, {.refused = reply.refused, .stranger = reply.stranger}));
    }
  }

 private:
  std::string header(const char* name) const {
    curl_header* found = nullptr;
    const CURLHcode result =
        curl_easy_header(easy_, name, 0, CURLH_HEADER | CURLH_TRAILER, -1, &found);
    return result == CURLHE_OK ? found->value : "";
  }

  void tell_if_declined() {
    const std::string status = header("grpc-status");
    if (!client_.declined_ || (status != kInvalidArgument && status != kResourceExhausted)) return;
    const auto [reason, is_new] = client_.reasons_told_.insert(header("grpc-message"));
    if (is_new) client_.declined_(*reason);
  }

  void leave() {
    is_opening_ = false;
    timeout_.cancel();
    standstill_.cancel();
    curl_multi_remove_handle(client_.multi_.get(), easy_);
    client_.admit_soon();
    server_.transfers.remove(shared_from_this());
  }

  // Calls `expired` once that long has passed without a step.
  void watch(Timer& timer, Duration limit, const std::function<void()>& expired) {
    timer.start(last_step() + limit - now(), [=, this, &timer, step = last_step()] {
      last_step() > step ? watch(timer, limit, expired) : expired();
    });
  }

  // Zero until it is reached, and on a connection that was open already.
  Duration time_to(CURLINFO step) const {
    curl_off_t microseconds = 0;
    curl_easy_getinfo(easy_, step, &microseconds);
    return std::chrono::microseconds(microseconds);
  }

  Time last_step() const {
    return started_.value_or(asked_) +
           std::max(time_to(CURLINFO_CONNECT_TIME_T), time_to(CURLINFO_APPCONNECT_TIME_T));
  }

  static int on_connected(Transfer* self, char*, char*, int, int) {
    self->is_opening_ = false;
    self->client_.admit_soon();
    return CURL_PREREQFUNC_OK;
  }

  static std::size_t append(char* data, std::size_t, std::size_t size, Transfer* self) {
    if (self->received_ && self->body_.empty()) {
      self->client_.streams_with_news_.push_back(self->weak_from_this());
    }
    self->body_.append(data, size);
    return size;
  }

  HttpClient& client_;
  Server& server_;
  Done done_;
  Timer timeout_;
  Timer standstill_;
  Time asked_ = now();
  std::optional<Time> started_;
  bool is_given_up_ = false;
  bool is_opening_ = true;
  Received received_;
  CURL* easy_ = curl_easy_init();
  curl_slist* headers_ = nullptr;
  std::string body_;
};

HttpClient::HttpClient(asio::io_context& loop, const IdentityFiles& identity, Received declined)
    : loop_(loop),
      epoll_(loop, checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(loop),
      multi_(curl_multi_init(), curl_multi_cleanup),
      admission_(loop),
      declined_(std::move(declined)) {
  identity_.use_certificate_file(identity.certificate, asio::ssl::context::pem);
  identity_.use_private_key_file(identity.private_key, asio::ssl::context::pem);
  identity_.load_verify_file(identity.authority);
  const curl_socket_callback on_socket = [](CURL*, curl_socket_t socket, int wanted, void* self,
                                            void*) {
    static_cast<HttpClient*>(self)->watch_socket(socket, wanted);
    return 0;
  };
  const curl_multi_timer_callback on_timer = [](CURLM*, long milliseconds, void* self) {
    static_cast<HttpClient*>(self)->set_timer(milliseconds);
    return 0;
  };
  curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETFUNCTION, on_socket);
  curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi_.get(), CURLMOPT_TIMERFUNCTION, on_timer);
  curl_multi_setopt(multi_.get(), CURLMOPT_TIMERDATA, this);
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kMaxIdleConnections);
  // One connection for each request, so that a stalled one holds up no other.
  curl_multi_setopt(multi_.get(), CURLMOPT_PIPELINING, CURLPIPE_NOTHING);
  await_sockets();
}

HttpClient::~HttpClient() = default;

Duration HttpClient::lag(const std::string& url) const {
  const auto server = servers_.find(server_of(url));
  if (server == servers_.end()) return {};
  const Duration lag = kLagsInAnAnswer * server->second.took;
  return now() < server->second.answered + kLagMemory ? lag : Duration();
}

bool HttpClient::is_behind(const std::string& url) const {
  const auto server = servers_.find(server_of(url));
  return server != servers_.end() &&
         std::ranges::any_of(server->second.transfers, &Transfer::is_given_up);
}

void HttpClient::admit_soon() {
  admission_.start({}, [this] { admit(); });
}

void HttpClient::admit() {
  for (auto& [name, server] : servers_) {
    std::size_t under_way = 0;
    for (const auto& transfer : server.transfers) {
      if (++under_way > kMaxRequestsToAServer) break;
      if (!transfer->has_started()) transfer->start();
      if (transfer->is_shaking_hands()) break;
    }
  }
}

HttpClient::Request HttpClient::get(const std::string& url, Duration timeout, Done done) {
  Server& server = servers_[server_of(url)];
  const auto transfer = std::make_shared<Transfer>(*this, server, std::move(done));
  server.transfers.push_back(transfer);
  admit_soon();
  transfer->set(CURLOPT_URL, url.c_str());
  if (timeout > 0s) transfer->start_timeout(timeout + lag(url));
  transfer->set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  transfer->set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  // One that is idle since the start is needed in a crash, when all machines call at once.
  transfer->set(CURLOPT_MAXAGE_CONN, long{kLongestIdleness / 1s});
  transfer->set(CURLOPT_SOCKOPTFUNCTION, &limit_silence);
  transfer->set(CURLOPT_PROXY, "");
  transfer->set(CURLOPT_NOSIGNAL, 1L);
  transfer->set(CURLOPT_QUICK_EXIT, 1L);  // cancelling must not wait for a name lookup
  transfer->set(CURLOPT_SSL_CTX_DATA, identity_.native_handle());
  transfer->set(CURLOPT_SSL_CTX_FUNCTION, &copy_identity);
  // The job key is the only authority. Whoever holds it can issue any name, so names prove nothing.
  transfer->set(CURLOPT_CAINFO, nullptr);
  transfer->set(CURLOPT_CAPATH, nullptr);
  transfer->set(CURLOPT_SSL_VERIFYHOST, 0L);
  return {transfer.get(), [transfer](Transfer*) { transfer->give_up(); }};
}

HttpClient::Request HttpClient::post(const std::string& url, const std::string& body,
                                     Duration timeout, Done done) {
  Request transfer = get(url, timeout, std::move(done));
  transfer->set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  transfer->set(CURLOPT_COPYPOSTFIELDS, body.data());
  return transfer;
}

HttpClient::Request HttpClient::call_grpc(const std::string& url, const std::string& body,
                                          Duration timeout, Done done) {
  Request transfer = post(url, body, timeout, std::move(done));
  transfer->set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2_0});
  // It differs from other requests in this, or libcurl would reuse their connections. Both kinds
  // state their versions, since the default depends on the release.
  transfer->set(CURLOPT_SSLVERSION,
                long{CURL_SSLVERSION_TLSv1_2} | long{CURL_SSLVERSION_MAX_TLSv1_3});
  transfer->add_header("Content-Type: application/grpc");
  transfer->add_header("TE: trailers");
  return transfer;
}

HttpClient::Request HttpClient::stream_grpc(const std::string& url, const std::string& body,
                                            const char* header, Received received, Done done) {
  Request transfer = call_grpc(url, body, Duration::zero(), std::move(done));
  transfer->add_header(header);
  transfer->stream_to(std::move(received));
  return transfer;
}

void HttpClient::watch_socket(curl_socket_t socket, int wanted) {
  ::epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, socket, nullptr);
  if (wanted == CURL_POLL_REMOVE) return;
  epoll_event event{.events = 0, .data = {.fd = socket}};
  if (wanted & CURL_POLL_IN) event.events |= EPOLLIN;
  if (wanted & CURL_POLL_OUT) event.events |= EPOLLOUT;
  ::epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, socket, &event);
}

void HttpClient::set_timer(long milliseconds) {
  if (milliseconds < 0) return timer_.cancel();
  timer_.start(std::chrono::milliseconds(milliseconds), [this] { drive(CURL_SOCKET_TIMEOUT); });
}

void HttpClient::await_sockets() {
  epoll_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code cancelled) {
    if (cancelled) return;
    std::array<epoll_event, 64> events;
    const int ready = ::epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
    for (int i = 0; i < ready; ++i) drive(events[i].data.fd);
    await_sockets();
  });
}

// libcurl forbids cancelling from inside its callbacks, so ours run only after it has returned.
void HttpClient::drive(curl_socket_t socket) {
  int count = 0;
  curl_multi_socket_action(multi_.get(), socket, 0, &count);
  for (const auto& weak : std::exchange(streams_with_news_, {})) {
    if (const auto transfer = weak.lock()) transfer->pass_on_news();
  }
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->finish(message->data.result);
  }
}

}  // namespace polder::control
