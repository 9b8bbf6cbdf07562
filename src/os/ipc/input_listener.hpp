// The agent's end of the socket in input_socket.hpp.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "os/descriptor.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::input_socket {

struct Question {
  Request request;
  std::vector<Part> parts;
  pid_t process = 0;
  sockaddr_un sender{};
  socklen_t sender_length = 0;
  std::shared_ptr<Descriptor> descriptor;       // if one has come with it
  std::function<void(std::string_view)> reply;  // in place of the sender, for a trapped call

  bool is_trapped() const { return reply != nullptr; }
};

class Listener {
 public:
  // It takes one question in each turn of the loop, and only from this user. Throws
  // std::system_error.
  Listener(asio::io_context& loop, std::function<void(Question)> on_question);

  const std::string& name() const { return name_; }
  void answer(const Question& question, std::string_view other_path);
  void answer(const Question& question, const Reply& reply);  // to a message

 private:
  void listen();
  void receive();

  std::function<void(Question)> on_question_;
  std::string name_;
  asio::posix::stream_descriptor socket_;
};

}  // namespace polder::input_socket
