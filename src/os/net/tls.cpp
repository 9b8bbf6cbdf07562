#include "os/net/tls.hpp"

#include <openssl/ssl.h>

#include <cstring>

#include "model/errors.hpp"
#include "os/net/openssl.hpp"

namespace polder {
namespace {

using openssl::must;

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

// Well below the 2^24.5 records for which RFC 8446 trusts one AES-GCM key. A job passes that in
// hours.
constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 22;

}  // namespace

TlsContext::TlsContext(const Identity& identity)
    : context_(must(SSL_CTX_new(TLS_method())), SSL_CTX_free) {
  SSL_CTX* const context = context_.get();
  must(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION));
  must(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"));
  must(SSL_CTX_set1_groups_list(context, openssl::kKeyExchanges));
  must(SSL_CTX_set_num_tickets(context, 0));
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // the peer has the authority already
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  must(X509_STORE_add_cert(SSL_CTX_get_cert_store(context),
                           must(openssl::parse_certificate(identity.authority)).get()));
  must(SSL_CTX_use_certificate(context,
                               must(openssl::parse_certificate(identity.certificate)).get()));
  must(SSL_CTX_use_PrivateKey(context, must(openssl::parse_key(identity.private_key)).get()));
}

SSL_CTX* TlsContext::share() const {
  must(SSL_CTX_up_ref(context_.get()));
  return context_.get();
}

// Connects OpenSSL to a session's buffers.
struct TlsSession::Transport {
  static TlsSession& session_of(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* out, std::size_t size, std::size_t* done) {
    std::span<const std::byte>& unread = session_of(bio).unread_;
    BIO_clear_retry_flags(bio);
    *done = std::min(size, unread.size());
    if (*done == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(out, unread.data(), *done);
    unread = unread.subspan(*done);
    return 1;
  }

  static int write(BIO* bio, const char* data, std::size_t size, std::size_t* done) {
    session_of(bio).output_.append(data, size);
    *done = size;
    return 1;
  }

  static long control(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1 : 0; }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const instance = [] {
      BIO_METHOD* made = must(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "polder"));
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    return instance;
  }
};

TlsSession::TlsSession(const TlsContext& context, Role role)
    : ssl_(must(SSL_new(context.context_.get()))) {
  BIO* const bio = must(BIO_new(Transport::method()));
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  if (role == Role::kClient) {
    SSL_set_connect_state(ssl_);
  } else {
    SSL_set_accept_state(ssl_);
  }
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

void TlsSession::output_sent(std::size_t size) {
  output_sent_ += size;
  if (output_sent_ < output_.size()) return;
  output_.clear();
  output_sent_ = 0;
}

bool TlsSession::handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_);
  if (result != 1) throw_unless_starved(result);
  return result == 1;
}

std::size_t TlsSession::decrypt(std::span<std::byte> out) {
  if (unread_.empty() && SSL_pending(ssl_) == 0) return 0;
  ERR_clear_error();  // or another's leftovers would look like a failure here
  std::size_t size = 0;
  const int result = SSL_read_ex(ssl_, out.data(), out.size(), &size);
  if (result != 1) throw_unless_starved(result);
  return size;
}

void TlsSession::throw_unless_starved(int result) const {
  if (SSL_get_error(ssl_, result) != SSL_ERROR_WANT_READ) {
    throw Malformed("TLS failed: " + openssl::take_error());
  }
}

bool TlsSession::peer_said_goodbye() const {
  return (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void TlsSession::encrypt(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const auto part = bytes.first(std::min(bytes.size(), kRecordBytes - open_record_.size()));
    bytes = bytes.subspan(part.size());
    if (part.size() == kRecordBytes) {
      write_record(part);
    } else {
      open_record_.insert(open_record_.end(), part.begin(), part.end());
      if (open_record_.size() == kRecordBytes) seal();
    }
  }
}

void TlsSession::seal() {
  if (open_record_.empty()) return;
  write_record(open_record_);
  open_record_.clear();
}

void TlsSession::write_record(std::span<const std::byte> bytes) {
  if (++records_ % kRecordsPerKey == 0) SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED);
  std::size_t written = 0;
  if (SSL_write_ex(ssl_, bytes.data(), bytes.size(), &written) != 1) {
    throw Malformed("TLS failed: " + openssl::take_error());
  }
}

void TlsSession::say_goodbye() { SSL_shutdown(ssl_); }

}  // namespace polder
