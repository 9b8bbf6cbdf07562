#include "polder/job.hpp"

#include <fcntl.h>

#include "os/ipc/write_notice.hpp"
#include "polder/collection.hpp"
#include "polder/local_path.hpp"
#include "worker/process_worker.hpp"
#include "worker/worker.hpp"

namespace polder {

Job::Job() : Job(worker::make_process_worker()) {}

Job::Job(Port& port) : Job(std::make_unique<worker::Worker>(port)) {}

Job::Job(std::unique_ptr<core::Worker> worker) : Scope(*worker, {}), owned_(std::move(worker)) {}

Job::~Job() noexcept(false) {
  if (std::uncaught_exceptions() == exceptions_) finish();
}

void core::publish(const char* path) {
  write_notice::tell_of_name(AT_FDCWD, local_path(path).c_str());
}

bool await_collection() { return write_notice::await_delivery(); }

bool run(Port& port, const std::function<void(Job&)>& program) try {
  Job job(port);
  std::string error;
  try {
    program(job);
    job.finish();
    return true;
  } catch (const std::exception& thrown) {
    error = thrown.what();
  }
  job.fail("uncaught exception: " + error);  // says nothing if a misuse has been reported
} catch (const UsageError&) {
  return false;
}

}  // namespace polder
