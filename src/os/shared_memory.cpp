#include "os/shared_memory.hpp"

#include <sys/mman.h>
#include <sys/stat.h>

#include "model/errors.hpp"

namespace polder {
namespace {

// A slot keeps its size class for good, so the file must be larger than all that is ever in use.
constexpr off_t kFileSizeInMemories = 4;

constexpr std::size_t kFaultAroundBytes = std::size_t{64} * 1024;

// A write fault maps one page. A read fault maps, writable, all the pages around it that already
// exist. And where this process has been before, a read costs no fault at all.
void touch(std::span<const std::byte> bytes) {
  const volatile std::byte* data = bytes.data();
  for (std::size_t at = 0; at < bytes.size(); at += kFaultAroundBytes)
    std::ignore = std::byte{data[at]};
  std::ignore = std::byte{data[bytes.size() - 1]};
}

}  // namespace

Descriptor make_sparse_file(const char* name) {
  Descriptor file(checked(::memfd_create(name, MFD_CLOEXEC), "cannot share memory"));
  const off_t memory = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  checked(::ftruncate(file.get(), kFileSizeInMemories * memory), "cannot size the shared memory");
  return file;
}

Mapping::Mapping(int fd) {
  struct stat status {};
  checked(::fstat(fd, &status), "cannot find the shared memory");
  const auto size = static_cast<std::size_t>(status.st_size);
  void* base = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, fd, 0);
  checked(base == MAP_FAILED ? -1 : 0, "cannot map the shared memory (is `ulimit -v` set?)");
  ::madvise(base, size, MADV_DONTDUMP);  // a core dump would fill in every hole
  // Otherwise an exit marks each page as recently used, under a lock that the whole host shares.
  ::madvise(base, size, MADV_RANDOM);
  bytes_ = {static_cast<std::byte*>(base), size};
}

Mapping::~Mapping() { ::munmap(bytes_.data(), bytes_.size()); }

std::span<std::byte> Mapping::at(std::uint64_t offset, std::size_t size) const {
  POLDER_ASSERT(offset <= bytes_.size() && size <= bytes_.size() - offset);
  return bytes_.subspan(offset, size);
}

std::optional<std::uint64_t> Mapping::offset_of(const Buffer& buffer) const {
  const std::uint64_t offset = reinterpret_cast<std::uintptr_t>(buffer.bytes().data()) -
                               reinterpret_cast<std::uintptr_t>(bytes_.data());
  return offset < bytes_.size() ? std::optional(offset) : std::nullopt;
}

std::span<std::byte> Mapping::prepare(const Slot& slot, std::size_t size) const {
  const std::span<std::byte> bytes = at(slot.offset, size);
  if (slot.fresh) {
    ::madvise(bytes.data(), size, MADV_POPULATE_WRITE);  // if it fails, plain faults do the work
  } else {
    touch(bytes);
  }
  return bytes;
}

}  // namespace polder
