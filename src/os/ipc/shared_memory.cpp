#include "os/ipc/shared_memory.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>

#include "model/errors.hpp"
#include "model/snapshot.hpp"

namespace polder {
namespace {

// A slot keeps its size class for good, so the file must be larger than all that is ever in use.
constexpr std::uint64_t kFileSizeInMemories = 4;
constexpr std::uint64_t kLeastFileBytes = std::uint64_t{1} << 20;

constexpr std::size_t kFaultAroundBytes = std::size_t{64} * 1024;

// A write fault maps one page. A read fault maps, writable, all the pages around it that already
// exist. And where this process has been before, a read costs no fault at all.
void touch(std::span<const std::byte> bytes) {
  const volatile std::byte* data = bytes.data();
  for (std::size_t at = 0; at < bytes.size(); at += kFaultAroundBytes)
    std::ignore = std::byte{data[at]};
  std::ignore = std::byte{data[bytes.size() - 1]};
}

// At the start of a huge page, or the file's huge pages would be mapped as small ones.
void* free_address_for(std::size_t size) {
  std::size_t room = size + kHugePageBytes;
  void* start =
      ::mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  ::munmap(start, room);
  return std::align(kHugePageBytes, size, start, room);
}

std::uint64_t limit_on(int resource) {
  rlimit limit{};
  checked(::getrlimit(resource, &limit), "cannot read a limit");
  return limit.rlim_cur;
}

std::uint64_t host_memory_bytes() { return ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE); }

}  // namespace

Descriptor make_sparse_file(const char* name, double share_of_address_space) {
  Descriptor file(checked(::memfd_create(name, MFD_CLOEXEC), "cannot share memory"));
  const auto share =
      static_cast<std::uint64_t>(share_of_address_space * static_cast<double>(limit_on(RLIMIT_AS)));
  const std::uint64_t size =
      std::min({kFileSizeInMemories * host_memory_bytes(), limit_on(RLIMIT_FSIZE), share});
  if (size < kLeastFileBytes)
    throw UsageError("there is too little room for shared memory" + describe_memory_limits());
  checked(::ftruncate(file.get(), static_cast<off_t>(size / kMinSlotBytes * kMinSlotBytes)),
          "cannot size the shared memory");
  return file;
}

std::uint64_t backed_bytes(int file) {
  struct stat status {};
  checked(::fstat(file, &status), "cannot find the shared memory");
  return static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
}

std::uint64_t private_resident_bytes() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return (resident - shared) * static_cast<std::uint64_t>(::getpagesize());
}

std::string describe_memory_limits() {
  std::string text;
  for (const auto& [resource, flag] : {std::pair(RLIMIT_AS, 'v'), std::pair(RLIMIT_FSIZE, 'f')}) {
    if (limit_on(resource) >= kFileSizeInMemories * host_memory_bytes()) continue;
    text += fmt::format(". `ulimit -{}` limits it to {} MiB", flag, limit_on(resource) >> 20);
  }
  return text;
}

Mapping::Mapping(int fd) {
  struct stat status {};
  checked(::fstat(fd, &status), "cannot find the shared memory");
  const auto size = static_cast<std::size_t>(status.st_size);
  void* base = ::mmap(free_address_for(size), size, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_NORESERVE, fd, 0);
  checked(base == MAP_FAILED ? -1 : 0, "cannot map the shared memory" + describe_memory_limits());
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
