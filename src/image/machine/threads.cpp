#undef _FORTIFY_SOURCE  // its longjmp refuses to leave a stack that it does not know
#include "image/machine/threads.hpp"

#include <asm/prctl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstring>
#include <thread>

#include "os/descriptor.hpp"
#include "polder/error.hpp"

// Loads the registers, in the order of <sys/ucontext.h>. A system call leaves its return address in
// rcx, so that register is free for the jump.
extern "C" [[noreturn]] void polder_enter_image(const greg_t* registers, const void* floating);
asm(R"(
  .text
  .type polder_enter_image, @function
polder_enter_image:
  fxrstor64 (%rsi)
  mov 0(%rdi), %r8
  mov 8(%rdi), %r9
  mov 16(%rdi), %r10
  mov 24(%rdi), %r11
  mov 32(%rdi), %r12
  mov 40(%rdi), %r13
  mov 48(%rdi), %r14
  mov 56(%rdi), %r15
  mov 72(%rdi), %rsi
  mov 80(%rdi), %rbp
  mov 88(%rdi), %rbx
  mov 96(%rdi), %rdx
  mov 104(%rdi), %rax
  mov 120(%rdi), %rsp
  mov 128(%rdi), %rcx
  mov 64(%rdi), %rdi
  jmp *%rcx
)");

namespace polder::image {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kHostStackBytes = std::size_t{4} << 20;
constexpr greg_t kSystemCallInstructionBytes = 2;
constexpr int kFirstThreadId = 1 << 22;  // above any of Linux

// Processor time, which a pause of the machine does not use up. OpenMP's idle threads spin for
// some milliseconds before they sleep.
constexpr std::clock_t kMostSecondsToStop = 10;

// Not through the C library, whose thread-local storage is what this changes.
[[gnu::always_inline]] inline void set_thread_pointer(Address pointer) {
  long number = SYS_arch_prctl;
  asm volatile("syscall" : "+a"(number) : "D"(ARCH_SET_FS), "S"(pointer) : "rcx", "r11", "memory");
}

// Each system call from an address in the image raises SIGSYS in place of its effect.
void trap_system_calls() {
  constexpr std::uint32_t kUpperHalf = offsetof(seccomp_data, instruction_pointer) + 4;
  std::array<sock_filter, 5> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kUpperHalf),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, gate::kImageBegin >> 32, 0, 2),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, gate::kImageEnd >> 32, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  checked(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  checked(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program),
          "cannot filter the program's system calls with seccomp");
}

ThreadState with_registers(ThreadState state, const ucontext_t& context) {
  std::ranges::copy(context.uc_mcontext.gregs, state.registers.begin());
  std::memcpy(state.floating_point.data(), context.uc_mcontext.fpregs, state.floating_point.size());
  return state;
}

}  // namespace

ThreadState ThreadState::first(Address entry, Address stack) {
  ThreadState state{.id = kFirstThreadId, .is_served = true};
  state.registers[REG_RIP] = static_cast<greg_t>(entry);
  state.registers[REG_RSP] = static_cast<greg_t>(stack);
  const _libc_fpstate as_the_abi_says{.cwd = 0x37f, .mxcsr = 0x1f80};
  std::memcpy(state.floating_point.data(), &as_the_abi_says, sizeof as_the_abi_says);
  return state;
}

// The stack protector would read its canary through the thread pointer.
__attribute__((no_stack_protector)) void Threads::on_signal(int signal, siginfo_t*, void* context) {
  auto& stop = *static_cast<ucontext_t*>(context);
  if (stop.uc_stack.ss_sp == nullptr)
    return;  // a thread of the host has crashed, and does so again
  Thread& thread = **static_cast<Thread**>(stop.uc_stack.ss_sp);
  set_thread_pointer(thread.host_thread_pointer);
  thread.all->serve(thread, signal, stop);
  set_thread_pointer(thread.state.thread_pointer);
}

[[gnu::noinline]] void Threads::serve(Thread& thread, int signal, ucontext_t& context) {
  greg_t* const registers = context.uc_mcontext.gregs;
  if (signal != SIGSYS) {
    handlers_.crash(signal, registers[REG_RIP]);
    ::raise(signal);
  }
  thread.stopped_at = &context;
  mutex_.lock();  // by hand, since end_caller() jumps out of here
  caller_ = &thread;
  has_served_ = true;
  registers[REG_RAX] =
      handlers_.system_call({registers[REG_RAX],
                             {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                              registers[REG_R10], registers[REG_R8], registers[REG_R9]}});
  thread.stopped_at = nullptr;
  mutex_.unlock();
}

