// The system calls that preload/trapped_calls.cpp traps, and that trap_listener.cpp understands.
#pragma once

#include <sys/syscall.h>

#include <cstdint>

namespace polder::input_socket {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
inline constexpr std::uint32_t kTrappedNumbers[]{
    SYS_openat,   SYS_openat2,  SYS_newfstatat, SYS_statx,  SYS_faccessat, SYS_faccessat2,
    SYS_unlinkat, SYS_renameat, SYS_renameat2,  SYS_linkat, SYS_mkdirat,   SYS_symlinkat,
    SYS_truncate, SYS_fchmodat, SYS_utimensat,
#ifdef SYS_open
    SYS_open,     SYS_creat,    SYS_stat,       SYS_lstat,  SYS_access,    SYS_unlink,
    SYS_rmdir,    SYS_rename,   SYS_link,       SYS_mkdir,  SYS_symlink,   SYS_chmod,
#endif
};

}  // namespace polder::input_socket
