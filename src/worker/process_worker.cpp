#include "worker/process_worker.hpp"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <exception>

#include "os/ipc/channel.hpp"
#include "os/ipc/input_socket.hpp"
#include "os/ipc/write_notice.hpp"
#include "worker/connection/solo_port.hpp"
#include "worker/stacks.hpp"
#include "worker/worker.hpp"

namespace polder::worker {
namespace {

// Several lone workers can be meant, as an ensemble, so this is no error.
void warn_if_one_of_many() {
  for (const char* name : {"OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID"}) {
    const char* rank = std::getenv(name);
    if (rank == nullptr || std::string_view(rank) != "1") continue;
    std::fputs(
        "polder: mpirun or srun started several copies of this program, and each does the whole "
        "job alone. For one job, use `polder run --shape PODSxWORKERS --dir DIR -- PROGRAM`\n",
        stderr);
    return;
  }
}

// The library puts itself back after most wrappers: see os/preload/environment.hpp. A static
// program, which finds no symbol at all, cannot have it.
void require_being_heard() {
  const bool lacks_library = ::dlsym(RTLD_DEFAULT, input_socket::kRedirectsSymbol) == nullptr &&
                             ::dlsym(RTLD_DEFAULT, "getenv") != nullptr;
  if (!lacks_library && std::getenv(input_socket::kSocketVariable) != nullptr) return;
  throw UsageError(
      "the agent cannot see this worker's files, so a crash could leave them wrong: a wrapper must "
      "add to LD_PRELOAD, as in LD_PRELOAD=other.so:$LD_PRELOAD, and keep the POLDER_ variables. "
      "The program must not be set-user-ID or have capabilities");
}

// A base class, so that the port outlives the worker.
struct Connection {
  Connection() : port(connect_to_agent()) {
    if (port) require_being_heard();
    input_socket::report_start();
    if (port) {
      write_notice::map_own_page();
      tell_stacks_on_signals();
      return;
    }
    warn_if_one_of_many();
    port = std::make_unique<SoloPort>();
  }
  std::unique_ptr<Port> port;
};

std::string describe_uncaught() {
  if (!std::current_exception()) return "the program called std::terminate";
  try {
    throw;
  } catch (const std::exception& error) {
    return std::string("uncaught exception: ") + error.what();
  } catch (...) {
    return "uncaught exception of an unknown type";
  }
}

class ProcessWorker : private Connection, public Worker {
 public:
  ProcessWorker() : Worker(*port), previous_handler_(std::set_terminate(on_terminate)) {
    current_ = this;
  }
  ~ProcessWorker() override {
    std::set_terminate(previous_handler_);
    current_ = nullptr;
  }

  static bool exists() { return current_ != nullptr; }

 private:
  [[noreturn]] static void on_terminate() {
    core::report_error(*current_, describe_uncaught());
    std::fflush(nullptr);
    std::_Exit(1);
  }

  static inline ProcessWorker* current_ = nullptr;  // a terminate handler takes no argument
  std::terminate_handler previous_handler_;
};

}  // namespace

std::unique_ptr<core::Worker> make_process_worker() {
  if (ProcessWorker::exists()) throw UsageError("a process can have only one polder::Job");
  return std::make_unique<ProcessWorker>();
}

}  // namespace polder::worker
