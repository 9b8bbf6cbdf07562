#include "os/preload/trapped_calls.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <cstring>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/trapped_numbers.hpp"

namespace polder::preload {
namespace {

using namespace input_socket;

#ifdef __x86_64__
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#else
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#endif

// No signal interrupts a call that the agent has taken up. Since Linux 5.19.
constexpr unsigned kWaitsToTheEnd = 1U << 5;

// A process can have only one listener. The filter answers this call, so that it can be told from
// a container's.
constexpr std::uint32_t kProbe = 0xb01d;
bool is_trapped() { return ::syscall(kProbe) < 0 && errno == EALREADY; }

int install_filter() {
  constexpr std::uint8_t kCount = std::size(kTrappedNumbers);
  std::array<sock_filter, kCount + 7> code{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kArchitecture, 0, kCount + 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kProbe, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EALREADY),
  }};
  for (std::uint8_t at = 0; at < kCount; ++at) {
    const auto to_the_last = static_cast<std::uint8_t>(kCount - at);
    code[5 + at] = BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kTrappedNumbers[at], to_the_last, 0);
  }
  code[kCount + 5] = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  code[kCount + 6] = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);
  const sock_fprog filter{code.size(), code.data()};
  const auto install = [&](unsigned flags) {
    return static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                      SECCOMP_FILTER_FLAG_NEW_LISTENER | flags, &filter));
  };
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) < 0) return -1;
  const int line = install(kWaitsToTheEnd);
  return line < 0 && errno == EINVAL ? install(0) : line;
}

// It would not get them under a filter.
bool gains_privileges(const char* program) {
  struct stat status {};
  return ::syscall(SYS_newfstatat, AT_FDCWD, program, &status, 0) == 0 &&
         (status.st_mode & (S_ISUID | S_ISGID)) != 0;
}

}  // namespace

void trap_calls(const char* program, bool is_native) {
  if (is_native && ::prctl(PR_GET_SECCOMP) > 0 && is_trapped()) return;
  const int line = !is_native || gains_privileges(program) ? -1 : install_filter();
  Path name;  // alone, as no question is asked about the system's folders
  const char* const slash = std::strrchr(program, '/');
  std::snprintf(name.data(), name.size(), "/%s", slash != nullptr ? slash + 1 : program);
  input_socket::tell(input_socket::message::IsTrapped{}, AT_FDCWD, name.data(), line);
  if (line >= 0) ::syscall(SYS_close, line);
}

}  // namespace polder::preload
