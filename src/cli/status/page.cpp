#include "cli/status/page.hpp"

#include <fmt/core.h>
#include <httplib.h>

#include <regex>

#include "cli/launch/ports.hpp"
#include "cli/status/history.hpp"
#include "cli/status/laggards.hpp"
#include "cli/status/status_text.hpp"
#include "model/errors.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

constexpr const char* kHtml =
#include "page_html.inc"
    ;

constexpr std::size_t kEventsShown = 40;

HostPort parse_page_address(const std::string& text) {
  std::smatch parts;
  if (!std::regex_match(text, parts, std::regex(R"((?:\[?([^\]]+)\]?:)?(\d{1,5}))")) ||
      std::stoi(parts[2]) > 65535) {
    throw UsageError(fmt::format("bad --page '{}': give PORT, HOST:PORT or off", text));
  }
  return {parts[1].matched ? parts[1].str() : kLoopback,
          static_cast<std::uint16_t>(std::stoi(parts[2]))};
}

// A web site can point its own name at loopback, and so read the page through a visitor's browser.
bool is_addressed_to_loopback(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  return is_loopback(parse_address(host).value_or(HostPort{host}).host);
}

}  // namespace

class StatusPage::Server {
 public:
  Server(const std::filesystem::path& directory, bool loopback_only)
      : directory_(directory), history_(directory, kEventsShown, false) {
    http.new_task_queue = [] { return new httplib::ThreadPool(2); };
    http.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1);
    http.set_payload_max_length(0);
    // The library's default would let two jobs share one port.
    http.set_socket_options([](int socket) {
      const int yes = 1;
      ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    });
    const auto route = [&](const char* path, const char* type, auto content) {
      http.Get(path, [=](const httplib::Request& request, httplib::Response& response) {
        if (loopback_only && !is_addressed_to_loopback(request)) {
          response.status = 403;
        } else {
          response.set_content(content(), type);
        }
      });
    };
    route("/", "text/html; charset=utf-8", [] { return std::string(kHtml); });
    route("/status.json", "application/json", [this] { return to_text(page_data()); });
    route("/metrics", "text/plain; version=0.0.4", [this] { return status_metrics(job()); });
  }

  // Requests that are under way use the members.
  ~Server() {
    http.stop();
    if (thread.joinable()) thread.join();
  }

  httplib::Server http;
  std::thread thread;

 private:
  JobStatus job() const {
    return doubt_old_reports(read_job_status(directory_).value_or(JobStatus()));
  }

  Json page_data() {
    const JobStatus status = job();
    Json data = status_json(status);
    data["dir"] = directory_.string();
    data["headline"] = progress_line(status);
    data["note"] = status.ending          ? describe(*status.ending)
                   : straggler_of(status) ? why_text(status)
                                          : describe_waiting(status);
    const std::scoped_lock lock(mutex_);
    data["events"] = history_.read();
    return data;
  }

  std::filesystem::path directory_;
  std::mutex mutex_;
  History history_;
};

StatusPage::StatusPage(const std::filesystem::path& directory, const std::string& address) {
  HostPort listen = parse_page_address(address);
  server_ = std::make_unique<Server>(directory, is_loopback(listen.host));
  httplib::Server& http = server_->http;
  int port = listen.port;
  if (port == 0) {
    port = http.bind_to_any_port(listen.host);
  } else if (!http.bind_to_port(listen.host, port)) {
    port = -1;
  }
  if (port < 0) {
    throw UsageError(fmt::format("cannot serve the status page at {}. Give another --page, or off",
                                 format_address(listen)));
  }
  listen.port = port;
  url_ = fmt::format("http://{}/", format_address(listen));
  server_->thread = std::thread([&http] { http.listen_after_bind(); });
  while (!http.is_running()) std::this_thread::yield();  // or stop() would do nothing
}

StatusPage::~StatusPage() = default;

}  // namespace polder
