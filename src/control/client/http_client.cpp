#include "control/client/http_client.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "model/errors.hpp"
#include "os/descriptor.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr long kMaxIdleConnections = 32;

}  // namespace

class HttpClient::Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(HttpClient& client, Done done)
      : client_(client), done_(std::move(done)), deadline_(client.loop()) {
    set(CURLOPT_PREREQDATA, this);
    set(CURLOPT_PREREQFUNCTION, &Transfer::on_connected);
    set(CURLOPT_PRIVATE, this);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_WRITEFUNCTION, &Transfer::append);
    add_header("Expect:");  // or a large body waits a round trip for permission
    curl_multi_add_handle(client_.multi_.get(), easy_);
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
  void pass_on_news() { received_(std::exchange(body_, {})); }

  bool is_shaking_hands() const { return is_opening_; }

  void start_limit(Duration timeout) {
    const Time end = began_ + last_step() + timeout;
    deadline_.start(end - now(), [this, timeout, step = last_step()] {
      if (last_step() > step) return start_limit(timeout);
      curl_multi_remove_handle(client_.multi_.get(), easy_);
      shared_from_this()->finish(CURLE_OPERATION_TIMEDOUT);
    });
  }

  void finish(CURLcode result) {
    deadline_.cancel();
    is_opening_ = false;
    long status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &status);
    // All job keys have the same subject, so another's certificate shows as a bad signature.
    HttpReply reply{.stranger = result == CURLE_PEER_FAILED_VERIFICATION ||
                                result == CURLE_SSL_CONNECT_ERROR};
    reply.refused = result == CURLE_COULDNT_CONNECT;
    if (result == CURLE_OK) (status == 200 ? reply.body.emplace() : reply.error) = std::move(body_);
    done_(std::move(reply));
  }

 private:
  // Zero until it is reached, and on a connection that was open already.
  Duration time_to(CURLINFO step) const {
    curl_off_t microseconds = 0;
    curl_easy_getinfo(easy_, step, &microseconds);
    return std::chrono::microseconds(microseconds);
  }

  Duration last_step() const {
    return std::max(time_to(CURLINFO_CONNECT_TIME_T), time_to(CURLINFO_APPCONNECT_TIME_T));
  }

  static int on_connected(Transfer* self, char*, char*, int, int) {
    self->is_opening_ = false;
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
  Done done_;
  Timer deadline_;
  Time began_ = now();
  bool is_opening_ = true;
  Received received_;
  CURL* easy_ = curl_easy_init();
  curl_slist* headers_ = nullptr;
  std::string body_;
};

HttpClient::HttpClient(asio::io_context& loop, IdentityFiles identity, Duration slack)
    : loop_(loop),
      identity_(std::move(identity)),
      slack_(slack),
      epoll_(loop, checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(loop),
      multi_(curl_multi_init(), curl_multi_cleanup) {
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
  await_sockets();
}

bool HttpClient::is_shaking_hands(const Request& request) { return request->is_shaking_hands(); }

Duration HttpClient::jitter() {
  return Duration(std::uniform_int_distribution<Duration::rep>(0, slack_.count())(random_));
}

HttpClient::Request HttpClient::get(const std::string& url, Duration timeout, Done done) {
  auto transfer = std::make_shared<Transfer>(*this, std::move(done));
  transfer->set(CURLOPT_URL, url.c_str());
  if (timeout > 0s) transfer->start_limit(timeout);
  // One connection for each request, so that a stalled one holds up no other.
  transfer->set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  transfer->set(CURLOPT_PROXY, "");
  transfer->set(CURLOPT_NOSIGNAL, 1L);
  transfer->set(CURLOPT_QUICK_EXIT, 1L);  // cancelling must not wait for a name lookup
  transfer->set(CURLOPT_SSLCERT, identity_.certificate.c_str());
  transfer->set(CURLOPT_SSLKEY, identity_.private_key.c_str());
  // The job key is the only authority. Whoever holds it can issue any name, so names prove nothing.
  transfer->set(CURLOPT_CAINFO, identity_.authority.c_str());
  transfer->set(CURLOPT_CAPATH, nullptr);
  transfer->set(CURLOPT_SSL_VERIFYHOST, 0L);
  return transfer;
}

HttpClient::Request HttpClient::post(const std::string& url, const std::string& body,
                                     Duration timeout, Done done) {
  Request transfer = get(url, timeout, std::move(done));
  transfer->set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  transfer->set(CURLOPT_COPYPOSTFIELDS, body.data());
  return transfer;
}

HttpClient::Request HttpClient::stream(const std::string& url, const std::string& body,
                                       const char* header, Received received, Done done) {
  Request transfer = post(url, body, Duration::zero(), std::move(done));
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
    if (const Request transfer = weak.lock()) transfer->pass_on_news();
  }
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->shared_from_this()->finish(message->data.result);
  }
}

}  // namespace polder::control
