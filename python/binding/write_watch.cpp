#include "write_watch.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <utility>

namespace polder::python {
namespace {

// From the interface of Linux 6.7, which older headers lack.
constexpr int kUserModeOnly = 1;
constexpr std::uint64_t kProtectUnpopulated = 1 << 13;
constexpr std::uint64_t kProtectAsynchronously = 1 << 15;
constexpr std::uint64_t kFailUnlessProtected = 2;
constexpr std::uint64_t kIsWritten = 2;

struct Scan {
  std::uint64_t size, flags, start, end, walk_end, regions, most_regions, most_pages;
  std::uint64_t inverted, required, any_of, returned;
};

constexpr auto kScanPageMap = _IOWR('f', 16, Scan);

}  // namespace

WriteWatch::Pages WriteWatch::pages_of(std::span<const std::byte> memory) {
  const std::uint64_t within = ::getpagesize() - 1;
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  return {start & ~within, (start + memory.size() + within) & ~within};
}

void WriteWatch::watch(std::span<const std::byte> memory) {
  if (!std::exchange(has_opened_, true)) {
    faults_ = Descriptor(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | kUserModeOnly)));
    page_map_ = Descriptor(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
    uffdio_api wanted{.api = UFFD_API, .features = kProtectUnpopulated | kProtectAsynchronously};
    if (::ioctl(faults_.get(), UFFDIO_API, &wanted) != 0) faults_ = {};
  }
  const auto [start, end] = pages_of(memory);
  uffdio_register entered{.range = {start, end - start}, .mode = UFFDIO_REGISTER_MODE_WP};
  uffdio_writeprotect protection{entered.range, UFFDIO_WRITEPROTECT_MODE_WP};
  if (::ioctl(faults_.get(), UFFDIO_REGISTER, &entered) == 0 &&
      ::ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &protection) == 0)
    watched_.emplace(start, end);
}

bool WriteWatch::is_unwritten(std::span<const std::byte> memory) const {
  const auto [start, end] = pages_of(memory);
  if (!watched_.contains({start, end})) return false;
  std::array<std::uint64_t, 3> region{};
  Scan scan{.size = sizeof scan,
            .flags = kFailUnlessProtected,
            .start = start,
            .end = end,
            .regions = reinterpret_cast<std::uintptr_t>(region.data()),
            .most_regions = 1,
            .most_pages = 1,
            .required = kIsWritten,
            .returned = kIsWritten};
  return ::ioctl(page_map_.get(), kScanPageMap, &scan) == 0 && scan.walk_end == end;
}

}  // namespace polder::python
