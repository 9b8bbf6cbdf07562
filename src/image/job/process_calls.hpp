// The system calls on memory, threads, time and the process that an image supports.
#pragma once

#include "image/files/descriptors.hpp"
#include "image/job/clocks.hpp"
#include "image/machine/code_files.hpp"
#include "image/machine/threads.hpp"

namespace polder::image {

class ProcessCalls {
 public:
  ProcessCalls(AddressSpace& memory, CodeFiles& code, Threads& threads, Descriptors& files,
               MappedFiles& mapped, ObservedLog& log)
      : memory_(memory),
        code_(code),
        threads_(threads),
        files_(files),
        mapped_(mapped),
        log_(log),
        clocks_(log) {}

  // None if it is no such call.
  std::optional<long> serve(const SystemCall& call);
  void prepare_save() { clocks_.prepare_save(); }
  void restore();
  void begin_superstep() { slept_ = {}; }

  POLDER_FIELDS(clocks_, process_id_, file_mask_, has_passed_for_sleep_, has_had_threads_)

 private:
  std::optional<long> serve_memory(const SystemCall& call);
  std::optional<long> serve_threads(const SystemCall& call);
  std::optional<long> serve_time(const SystemCall& call);
  std::optional<long> serve_process(const SystemCall& call);
  long map(const SystemCall& call);
  long futex(SystemCall call);
  long sleep(timespec time, std::optional<clockid_t> until_on = {});
  long observe(const SystemCall& call, std::size_t place, std::size_t size);

  AddressSpace& memory_;
  CodeFiles& code_;
  Threads& threads_;
  Descriptors& files_;
  MappedFiles& mapped_;
  ObservedLog& log_;
  Clocks clocks_;
  std::optional<int> process_id_;  // of the first process that was asked
  std::optional<mode_t> file_mask_;
  Nanoseconds slept_{};
  bool has_passed_for_sleep_ = false;
  bool has_had_threads_ = false;
};

}  // namespace polder::image
