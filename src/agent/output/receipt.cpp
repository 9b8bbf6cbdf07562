#include "agent/output/receipt.hpp"

#include <fcntl.h>

#include "model/operations.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

constexpr const char* kName = "receipt";
constexpr Duration kLauncherSilence = std::chrono::seconds(10);
constexpr std::uint64_t kUnreleasedBytes = std::uint64_t{4} << 20;

}  // namespace

bool Receipt::is_silent() const { return Time::clock::now() > heard + kLauncherSilence; }

void release_front(int file, std::uint64_t passed_bytes) {
  if (passed_bytes < 2 * kUnreleasedBytes) return;
  const auto end = static_cast<off_t>((passed_bytes / kUnreleasedBytes - 1) * kUnreleasedBytes);
  ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, end);
}

bool ReceiptFile::exists_in(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kName);
}

void ReceiptFile::renew(const std::filesystem::path& directory, std::uint64_t kept_bytes) {
  const Receipt receipt{.heard = Time::clock::now()};
  const std::array parts{chars_in(std::as_bytes(std::span(&receipt, 1))),
                         chars_in(std::as_bytes(std::span(&kept_bytes, 1)))};
  write_durably(directory / kName, parts);
}

ReceiptFile::ReceiptFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kName;
  file_ = Descriptor(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644),
                             "cannot write " + path.string()));
}

void ReceiptFile::write(const Receipt& receipt) const {
  checked(::pwrite(file_.get(), &receipt, sizeof receipt, 0), "cannot write a receipt");
}

std::error_code ReceiptFile::keep(std::uint64_t bytes) const {
  const bool is_kept = ::pwrite(file_.get(), &bytes, sizeof bytes, sizeof(Receipt)) >= 0 &&
                       ::fdatasync(file_.get()) == 0;
  return {is_kept ? 0 : errno, std::generic_category()};
}

std::uint64_t ReceiptFile::kept_bytes() const {
  std::uint64_t bytes = 0;
  checked(::pread(file_.get(), &bytes, sizeof bytes, sizeof(Receipt)), "cannot read a receipt");
  return bytes;
}

Receipt ReceiptFile::read() const {
  Receipt receipt;
  if (::pread(file_.get(), &receipt, sizeof receipt, 0) < 0) receipt.error = errno;
  return receipt;
}

}  // namespace polder
