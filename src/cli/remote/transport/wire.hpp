// Messages over a pair of pipes, one to a line of text: srun passes on whole lines, and a login
// script may print lines of its own.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/remote/transport/line_reader.hpp"
#include "model/codec.hpp"
#include "model/ids.hpp"

namespace polder::remote {

class Wire {
 public:
  Wire(int input, int output) : input_(input), output_(output) {}

  // Blocks while the pipe is full. Lost if the other end is gone.
  void send(const auto& message) { send_bytes(encode(message).header); }

  struct Arrivals {
    std::vector<std::string> messages;     // still encoded
    std::vector<std::string> other_lines;  // from ssh, srun or a shell
    bool has_bytes = false;                // if only of a part of a line
  };

  // Waits at most this long for something to arrive.
  Arrivals receive(Duration patience);

  // The first of those that arrive together, for where only one is due.
  std::optional<std::string> await_message(Duration patience);

  bool is_closed() const { return input_.is_closed(); }

  static std::string line_of(std::string_view bytes);
  static bool is_message(std::string_view line);
  static std::string message_in(std::string_view line);

 private:
  void send_bytes(std::string_view bytes) const;

  LineReader input_;
  int output_;
};

}  // namespace polder::remote
