// Mutual TLS 1.3 as a filter between buffers. It touches no socket, so its owner decides how many
// records go into one system call.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "os/net/job_key.hpp"

struct ssl_st;
struct ssl_ctx_st;

namespace polder {

// Trusts whoever shows a certificate from the job key. May be shared between threads.
class TlsContext {
 public:
  explicit TlsContext(const Identity& identity);

  // For a stream of Asio's. The caller owns one reference.
  ssl_ctx_st* share() const;

 private:
  friend class TlsSession;
  std::shared_ptr<ssl_ctx_st> context_;
};

// Throws Malformed if the peer is a stranger, sends garbage or says goodbye.
class TlsSession {
 public:
  enum class Role { kClient, kServer };

  TlsSession(const TlsContext& context, Role role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // From the socket. Fill it again only after handshake() or decrypt() has asked for more.
  std::span<std::byte> input_space() { return {input_.get(), kInputBytes}; }
  void input_filled(std::size_t size) { unread_ = input_space().first(size); }

  // For the socket.
  std::string_view output() const { return std::string_view(output_).substr(output_sent_); }
  void output_sent(std::size_t size);

  bool handshake();                               // false if it needs more input
  std::size_t decrypt(std::span<std::byte> out);  // 0 if it needs more input
  bool peer_said_goodbye() const;

  // Short runs share a record, so bytes may be held back until seal().
  void encrypt(std::span<const std::byte> bytes);
  void seal();
  void say_goodbye();

 private:
  static constexpr std::size_t kInputBytes = std::size_t{128} * 1024;
  struct Transport;

  void write_record(std::span<const std::byte> bytes);
  void throw_unless_starved(int result) const;

  ssl_st* ssl_;
  std::unique_ptr<std::byte[]> input_ = std::make_unique_for_overwrite<std::byte[]>(kInputBytes);
  std::span<const std::byte> unread_;
  std::vector<std::byte> open_record_;
  std::string output_;
  std::size_t output_sent_ = 0;
  std::uint64_t records_ = 0;
};

}  // namespace polder
