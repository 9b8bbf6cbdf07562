#include "image/machine/loader.hpp"

#include <elf.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstring>
#include <sstream>

#include "image/files/real_file.hpp"
#include "model/snapshot.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

// Fortran programs keep large arrays on the stack, and pages that are never touched cost nothing.
constexpr rlim_t kLeastStackBytes = rlim_t{256} << 20;
constexpr rlim_t kMostStackBytes = rlim_t{8} << 30;

// For the arguments and the environment, and as much for their lists. So no address on the stack
// depends on a host's variables.
constexpr std::size_t kTextBytes = std::size_t{8} << 20;

struct Loaded {
  Address base = 0;
  Address entry = 0;
  Address headers = 0;
  std::size_t header_count = 0;
  std::string interpreter;
  int stack_protection = PROT_READ | PROT_WRITE;
};

Address mapped(long result) {
  errno = static_cast<int>(-result);
  return checked(result, "cannot map the program");
}

template <class T>
T read_struct(const Descriptor& file, std::uint64_t offset) {
  T value{};
  read_at(file, offset, sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

int protection_of(const Elf64_Phdr& segment) {
  return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

bool is_sound(const Elf64_Phdr& segment, std::uint64_t file_bytes) {
  if (segment.p_type != PT_LOAD && segment.p_type != PT_INTERP) return true;
  if (segment.p_filesz > file_bytes - std::min(segment.p_offset, file_bytes)) return false;
  if (segment.p_type == PT_INTERP) return segment.p_filesz > 0;
  return segment.p_filesz <= segment.p_memsz &&
         std::max(segment.p_vaddr, segment.p_memsz) < gate::kImageEnd;
}

Loaded load_file(const std::string& path, AddressSpace& memory, CodeFiles& code) {
  const Descriptor file = open_to_read(path);
  const auto header = read_struct<Elf64_Ehdr>(file, 0);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0)
    throw UsageError(fmt::format("cannot read {} as a program", path));
  const std::uint64_t file_bytes = status_of(path).size;
  std::vector<Elf64_Phdr> segments;
  Address begin = ~Address{0};
  Address end = 0;
  for (std::size_t number = 0; number < header.e_phnum; ++number) {
    const Elf64_Phdr& segment = segments.emplace_back(
        read_struct<Elf64_Phdr>(file, header.e_phoff + number * header.e_phentsize));
    if (!is_sound(segment, file_bytes))
      throw UsageError(fmt::format("{} is cut short or damaged. Build or copy it again", path));
    if (segment.p_type != PT_LOAD) continue;
    begin = std::min(begin, segment.p_vaddr / kPageBytes * kPageBytes);
    end = std::max(end, segment.p_vaddr + segment.p_memsz);
  }

  const int flags = MAP_NORESERVE | (header.e_type == ET_EXEC ? MAP_FIXED_NOREPLACE : 0);
  const Address base =
      mapped(memory.map(begin, end - begin, PROT_READ | PROT_WRITE, flags)) - begin;
  Loaded loaded{.base = base, .entry = base + header.e_entry, .header_count = header.e_phnum};
  for (const Elf64_Phdr& segment : segments) {
    const Address address = base + segment.p_vaddr;
    if (segment.p_type == PT_PHDR) loaded.headers = address;
    if (segment.p_type == PT_GNU_STACK) loaded.stack_protection = protection_of(segment);
    if (segment.p_type == PT_INTERP)
      loaded.interpreter = read_at(file, segment.p_offset, segment.p_filesz - 1);
    if (segment.p_type != PT_LOAD) continue;
    read_into(file, segment.p_offset, {at(address), segment.p_filesz});
    const std::size_t before = address % kPageBytes;
    mapped(memory.protect(address - before, before + segment.p_memsz, protection_of(segment)));
    if ((segment.p_flags & PF_X) != 0) code.note(path, address, segment.p_memsz, segment.p_vaddr);
  }
  return loaded;
}

// The host opens all files, so only it needs the agent's preloaded library.
std::string without_agents_library(const std::string& libraries) {
  std::istringstream list(libraries);
  std::string rest;
  for (std::string library; std::getline(list, library, ':');) {
    if (!library.starts_with("/proc/")) rest += library + ':';
  }
  return rest;
}

std::vector<std::string> environment() {
  std::map<std::string, std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (char* const sign = std::strchr(*entry, '=')) variables[{*entry, sign}] = sign + 1;
  }
  variables["LD_PRELOAD"] = without_agents_library(variables["LD_PRELOAD"]);
  // A lazy binding would store the registers in the room that the first processor needed.
  variables["LD_BIND_NOW"] = '1';
  std::string& tunables = variables["GLIBC_TUNABLES"];
  tunables +=
      fmt::format("{}glibc.cpu.hwcaps=-AVX512F,-AVX512CD,-AVX512BW,-AVX512DQ,-AVX512VL,-RTM,-FMA4",
                  tunables.empty() ? "" : ":");
  // Or each rank would take all the cores of the host on which it happens to start.
  variables.try_emplace("OMP_NUM_THREADS", "1");
  // OpenMP's default. Under OMP_WAIT_POLICY=active its idle threads would never sleep for a save.
  if (const auto policy = variables.find("OMP_WAIT_POLICY");
      policy != variables.end() && ::strcasecmp(policy->second.c_str(), "active") == 0) {
    variables.try_emplace("GOMP_SPINCOUNT", "300000");
  }
  std::vector<std::string> entries;
  for (const auto& [name, value] : variables) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

}  // namespace

ThreadState load(const Program& program, std::uint64_t seed, AddressSpace& memory,
                 CodeFiles& code) {
  const Loaded main = load_file(program.path, memory, code);
  const Loaded interpreter = load_file(main.interpreter, memory, code);

  rlimit limit{};
  checked(::getrlimit(RLIMIT_STACK, &limit), "getrlimit");
  const std::size_t stack_bytes =
      round_up(std::clamp(limit.rlim_cur, kLeastStackBytes, kMostStackBytes), kPageBytes) +
      2 * kTextBytes;
  mapped(memory.map(gate::kImageEnd - stack_bytes, stack_bytes, main.stack_protection,
                    MAP_FIXED_NOREPLACE | MAP_NORESERVE));

  Address next_text = gate::kImageEnd - kTextBytes;
  const auto place = [&](std::string_view text) {
    return std::exchange(next_text, next_text + text.copy(at(next_text), text.size()) + 1);
  };
  const Address random = place(chars_in(core::bytes_of(digest_of(core::bytes_of(seed)))));
  const Address platform = place("x86_64");
  const Address path = place(program.path);
  std::vector<std::uint64_t> words{program.arguments.size()};
  for (const auto& list : {program.arguments, environment()}) {
    for (const std::string& text : list) words.push_back(place(text));
    words.push_back(0);
  }
  // With no AT_SYSINFO_EHDR, the C library reads the clock by a system call.
  for (const auto key :
       {AT_HWCAP, AT_HWCAP2, AT_PAGESZ, AT_CLKTCK, AT_UID, AT_EUID, AT_GID, AT_EGID, AT_SECURE}) {
    words.insert(words.end(), {static_cast<std::uint64_t>(key), ::getauxval(key)});
  }
  words.insert(words.end(), {AT_PHDR, main.headers, AT_PHNUM, main.header_count, AT_PHENT,
                             sizeof(Elf64_Phdr), AT_ENTRY, main.entry, AT_BASE, interpreter.base,
                             AT_RANDOM, random, AT_PLATFORM, platform, AT_EXECFN, path, AT_NULL});
  const Address stack = gate::kImageEnd - 2 * kTextBytes;
  std::ranges::copy(words, at<std::uint64_t>(stack));
  return ThreadState::first(interpreter.entry, stack);
}

bool has_avx2_and_fma() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
         __builtin_cpu_supports("bmi2");
}

}  // namespace polder::image
