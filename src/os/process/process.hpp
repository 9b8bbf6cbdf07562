// Child processes, watched from an event loop.
#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "os/process/task_thread.hpp"

namespace polder {

// A start waits for the program's file system, and for the child to get a core. This does that on a
// thread of its own, one child after another.
struct Starter {
  std::function<void()> check;  // runs there before each start, and throws to forbid it
  TaskThread thread;
};

struct Command {
  std::vector<std::string> arguments;              // the first is the program, looked up on PATH
  std::map<std::string, std::string> environment;  // on top of this process's
  std::map<int, int> descriptors;                  // the child's number for each of ours
  std::filesystem::path directory;                 // empty for ours
  int niceness = 0;                                // added to ours
  bool own_group = false;      // it leads a new process group, and signals go to all of that group
  Starter* starter = nullptr;  // without one, the child has started when its Process is made
};

struct ProcessEnd {
  int status = 0;  // if it exited
  int signal = 0;  // if a signal ended it

  bool success() const { return status == 0 && signal == 0; }
  std::string describe() const;  // "exited with status 3", "was killed by SIGSEGV"
};

// Takes a line without its newline. Very long lines come in parts.
using LineHandler = std::function<void(std::string_view)>;

// A child reads /dev/null, inherits no descriptor that its Command does not name, and is killed
// when the thread that started it ends. Handlers run on the loop, never inside a call to this
// class, and may destroy the Process.
class Process {
 public:
  struct Handlers {
    std::function<void(ProcessEnd)> on_end;  // after the last of its lines
    LineHandler on_output;                   // if empty, the child shares our standard output
    LineHandler on_error;                    // likewise for standard error
    std::function<bool()> is_backed_up;      // optional. While it is, the child's writes wait
    // Only with a starter, before all others. After a failure, which is not empty, none follows.
    std::function<void(const std::string& failure)> on_start;
  };

  // Throws UsageError if the program cannot be executed.
  Process(asio::io_context& loop, const Command& command, Handlers handlers);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();  // kills the child without waiting, and no handler runs afterwards

  pid_t pid() const;        // 0 until it has started
  void signal(int number);  // does nothing once the child has ended

  // Hands over the lines that the child has written so far, inside this call, and takes no more.
  void flush_lines();

 private:
  class Watch;
  std::shared_ptr<Watch> watch_;
};

// Where Process would find this program. Throws UsageError if it cannot be executed.
std::filesystem::path find_program(const std::string& name);

std::filesystem::path own_program();

// Of all its threads. None if it has ended.
std::vector<pid_t> children_of(pid_t process);

pid_t parent_of(pid_t process);  // 0 if it has ended

// Runs a command to its end. Throws UsageError if that fails.
std::vector<std::string> output_of(const std::vector<std::string>& command);

// Lets this process and its children open as many descriptors as the hard limit allows.
void raise_descriptor_limit();

}  // namespace polder
