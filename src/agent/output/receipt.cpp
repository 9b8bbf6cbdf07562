#include "agent/output/receipt.hpp"

#include <fcntl.h>

namespace polder {

ReceiptFile::ReceiptFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "receipt";
  file_ = Descriptor(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644),
                             "cannot write " + path.string()));
}

void ReceiptFile::write(const Receipt& receipt) const {
  checked(::pwrite(file_.get(), &receipt, sizeof receipt, 0), "cannot write a receipt");
}

Receipt ReceiptFile::read() const {
  Receipt receipt;
  if (::pread(file_.get(), &receipt, sizeof receipt, 0) < 0) receipt.error = errno;
  return receipt;
}

}  // namespace polder
