#include "os/net/link.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <asio/post.hpp>

#include "model/errors.hpp"

namespace polder {
namespace {

// Enough to make a system call cheap, and little enough to be still in the cache for it.
constexpr std::size_t kWriteBytes = std::size_t{192} * 1024;

}  // namespace

Link::Link(asio::io_context& loop, Connection connection, Allocator& allocator,
           std::size_t queue_limit_bytes, LinkCounters& counters, Handlers handlers)
    : loop_(loop),
      socket_(loop, connection.socket.release()),
      tls_(std::move(connection.tls)),
      reader_(allocator),
      writer_(queue_limit_bytes),
      counters_(counters),
      handlers_(std::move(handlers)) {
  ++counters_.links;
}

void Link::start() {
  // Frames may have come along with the hello.
  asio::post(loop_, [self = shared_from_this()] { self->receive(); });
}

void Link::receive() {
  while (socket_.is_open()) {
    std::optional<Frame> frame;
    try {
      const std::size_t size = tls_->decrypt(reader_.space());
      if (size == 0) break;
      note_bytes(size);
      frame = reader_.filled(size);
    } catch (const Malformed&) {
      return fail();
    }
    if (!frame) continue;
    bytes_of_frame_ = 0;
    handlers_.on_frame(*this, std::move(*frame));
  }
  if (!socket_.is_open()) return;
  const std::span<std::byte> space = tls_->input_space();
  is_reading_ = true;
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          [self = shared_from_this()](std::error_code error, std::size_t size) {
                            if (error || !self->socket_.is_open()) return self->fail();
                            self->was_used_ = true;
                            self->is_reading_ = false;
                            self->bytes_received_ += size;
                            self->counters_.bytes_received += size;
                            self->tls_->input_filled(size);
                            self->receive();
                          });
}

void Link::note_bytes(std::size_t size) {
  bytes_of_frame_ += size;
  if (bytes_of_frame_ <= kMaxSmallFrameBytes) return;
  const Time now = Time::clock::now();
  if (now < next_flow_notice_) return;
  next_flow_notice_ = now + kFlowNoticeGap;
  handlers_.on_flow();
}

void Link::send(Frame frame) {
  was_used_ = true;
  if (!writer_.push(std::move(frame))) ++counters_.frames_dropped;
  if (!will_write_) write_soon();
}

void Link::write_soon() {
  will_write_ = true;
  asio::post(loop_, [self = shared_from_this()] { self->write(); });
}

void Link::write() {
  will_write_ = false;
  if (!socket_.is_open()) return;
  try {
    if (tls_->output().empty()) encrypt_some();
  } catch (const Malformed&) {
    return fail();
  }
  // After an error the reader ends the link, once it has taken all that the peer did send.
  if (!write_output()) return;
  if (!tls_->output().empty()) {
    will_write_ = true;
    socket_.async_wait(asio::posix::descriptor_base::wait_write,
                       [self = shared_from_this()](std::error_code) { self->write(); });
  } else if (writer_.frames() > 0) {
    write_soon();
  }
}

void Link::encrypt_some() {
  while (tls_->output().size() < kWriteBytes) {
    const std::span<const std::byte> run = writer_.next();
    if (run.empty()) return tls_->seal();
    tls_->encrypt(run);
  }
}

// False if the connection is broken.
bool Link::write_output() {
  const std::string_view output = tls_->output();
  const ssize_t count =
      ::send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  counters_.bytes_sent += static_cast<std::size_t>(count);
  bytes_sent_ += static_cast<std::size_t>(count);
  tls_->output_sent(static_cast<std::size_t>(count));
  return true;
}

std::string Link::describe() {
  const int socket = socket_.native_handle();
  int unread = 0;
  int unacknowledged = 0;
  ::ioctl(socket, FIONREAD, &unread);
  ::ioctl(socket, TIOCOUTQ, &unacknowledged);
  tcp_info tcp{};
  socklen_t size = sizeof tcp;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &tcp, &size);
  return fmt::format(
      "sent {} bytes, with {} frames and {} bytes to go and {} write due; received {} bytes, {} of "
      "them of the next frame, with {} read due. TCP: state {}, {} bytes unread, {} "
      "unacknowledged, {} retransmits, {} probes, last sent {} ms ago, last received {} ms ago",
      bytes_sent_, writer_.frames(), tls_->output().size(), will_write_ ? "a" : "no",
      bytes_received_, bytes_of_frame_, is_reading_ ? "a" : "no", tcp.tcpi_state, unread,
      unacknowledged, tcp.tcpi_total_retrans, tcp.tcpi_probes, tcp.tcpi_last_data_sent,
      tcp.tcpi_last_data_recv);
}

void Link::say_goodbye() {
  tls_->say_goodbye();
  write_output();
}

void Link::fail() {
  if (!socket_.is_open()) return;
  close();
  handlers_.on_end(*this, tls_->peer_said_goodbye());
}

void Link::close() {
  if (!socket_.is_open()) return;
  socket_.close();
  counters_.frames_dropped += writer_.frames();
  --counters_.links;
}

}  // namespace polder
