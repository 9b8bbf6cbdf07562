#include "image/job/process_calls.hpp"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/utsname.h>

#include "model/snapshot.hpp"

namespace polder::image {
namespace {

using namespace std::chrono_literals;

constexpr auto kHost = ObservedLog::Topic::kHost;
constexpr auto kTick = 10ms;  // of times()
constexpr auto kMostSleepInSuperstep = 250ms;

// Linux's own sizes, which are not the C library's.
constexpr std::size_t kSignalSetBytes = 8;
constexpr std::size_t kSignalActionBytes = 32;

long pass_on(const SystemCall& call) {
  return or_error(::syscall(call.number, call[0], call[1], call[2], call[3], call[4], call[5]));
}

template <class T>
long give(const SystemCall& call, std::size_t place, const T& value) {
  if (call[place] != 0) *call.pointer<T>(place) = value;
  return 0;
}

}  // namespace

std::optional<long> ProcessCalls::serve(const SystemCall& call) {
  for (const auto part : {&ProcessCalls::serve_threads, &ProcessCalls::serve_time,
                          &ProcessCalls::serve_memory, &ProcessCalls::serve_process}) {
    if (const std::optional<long> result = (this->*part)(call)) return result;
  }
  return std::nullopt;
}

long ProcessCalls::map(const SystemCall& call) {
  const std::size_t size = call[1];
  const int protection = call.integer(2);
  const int flags = call.integer(3);
  if ((flags & MAP_FIXED) != 0) mapped_.forget(call[0], size);
  if ((flags & MAP_ANONYMOUS) != 0) return memory_.map(call[0], size, protection, flags);
  const OpenFile& opened = files_[call.integer(4)];
  FileNode& file = files_.node_of(opened);
  const bool is_shared = (flags & MAP_SHARED) != 0;
  if (is_shared && opened.writes()) {
    throw UsageError("the program maps " + file.path +
                     " with MAP_SHARED, and a replay could not hold back what it stores there. Use "
                     "write(), or MAP_PRIVATE");
  }
  if (!opened.reads() || (is_shared && (protection & PROT_WRITE) != 0)) return -EACCES;
  const long address = memory_.map(call[0], size, PROT_READ | PROT_WRITE, flags);
  if (address < 0) return address;
  if (const long read = files_.read(call.integer(4), {at(address), size}, call[5]); read < 0) {
    memory_.unmap(address, size);
    return read == -EISDIR ? -ENODEV : read;
  }
  memory_.protect(address, size, protection);
  if ((protection & PROT_EXEC) != 0) code_.note(file.path, address, size, call[5]);
  // Only the dynamic loader gives that flag. The C library shares tables that never change.
  if ((flags & MAP_DENYWRITE) == 0 && !file.path.starts_with("/usr/lib"))
    mapped_.add(address, size, file, call[5], is_shared);
  return address;
}

std::optional<long> ProcessCalls::serve_memory(const SystemCall& call) {
  switch (call.number) {
    case SYS_mmap:
      return map(call);
    case SYS_munmap:
      if (call[0] % kPageBytes == 0) mapped_.forget(call[0], call[1]);
      return memory_.unmap(call[0], call[1]);
    case SYS_mprotect:
      return memory_.protect(call[0], call[1], call.integer(2));
    case SYS_mremap:
      return call.integer(3) == MREMAP_MAYMOVE ? mapped_.resize(call[0], call[1], call[2])
                                               : -ENOMEM;
    case SYS_brk:
      return memory_.move_break(call[0]);
    case SYS_madvise:  // MADV_FREE would zero pages at a time of the kernel's choosing
      if (call.integer(2) == MADV_DONTNEED || call.integer(2) == MADV_HUGEPAGE) {
        if (pass_on(call) == 0 && call.integer(2) == MADV_DONTNEED)
          mapped_.read_again(call[0], call[1]);
      }
      return 0;
    default:
      return std::nullopt;
  }
}

long ProcessCalls::futex(SystemCall call) {
  const int operation = call.integer(1) & FUTEX_CMD_MASK;
  if (operation == FUTEX_WAKE || operation == FUTEX_WAKE_BITSET) return pass_on(call);
  if (operation != FUTEX_WAIT && operation != FUTEX_WAIT_BITSET) return -ENOSYS;
  timespec patience{};
  if (operation == FUTEX_WAIT_BITSET && call[3] != 0) {
    const clockid_t clock =
        (call[1] & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    patience = clocks_.time_until(clock, *call.pointer<timespec>(3));
    call.arguments[1] = FUTEX_WAIT | (call[1] & FUTEX_PRIVATE_FLAG);
    call.arguments[3] = reinterpret_cast<long>(&patience);
  }
  return threads_.sleep([&] { return pass_on(call); });
}

std::optional<long> ProcessCalls::serve_threads(const SystemCall& call) {
  switch (call.number) {
    case SYS_futex:
      return futex(call);
    case SYS_sched_yield:
      return threads_.sleep([&] { return pass_on(call); });
    case SYS_clone:
      has_had_threads_ = true;
      log_.note_threads();
      return threads_.clone(call);
    case SYS_exit:
      threads_.end_caller();
    case SYS_arch_prctl:
      if (call[0] != ARCH_SET_FS) return -EINVAL;
      threads_.caller().thread_pointer = call[1];
      return 0;
    case SYS_set_tid_address:
    case SYS_gettid:
      return threads_.caller().id;
    case SYS_sched_getaffinity:
      return observe({call.number, {0, call[1], call[2]}}, 2, call[1]);
    default:
      return std::nullopt;
  }
}

// A rank may sleep until somebody has seen its lines or files, or until another rank has written
// one.
// If it has threads, it may be waiting for those, and then sleeps otherwise in a replay.
long ProcessCalls::sleep(timespec time, std::optional<clockid_t> until_on) {
  if (!has_had_threads_ && !std::exchange(has_passed_for_sleep_, false)) {
    const timespec span = until_on ? time_between(clocks_.read(*until_on), time) : time;
    slept_ += std::min<time_t>(span.tv_sec, 1) * 1s + span.tv_nsec * 1ns;
    has_passed_for_sleep_ = slept_ > kMostSleepInSuperstep;
    if (has_passed_for_sleep_) throw NeedsBoundary{};
  }
  if (until_on) time = clocks_.time_until(*until_on, time);
  return threads_.sleep([&] { return or_error(::nanosleep(&time, nullptr)); });
}

std::optional<long> ProcessCalls::serve_time(const SystemCall& call) {
  switch (call.number) {
    case SYS_clock_gettime:
      return give(call, 1, to_timespec(clocks_.read(call.integer(0))));
    case SYS_clock_getres:
      return give(call, 1, to_timespec(1ns));
    case SYS_gettimeofday:
      give<struct timezone>(call, 1, {});
      return give(call, 0, to_timeval(clocks_.read(CLOCK_REALTIME)));
    case SYS_time: {
      const long seconds = clocks_.read(CLOCK_REALTIME) / 1s;
      return give(call, 0, seconds), seconds;
    }
    case SYS_times:
      give(call, 0, tms{.tms_utime = clocks_.read(CLOCK_PROCESS_CPUTIME_ID) / kTick});
      return clocks_.read(CLOCK_MONOTONIC) / kTick;
    case SYS_getrusage: {
      const long result = observe(call, 1, sizeof(rusage));
      if (call.integer(0) == RUSAGE_CHILDREN) return result;
      call.pointer<rusage>(1)->ru_utime = to_timeval(clocks_.read(CLOCK_PROCESS_CPUTIME_ID));
      call.pointer<rusage>(1)->ru_stime = {};
      return result;
    }
    case SYS_nanosleep:
      return sleep(*call.pointer<timespec>(0));
    case SYS_clock_nanosleep: {
      const timespec& time = *call.pointer<timespec>(2);
      return (call[1] & TIMER_ABSTIME) != 0 ? sleep(time, call.integer(0)) : sleep(time);
    }
    default:
      return std::nullopt;
  }
}

// A call that only fills `size` bytes at one of its arguments.
long ProcessCalls::observe(const SystemCall& call, std::size_t place, std::size_t size) {
  char* const out = call.pointer(place);
  const auto [result, bytes] = log_.get({kHost, call.number, size}, [&] {
    const long result = pass_on(call);
    return std::pair(result, out != nullptr ? std::string(out, size) : "");
  });
  bytes.copy(out, bytes.size());
  return result;
}

std::optional<long> ProcessCalls::serve_process(const SystemCall& call) {
  switch (call.number) {
    case SYS_getpid:
      if (!process_id_) process_id_ = log_.get({kHost, call.number}, ::getpid);
      return process_id_;
    case SYS_getppid:
      return log_.get({kHost, call.number}, ::getppid);
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return log_.get({kHost, call.number}, [&] { return pass_on(call); });
    case SYS_uname:
      return observe(call, 0, sizeof(utsname));
    case SYS_sysinfo:
      return observe(call, 0, sizeof(struct sysinfo));
    case SYS_getrandom:
      return observe(call, 0, call[1]);
    case SYS_getcpu:
      give(call, 1, 0);
      return observe({call.number, {call[0]}}, 0, sizeof(int));
    case SYS_prlimit64:  // a new limit would be the host's, and the stack has its size already
      return observe({call.number, {0, call[1], 0, call[3]}}, 3, sizeof(rlimit));
    case SYS_umask:
      file_mask_ = call[0];
      return pass_on(call);
    // No signal reaches the program, since a replay could not deliver it at the same instruction.
    case SYS_rt_sigaction:
      return give(call, 2, std::array<char, kSignalActionBytes>{});
    case SYS_rt_sigprocmask:
      return give(call, 2, std::array<char, kSignalSetBytes>{});
    case SYS_sigaltstack:
      return give(call, 1, stack_t{.ss_flags = SS_DISABLE});
    // These change no result. The agent chooses a worker's cores.
    case SYS_set_robust_list:
    case SYS_sched_setaffinity:
    case SYS_fadvise64:
    case SYS_mlock:
    case SYS_munlock:
      return 0;
    // Libraries do without these, as on a kernel or a file system that lacks them.
    case SYS_clone3:
    case SYS_rseq:
    case SYS_statx:
    case SYS_renameat2:
    case SYS_sendfile:
    case SYS_copy_file_range:
    case SYS_flock:
    case SYS_get_mempolicy:
    case SYS_set_mempolicy:
    case SYS_mbind:
      return -ENOSYS;
    case SYS_fallocate:
      return -EOPNOTSUPP;
    case SYS_prctl:
      return -EINVAL;
    default:
      return std::nullopt;
  }
}

void ProcessCalls::restore() {
  clocks_.restore();
  if (has_had_threads_) log_.note_threads();
  if (file_mask_) ::umask(*file_mask_);
}

}  // namespace polder::image
