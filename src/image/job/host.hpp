// Runs a program in an image, as one worker of a job.
#pragma once

#include "image/files/file_calls.hpp"
#include "image/job/process_calls.hpp"
#include "image/job/rounds.hpp"
#include "image/machine/loader.hpp"

namespace polder::image {

// A system call either has a result, or needs a boundary and is then made again. Saves come at
// boundaries, so a thread that starts from one simply makes its call again too.
class Host {
 public:
  Host(Job& job, Program program);

  [[noreturn]] void run();

 private:
  // Those that release 0.4.0 saved come first. It had other fields for the open files.
  void fields_of_0_4(auto& archive, const auto& open_files) {
    archive(memory_, code_, streams_, books_, disk_);
    open_files();
    std::array<int, 2> unused{};
    archive(process_calls_, rounds_, board_, unused, arrived_, may_have_mail_, receipt_, uses_avx2_,
            has_finalized_, failing_boundaries_, exit_status_);
  }
  void all_fields(auto& archive) {
    fields_of_0_4(archive, [&] { archive(files_); });
    books_.fields_since_0_4(archive);
    disk_.fields_since_0_4(archive);
    archive(mapped_, outbox_, variables_);
  }

  std::string save();
  std::vector<ThreadState> restore(const std::string& saved);

  long serve(const SystemCall& call);
  std::optional<long> try_to_serve(const SystemCall& call);
  std::optional<long> serve_request(gate::Request request, Address argument);
  std::optional<long> exchange(gate::Exchange& exchange);
  std::nullopt_t exit(int status);
  std::nullopt_t fail_after_output(const std::string& message);
  [[noreturn]] void fail(const std::exception& error);
  [[noreturn]] void fail(const std::string& message, bool is_obstacle = false);
  void report_crash(int signal, Address instruction);

  void share_variables_with_commands();
  void send_outbox();
  void let_threads_go_on();
  void await_threads();
  void make_changes(bool is_replaying);
  void pass_boundary();
  void begin_superstep();

  Job& job_;
  core::Worker& worker_;
  Program program_;
  AddressSpace memory_;
  CodeFiles code_;
  Threads threads_;
  ObservedLog log_{worker_};
  StandardStreams streams_{worker_, log_, job_.rank()};
  Notebooks books_{job_, [this] { return Moment{worker_.saves().superstep, rounds_.of_pod()}; }};
  FileSystem disk_{log_, memory_, books_};
  MappedFiles mapped_{memory_, disk_, log_};
  Descriptors files_{disk_, mapped_, streams_, log_, memory_};
  FileCalls file_calls_{files_, disk_, program_.path};
  ProcessCalls process_calls_{memory_, code_, threads_, files_, mapped_, log_};
  Rounds rounds_{job_, [this] { return streams_.take_lines(); }};

  std::map<std::string, std::string> variables_;  // that the program began with, but for Polder's
  Address board_ = 0;
  Address outbox_ = 0;
  Activity activity_ = 0;           // in this superstep
  ImageBuffer arrived_;             // messages
  std::optional<Receipt> receipt_;  // of the last superstep's changes
  bool may_have_mail_ = false;
  bool uses_avx2_ = has_avx2_and_fma();
  bool has_finalized_ = false;
  int failing_boundaries_ = 0;
  bool repeats_failure_ = false;
  int exit_status_ = 0;
};

}  // namespace polder::image
