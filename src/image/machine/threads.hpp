// Runs the threads of the program in an image, and stops each at its system calls.
#pragma once

#include <sys/ucontext.h>

#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <functional>
#include <list>
#include <mutex>

#include "image/machine/address_space.hpp"

namespace polder::image {

struct SystemCall {
  long number = 0;
  std::array<long, 6> arguments{};

  long operator[](std::size_t place) const { return arguments[place]; }
  int integer(std::size_t place) const { return static_cast<int>(arguments[place]); }
  template <class T = char>
  T* pointer(std::size_t place) const {
    return at<T>(arguments[place]);
  }
};

// All that a thread has at a system call, in a form that suits any x86-64 processor. Compilers keep
// nothing in the wider vector registers across a call of the C library.
struct ThreadState {
  std::array<greg_t, NGREG> registers{};
  std::array<std::uint8_t, sizeof(_libc_fpstate)> floating_point{};  // as FXSAVE writes it
  Address thread_pointer = 0;
  Address cleared_at_exit = 0;
  int id = 0;
  bool is_served = false;  // its call was under way at the save, so it must go on first
  POLDER_FIELDS(registers, floating_point, thread_pointer, cleared_at_exit, id, is_served)

  static ThreadState first(Address entry, Address stack);
};

// The program has a C library of its own, with its own thread-local storage. One thread at a time
// is in the host.
class Threads {
 public:
  struct Handlers {
    std::function<long(const SystemCall&)> system_call;
    std::function<void(int signal, Address instruction)> crash;  // then the signal takes its course
  };

  // A process can call these once. The first thread becomes the calling one.
  void set_states(std::vector<ThreadState> states) { first_states_ = std::move(states); }
  [[noreturn]] void run(Handlers handlers);

  // These are for the handler of a system call.
  ThreadState& caller() { return caller_->state; }
  bool is_main_calling() const { return caller_ == &threads_.front(); }
  Address callers_stack() const { return caller_->stopped_at.load()->uc_mcontext.gregs[REG_RSP]; }
  long clone(const SystemCall& call);
  [[noreturn]] void end_caller();
  long sleep(const std::function<long()>& wait);  // lets other threads into the host meanwhile
  // Waits until every thread is in a system call. From these states, each makes its call again.
  std::vector<ThreadState> stop_all();

 private:
  struct Thread {
    ThreadState state;
    Threads* all = nullptr;
    Address host_thread_pointer = 0;
    std::atomic<ucontext_t*> stopped_at = nullptr;  // cleared only under the mutex
    std::jmp_buf end{};
  };

  static void on_signal(int signal, siginfo_t* information, void* context);
  static void enter(Thread& thread);
  void start(const ThreadState& state);
  void serve(Thread& thread, int signal, ucontext_t& context);

  std::vector<ThreadState> first_states_;
  Handlers handlers_;
  std::mutex mutex_;
  std::list<Thread> threads_;
  Thread* caller_ = nullptr;
  std::atomic<bool> has_served_ = false;
};

}  // namespace polder::image
