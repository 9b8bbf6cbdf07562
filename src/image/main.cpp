// polder-image PATH NAME [ARGUMENT...]: a program that is linked to libpolder-mpi turns into this
// as it starts, and is then loaded again, into an image.
#include <fmt/core.h>

#include "image/files/command.hpp"
#include "image/job/host.hpp"
#include "model/stack_lines.hpp"
#include "os/ipc/input_socket.hpp"

int main(int count, char** words) {
  polder::input_socket::keep_own_order_of_changes();
  if (count == 5 && std::string_view(words[1]) == polder::image::kMinderOption)
    return polder::image::mind_command(words[2], words[3], words[4]);
  if (count < 3) {
    fmt::print(stderr, "polder-image: run a program that polder-mpicc has built, and not this\n");
    return 2;
  }
  polder::Job job;
  // The worker's handlers would run with the image's thread pointer.
  for (const int number : {SIGABRT, polder::kStackSignal}) std::signal(number, SIG_DFL);
  polder::image::Host(job, {words[1], {words + 2, words + count}}).run();
}
