#include "os/ipc/input_listener.hpp"

#include <fmt/core.h>

#include <random>

#include "model/operations.hpp"

namespace polder::input_socket {

Listener::Listener(asio::io_context& loop, std::function<void(Question)> on_question)
    : on_question_(std::move(on_question)),
      name_(fmt::format("polder-{:x}-{:x}", ::getpid(), std::random_device()())),
      socket_(loop) {
  constexpr std::string_view kWhat = "cannot make the socket on which workers name their inputs";
  socket_.assign(checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), kWhat));
  sockaddr_un address{};
  const socklen_t length = address_of(name_.c_str(), address);
  const int on = 1;
  checked(::setsockopt(socket_.native_handle(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on), kWhat);
  checked(::bind(socket_.native_handle(), reinterpret_cast<sockaddr*>(&address), length), kWhat);
  listen();
}

void Listener::listen() {
  socket_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
    receive();
    listen();
  });
}

void Listener::receive() {
  Question question;
  std::array<Part, kMostParts> parts;
  std::array into{iovec{&question.request, sizeof question.request}, iovec{&parts, sizeof parts}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_LEN(sizeof(int))> control{};
  msghdr message{&question.sender, sizeof question.sender, into.data(),
                 into.size(),      control.data(),         control.size()};
  const ssize_t length = ::recvmsg(socket_.native_handle(), &message, MSG_CMSG_CLOEXEC);
  cmsghdr* const rights = length < 0 ? nullptr : CMSG_NXTHDR(&message, CMSG_FIRSTHDR(&message));
  if (rights != nullptr) {
    question.descriptor = std::make_shared<Descriptor>(
        load_unaligned<int>(reinterpret_cast<std::byte*>(CMSG_DATA(rights))));
  }
  if (length < static_cast<ssize_t>(sizeof question.request)) return;
  const auto credentials =
      load_unaligned<ucred>(reinterpret_cast<std::byte*>(CMSG_DATA(CMSG_FIRSTHDR(&message))));
  if (credentials.uid != ::getuid() ||
      question.request.message.index() >= std::variant_size_v<Message>)
    return;

  question.sender_length = message.msg_namelen;
  question.process = credentials.pid;
  question.request.path.back() = question.request.renamed.back() = '\0';
  question.parts.assign(parts.begin(),
                        parts.begin() + (length - sizeof question.request) / sizeof parts[0]);
  on_question_(std::move(question));
}

void Listener::answer(const Question& question, std::string_view other_path) {
  if (question.is_trapped()) return question.reply(other_path);
  ::sendto(socket_.native_handle(), other_path.data(), other_path.size(), 0,
           reinterpret_cast<const sockaddr*>(&question.sender), question.sender_length);
}

void Listener::answer(const Question& question, const Reply& reply) {
  answer(question, std::string_view(reinterpret_cast<const char*>(&reply), sizeof reply));
}

}  // namespace polder::input_socket
