#include "image/machine/address_space.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "model/snapshot.hpp"
#include "os/descriptor.hpp"

namespace polder::image {
namespace {

constexpr int kFreshZeros = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// The bits of an entry of /proc/self/pagemap that say "in memory" and "swapped out".
constexpr std::uint64_t kIsTouched = std::uint64_t{3} << 62;

void add_page(std::vector<core::Bytes>& runs, const std::byte* page) {
  if (!runs.empty() && runs.back().data() + runs.back().size() == page) {
    runs.back() = {runs.back().data(), runs.back().size() + kPageBytes};
  } else {
    runs.emplace_back(page, kPageBytes);
  }
}

}  // namespace

AddressSpace::Opening::Opening(AddressSpace& memory, Address begin, Address end) : memory_(memory) {
  for (auto next = std::prev(memory.mappings_.upper_bound(begin));
       next != memory.mappings_.end() && next->first < end; ++next) {
    const auto& [start, mapping] = *next;
    if ((mapping.protection & kReadWrite) == kReadWrite) continue;
    checked(::mprotect(at(start), mapping.end - start, mapping.protection | kReadWrite),
            "mprotect");
    memory.opened_.push_back(start);
  }
}

Address AddressSpace::find_gap(std::size_t size) const {
  Address gap = gate::kImageBegin;
  for (auto next = mappings_.lower_bound(gap); next != mappings_.end(); ++next) {
    if (next->first - gap >= size) break;
    gap = next->second.end;
  }
  return gap;
}

void AddressSpace::split(Address address) {
  const auto after = mappings_.lower_bound(address);
  if (after == mappings_.begin()) return;
  Mapping& before = std::prev(after)->second;
  if (before.end <= address) return;
  mappings_[address] = before;
  before.end = address;
}

std::map<Address, AddressSpace::Mapping> AddressSpace::forget(Address begin, Address end) {
  split(begin);
  split(end);
  std::map<Address, Mapping> forgotten(mappings_.lower_bound(begin), mappings_.lower_bound(end));
  mappings_.erase(mappings_.lower_bound(begin), mappings_.lower_bound(end));
  return forgotten;
}

void AddressSpace::note(Address begin, Address end, int protection) {
  if (const auto next = mappings_.find(end);
      next != mappings_.end() && next->second.protection == protection) {
    end = mappings_.extract(next).mapped().end;
  }
  if (const auto after = mappings_.lower_bound(begin); after != mappings_.begin()) {
    const auto& [start, before] = *std::prev(after);
    if (before.end == begin && before.protection == protection) begin = start;
  }
  mappings_[begin] = {end, protection};
}

long AddressSpace::map(Address address, std::size_t size, int protection, int flags) {
  size = round_up(size, kPageBytes);
  if ((flags & MAP_FIXED) != 0) {
    unmap(address, size);
  } else if ((flags & MAP_FIXED_NOREPLACE) == 0) {
    address = find_gap(size);
    if (address > kFirstBreak || size > kFirstBreak - address) return -ENOMEM;
  }
  flags = kFreshZeros | (flags & MAP_NORESERVE);
  if (::mmap(at(address), size, protection, flags, -1, 0) == MAP_FAILED) return -errno;
  note(address, address + size, protection);
  return static_cast<long>(address);
}

long AddressSpace::unmap(Address address, std::size_t size) {
  if (address % kPageBytes != 0) return -EINVAL;
  for (const auto& [begin, mapping] : forget(address, address + round_up(size, kPageBytes)))
    checked(::munmap(at(begin), mapping.end - begin), "munmap");
  return 0;
}

long AddressSpace::protect(Address address, std::size_t size, int protection) {
  protection &= ~PROT_GROWSDOWN;  // the stack has its full size from the start
  if (::mprotect(at(address), size, protection) < 0) return -errno;
  for (const auto& [begin, mapping] : forget(address, address + round_up(size, kPageBytes)))
    note(begin, mapping.end, protection);
  return 0;
}

long AddressSpace::resize(Address address, std::size_t size, std::size_t new_size) {
  size = round_up(size, kPageBytes);
  new_size = round_up(new_size, kPageBytes);
  if (new_size <= size) {
    unmap(address + new_size, size - new_size);
    return static_cast<long>(address);
  }
  const int protection = std::prev(mappings_.upper_bound(address))->second.protection;
  if (map(address + size, new_size - size, protection, MAP_FIXED_NOREPLACE) >= 0)
    return static_cast<long>(address);
  const long moved = map(0, new_size, protection, 0);
  if (moved < 0) return moved;
  // Not by mremap, which fails or not as the kernel happens to have merged the mappings.
  {
    const Opening from(*this, address, address + size);
    const Opening to(*this, moved, moved + size);
    std::copy_n(at(address), size, at(moved));
  }
  unmap(address, size);
  return moved;
}

long AddressSpace::move_break(Address address) {
  const Address end = round_up(break_, kPageBytes);
  const Address new_end = round_up(address, kPageBytes);
  if (address >= kFirstBreak && address < gate::kImageEnd) {
    const long result = new_end > end ? map(end, new_end - end, kReadWrite, MAP_FIXED_NOREPLACE)
                                      : unmap(new_end, end - new_end);
    if (result >= 0) break_ = address;
  }
  return static_cast<long>(break_);
}

std::vector<core::Bytes> AddressSpace::touched_pages() {
  constexpr const char* kPageMap = "/proc/self/pagemap";
  const Descriptor page_map(checked(::open(kPageMap, O_RDONLY | O_CLOEXEC), kPageMap));
  std::vector<core::Bytes> runs;
  std::vector<std::uint64_t> entries(8192);
  for (const auto& [begin, mapping] : mappings_) {
    if ((mapping.protection & PROT_READ) == 0) {
      checked(::mprotect(at(begin), mapping.end - begin, PROT_READ), "mprotect");
      opened_.push_back(begin);
    }
    for (Address page = begin; page < mapping.end;) {
      const std::size_t count = std::min((mapping.end - page) / kPageBytes, entries.size());
      const ssize_t read = ::pread(page_map.get(), entries.data(), count * sizeof entries[0],
                                   static_cast<off_t>(page / kPageBytes * sizeof entries[0]));
      for (const std::uint64_t entry :
           std::span(entries).first(checked(read, kPageMap) / sizeof entries[0])) {
        if ((entry & kIsTouched) != 0) add_page(runs, at<std::byte>(page));
        page += kPageBytes;
      }
    }
  }
  return runs;
}

void AddressSpace::apply_protections() {
  for (const Address begin : std::exchange(opened_, {})) {
    const Mapping& mapping = mappings_.at(begin);
    checked(::mprotect(at(begin), mapping.end - begin, mapping.protection), "mprotect");
  }
}

void AddressSpace::restore(const std::function<void()>& load_pages) {
  for (const auto& [begin, mapping] : mappings_) {
    const void* const mapped =
        ::mmap(at(begin), mapping.end - begin, kReadWrite, kFreshZeros | MAP_NORESERVE, -1, 0);
    checked(mapped == MAP_FAILED ? -1 : 0, "cannot map the program's saved memory");
    opened_.push_back(begin);
  }
  load_pages();
  apply_protections();
}

}  // namespace polder::image