// The host works on a stack of its own, and so leaves nothing on the program's that could differ
// in a replay.
void Threads::enter(Thread& thread) {
  const auto stack = std::make_unique_for_overwrite<Thread*[]>(kHostStackBytes / sizeof(void*));
  stack[0] = &thread;
  stack_t host_stack{.ss_sp = stack.get(), .ss_size = kHostStackBytes};
  checked(::sigaltstack(&host_stack, nullptr), "sigaltstack");
  checked(::syscall(SYS_arch_prctl, ARCH_GET_FS, &thread.host_thread_pointer), "arch_prctl");
  while (!thread.state.is_served && !thread.all->has_served_) std::this_thread::yield();
  if (setjmp(thread.end) == 0) {
    alignas(16) const auto floating_point = thread.state.floating_point;
    set_thread_pointer(thread.state.thread_pointer);
    polder_enter_image(thread.state.registers.data(), floating_point.data());
  }
  host_stack.ss_flags = SS_DISABLE;
  checked(::sigaltstack(&host_stack, nullptr), "sigaltstack");
  Threads& all = *thread.all;
  all.threads_.remove_if([&](const Thread& other) { return &other == &thread; });
  all.mutex_.unlock();
}

void Threads::start(const ThreadState& state) {
  std::thread(enter, std::ref(threads_.emplace_back(state, this))).detach();
}

void Threads::run(Handlers handlers) {
  handlers_ = std::move(handlers);
  for (const int signal : {SIGSYS, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
    struct sigaction action {};
    action.sa_sigaction = on_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER | (signal == SIGSYS ? 0 : SA_RESETHAND);
    checked(::sigaction(signal, &action, nullptr), "sigaction");
  }
  trap_system_calls();
  mutex_.lock();
  Thread& first = threads_.emplace_back(first_states_.front(), this);
  for (const ThreadState& state : std::span(first_states_).subspan(1)) start(state);
  mutex_.unlock();
  enter(first);
  std::terminate();
}

long Threads::clone(const SystemCall& call) {
  const long flags = call[0];
  if ((flags & CLONE_THREAD) == 0) {
    throw UsageError(
        "the program starts a process, as with fork() or popen(), and no save can hold that. "
        "Use system(), which waits for its command");
  }
  ThreadState state = with_registers(caller(), *caller_->stopped_at);
  state.registers[REG_RAX] = 0;
  state.registers[REG_RSP] = call[1];
  state.id = threads_.back().state.id + 1;
  state.cleared_at_exit = (flags & CLONE_CHILD_CLEARTID) != 0 ? call[3] : 0;
  if ((flags & CLONE_SETTLS) != 0) state.thread_pointer = call[4];
  if ((flags & CLONE_PARENT_SETTID) != 0) *call.pointer<int>(2) = state.id;
  start(state);
  return state.id;
}

void Threads::end_caller() {
  if (is_main_calling())
    throw UsageError("the program's main thread calls pthread_exit(). Return from main instead");
  if (const Address word = caller().cleared_at_exit; word != 0) {
    std::atomic_ref(*at<int>(word)).store(0);
    ::syscall(SYS_futex, word, FUTEX_WAKE, 1);
  }
  std::longjmp(caller_->end, 1);
}

long Threads::sleep(const std::function<long()>& wait) {
  Thread* const sleeper = caller_;
  mutex_.unlock();
  const long result = wait();
  mutex_.lock();
  caller_ = sleeper;
  return result;
}

std::vector<ThreadState> Threads::stop_all() {
  if (threads_.empty()) return first_states_;
  const std::clock_t limit = std::clock() + kMostSecondsToStop * CLOCKS_PER_SEC;
  std::vector<ThreadState> states;
  for (const Thread& thread : threads_) {
    while (thread.stopped_at == nullptr) {
      if (std::clock() > limit) {
        throw UsageError(fmt::format(
            "thread {} of the program keeps running while another waits for messages, and a save "
            "holds only threads that sleep. End or block it before each call of MPI or BSPlib",
            thread.state.id - kFirstThreadId));
      }
      std::this_thread::sleep_for(200us);
    }
    states.push_back(with_registers(thread.state, *thread.stopped_at));
    states.back().registers[REG_RIP] -= kSystemCallInstructionBytes;
    states.back().is_served = &thread == caller_;
  }
  return states;
}

}  // namespace polder::image
