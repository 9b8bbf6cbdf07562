#include "os/net/job_key.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <set>

#include "model/errors.hpp"
#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"
#include "os/net/openssl.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;
using openssl::must;
using openssl::Owned;

constexpr std::uintmax_t kMaxKeyFileBytes = 65536;

Owned<EVP_PKEY> make_key() {
  return Owned<EVP_PKEY>(must(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")));
}

// Valid at all times, so that neither a wrong clock nor a long job can break a link.
Owned<X509> make_certificate(EVP_PKEY* key, const std::string& name) {
  Owned<X509> certificate(must(X509_new()));
  X509* const raw = certificate.get();
  std::uint64_t serial = 0;
  must(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  must(X509_set_version(raw, X509_VERSION_3));
  must(ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), serial));
  must(ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19700101000000Z"));
  must(ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z"));
  must(X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "CN", MBSTRING_ASC,
                                  reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0));
  must(X509_set_pubkey(raw, key));
  return certificate;
}

void extend(X509* certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION> extension(
      must(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str())));
  must(X509_add_ext(certificate, extension.get(), -1));
}

void sign(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  must(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  must(X509_sign(certificate, issuer_key, EVP_sha256()));
}

template <class Write>
std::string written_by(Write write) {
  const Owned<BIO> bio(must(BIO_new(BIO_s_mem())));
  must(write(bio.get()));
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

std::string to_pem(X509* certificate) {
  return written_by([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

std::string to_pem(EVP_PKEY* key) {
  return written_by([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string alternative_name(const std::string& host) {
  std::error_code not_an_ip;
  asio::ip::make_address(host, not_an_ip);
  if (!not_an_ip) return fmt::format("IP:{}", host.substr(0, host.find('%')));
  const auto fits = [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  if (host.empty() || !std::ranges::all_of(host, fits)) {
    throw UsageError(fmt::format("'{}' is neither a host name nor an IP address", host));
  }
  return fmt::format("DNS:{}", host);
}

bool is_job_key(std::string_view pem) {
  const Owned<X509> authority = openssl::parse_certificate(pem);
  const Owned<EVP_PKEY> key = openssl::parse_key(pem);
  const bool valid = authority && key && X509_check_ca(authority.get()) == 1 &&
                     X509_verify(authority.get(), key.get()) == 1;
  ERR_clear_error();
  return valid;
}

}  // namespace

JobKey JobKey::generate() {
  const Owned<EVP_PKEY> key = make_key();
  const Owned<X509> authority = make_certificate(key.get(), "Polder job");
  extend(authority.get(), NID_basic_constraints, "critical,CA:TRUE");
  extend(authority.get(), NID_key_usage, "critical,keyCertSign");
  sign(authority.get(), authority.get(), key.get());
  return JobKey(to_pem(authority.get()) + to_pem(key.get()));
}

JobKey JobKey::load(const fs::path& path) {
  const std::string name = path.string();
  const auto unusable = [&](std::string_view reason) {
    return UsageError(
        fmt::format("{}; make a key with `polder keygen`, and copy it to every machine", reason));
  };
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error) throw unusable(fmt::format("cannot read the key {}: {}", name, error.message()));
  std::string pem;
  try {
    if (size <= kMaxKeyFileBytes) pem = read_file(path);
  } catch (const std::system_error& failure) {
    throw UsageError(failure.what());
  }
  if (!is_job_key(pem)) throw unusable(fmt::format("{} is not a job key", name));
  // A key that is another user's, as a mounted secret is root's, can be read only through a group.
  struct stat status {};
  checked(::stat(path.c_str(), &status), "cannot read the key " + name);
  if ((status.st_mode & (status.st_uid == ::geteuid() ? S_IRWXG | S_IRWXO : S_IRWXO)) != 0) {
    throw UsageError(fmt::format("other users can get at the key {0}; run `chmod 600 {0}`", name));
  }
  return JobKey(std::move(pem));
}

void JobKey::save(const fs::path& path) const {
  try {
    if (fs::exists(fs::symlink_status(path))) {
      throw UsageError(
          fmt::format("{} already exists; remove it, or choose another name", path.string()));
    }
    write_durably(path, pem_);
  } catch (const std::system_error& failure) {
    throw UsageError(failure.what());
  }
}

Identity JobKey::issue(const std::vector<std::string>& hosts) const {
  std::set<std::string> names{"DNS:localhost", "IP:127.0.0.1"};
  for (const std::string& host : local_ips()) names.insert(alternative_name(host));
  for (const std::string& host : hosts) names.insert(alternative_name(host));

  const Owned<X509> authority = must(openssl::parse_certificate(pem_));
  const Owned<EVP_PKEY> key = make_key();
  const Owned<X509> certificate = make_certificate(key.get(), "Polder machine");
  extend(certificate.get(), NID_basic_constraints, "critical,CA:FALSE");
  extend(certificate.get(), NID_key_usage, "critical,digitalSignature");
  extend(certificate.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  extend(certificate.get(), NID_subject_alt_name, fmt::format("{}", fmt::join(names, ",")));
  sign(certificate.get(), authority.get(), must(openssl::parse_key(pem_)).get());
  return {to_pem(authority.get()), to_pem(certificate.get()), to_pem(key.get())};
}

IdentityFiles write_identity(const Identity& identity, const fs::path& directory) {
  IdentityFiles files{directory / "authority.pem", directory / "certificate.pem",
                      directory / "private-key.pem"};
  create_directories_durably(directory);
  write_durably(files.authority, identity.authority);
  write_durably(files.certificate, identity.certificate);
  write_durably(files.private_key, identity.private_key);
  return files;
}

}  // namespace polder
