// One ssh or srun, with its standard streams.
#pragma once

#include <string>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::remote {

using Words = std::vector<std::string>;

struct Ends {
  Descriptor input;
  Descriptor output;
  Descriptor errors;  // none if they come with the input
};

// Both ways of one socket.
Ends ends_of(Descriptor socket);

class Login {
 public:
  explicit Login(const Words& command);
  Login(const Login&) = delete;
  Login& operator=(const Login&) = delete;
  ~Login();  // kills it

  Ends take_ends() { return std::move(ends_); }

  // The caller must reap it, and nothing kills it.
  pid_t release() { return std::exchange(pid_, 0); }

  // An srun has a child that kills the step, and so the agent, if that srun dies.
  void spare_the_step() const;

 private:
  pid_t pid_ = 0;
  Ends ends_;
};

}  // namespace polder::remote
