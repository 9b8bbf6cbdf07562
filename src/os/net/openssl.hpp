// Ownership and errors for OpenSSL's objects.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

namespace polder::openssl {

// Some hosts prefer P-384, which makes a handshake five times as dear.
inline constexpr const char* kKeyExchanges = "X25519:P-256";

struct Free {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <class T>
using Owned = std::unique_ptr<T, Free>;

// Empties this thread's queue of errors, and describes the last.
inline std::string take_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

// For calls that return null or zero on failure, and that no input should make fail.
template <class Result>
Result must(Result result) {
  if (!result) throw std::runtime_error("OpenSSL failed: " + take_error());
  return result;
}

inline Owned<BIO> reader_of(std::string_view text) {
  return Owned<BIO>(must(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))));
}

// These return null if the text holds none.
inline Owned<X509> parse_certificate(std::string_view pem) {
  return Owned<X509>(PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr));
}

inline Owned<EVP_PKEY> parse_key(std::string_view pem) {
  std::string password;  // without one, an encrypted key would prompt on the terminal
  return Owned<EVP_PKEY>(
      PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, nullptr, password.data()));
}

}  // namespace polder::openssl
