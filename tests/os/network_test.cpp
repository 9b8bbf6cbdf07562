#include "os/net/network.hpp"

#include <openssl/ssl.h>

#include <asio/write.hpp>
#include <csignal>

#include "model/codec.hpp"
#include "os/ipc/arena.hpp"
#include "os/net/connect.hpp"
#include "os/net/stripes.hpp"
#include "support.hpp"

namespace polder {
namespace {

using asio::ip::tcp;

struct Agent {
  Agent(asio::io_context& loop, const JobKey& key, std::uint16_t port = 0)
      : network(loop, key, {.listen = {"127.0.0.1", port}, .stripes = kMaxStripes}, arena,
                {[this](Frame frame) { frames.push_back(std::move(frame)); },
                 [this](const std::string& address) { refused.push_back(address); },
                 [this](const std::string& address) { strangers.push_back(address); },
                 [this](const std::string& address) { flows.push_back(address); }}) {}

  void send(const Agent& to, Lane lane, Frame frame) {
    network.send(to.network.address(), lane, std::move(frame));
  }
  std::uint16_t port() const { return parse_address(network.address())->port; }

  Arena arena;
  std::vector<Frame> frames;
  std::vector<std::string> refused;
  std::vector<std::string> strangers;
  std::vector<std::string> flows;
  Network network;
};

class Links : public testing::TestWithParam<Lane> {
 protected:
  // Sends until a frame gets through, as the protocol does.
  bool reaches(Agent& from, Agent& to) {
    to.frames.clear();
    return run_until(loop, [&] {
      if (const Time now = std::chrono::steady_clock::now(); now > next_try) {
        from.send(to, lane, {"ping"});
        next_try = now + 20ms;
      }
      return !to.frames.empty();
    });
  }

  tcp::socket call(const Agent& agent) {
    tcp::socket socket(loop);
    socket.connect({asio::ip::address_v4::loopback(), agent.port()});
    return socket;
  }

  bool is_hung_up_on(int socket) {
    return run_until(loop, [&] {
      std::array<char, 4096> bytes{};
      const ssize_t count = ::recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT);
      return count == 0 || (count < 0 && errno != EAGAIN);
    });
  }

  const Lane lane = GetParam();
  asio::io_context loop;
  const JobKey key = JobKey::generate();
  Agent a{loop, key};
  Agent b{loop, key};
  Time next_try;
};

INSTANTIATE_TEST_SUITE_P(Lanes, Links, testing::Values(Lane::kStep, Lane::kBulk),
                         [](const auto& lane) { return lane.index == 0 ? "Step" : "Bulk"; });

TEST_P(Links, FramesKeepTheirOrderWhenBothSidesDialAtOnce) {
  std::vector<Frame> sent;
  for (std::size_t count = 0; count < 500; ++count) {
    sent.push_back({std::to_string(count), {random_piece(count * 97, count)}});
    a.send(b, lane, sent.back());
    b.send(a, lane, sent.back());
    loop.poll_one();
  }
  ASSERT_TRUE(run_until(loop, [&] { return a.frames.size() + b.frames.size() == 1000; }));
  EXPECT_TRUE(std::ranges::equal(a.frames, sent, same));
  EXPECT_TRUE(std::ranges::equal(b.frames, sent, same));
  EXPECT_TRUE(b.arena.offset_of(*b.frames.back().attachments[0]));
}

TEST_P(Links, OneLinkServesBothDirections) {
  ASSERT_TRUE(reaches(a, b) && reaches(b, a));
  EXPECT_EQ(a.network.traffic(lane).links, 1);
}

TEST_P(Links, AFrameMayHaveThousandsOfAttachmentsAndAHugeHeader) {
  Frame frame{std::string(5'000'000, 'h')};
  for (std::size_t count = 0; count < 5000; ++count) {
    frame.attachments.push_back(random_piece(count % 100 == 0 ? kMaxPieceBytes : 3000, count));
  }
  a.send(b, lane, frame);
  ASSERT_TRUE(run_until(loop, [&] { return !b.frames.empty(); }));
  EXPECT_TRUE(same(b.frames[0], frame));
}

TEST_P(Links, SmallFramesDoNotOvertakeLargeOnes) {
  std::vector<Frame> sent;
  for (const std::size_t pieces : {1, 40, 0, 3, 9, 0, 17, 1}) {
    Frame& frame = sent.emplace_back(Frame{std::to_string(sent.size())});
    while (frame.attachments.size() < pieces) {
      frame.attachments.push_back(random_piece(kMaxPieceBytes, frame.attachments.size()));
    }
    a.send(b, lane, frame);
  }
  ASSERT_TRUE(run_until(loop, [&] { return b.frames.size() == sent.size(); }));
  EXPECT_TRUE(std::ranges::equal(b.frames, sent, same));
  EXPECT_EQ(a.network.traffic(lane).links, lane == Lane::kStep ? 1 : kMaxStripes);
}

TEST_P(Links, AMachineAnswersToAnyOfItsNamesAndToItself) {
  a.network.send(format_address({"localhost", b.port()}), lane, {"by name"});
  b.send(b, lane, {"to itself"});
  a.network.send("no address", lane, {"lost"});
  EXPECT_TRUE(run_until(
      loop, [&] { return b.frames.size() == 2 && a.network.traffic(lane).frames_dropped == 1; }));
}

TEST_P(Links, ADeadPeerIsReportedUnaskedAndItsSuccessorIsReached) {
  std::optional<Agent> peer(std::in_place, loop, key);
  const std::string address = peer->network.address();
  const std::uint16_t port = peer->port();
  ASSERT_TRUE(reaches(*peer, a));
  peer.reset();
  ASSERT_TRUE(run_until(loop, [&] { return !a.refused.empty(); }));
  EXPECT_EQ(a.refused[0], address);
  peer.emplace(loop, key, port);
  EXPECT_TRUE(reaches(a, *peer) && reaches(*peer, a));
}

TEST_P(Links, TheQueueForAPeerThatDoesNotReadIsBounded) {
  const tcp::acceptor deaf(loop, {asio::ip::address_v4::loopback(), 0});
  const Frame frame{"big", Blob(64, random_piece(kMaxPieceBytes, 1))};
  for (int count = 0; count < 100; ++count) {
    a.network.send(format_address({"127.0.0.1", deaf.local_endpoint().port()}), lane, frame);
  }
  ASSERT_TRUE(reaches(a, b));
  EXPECT_EQ(a.network.traffic(lane).frames_dropped, lane == Lane::kStep ? 96 : 36);
}

TEST_P(Links, AHandlerMayDestroyTheNetwork) {
  std::optional<Network> network;
  network.emplace(loop, key, Network::Options{{"127.0.0.1", 0}}, heap(),
                  Network::Handlers{[&](Frame) {
                    EXPECT_TRUE(network);
                    network.reset();
                  }});
  for (int count = 0; count < 10; ++count) a.network.send(network->address(), lane, {"last"});
  EXPECT_TRUE(run_until(loop, [&] { return !a.refused.empty(); }));
}

TEST_P(Links, AnotherKeyIsAStranger) {
  Agent stranger(loop, JobKey::generate());
  stranger.send(b, lane, {"let me in"});
  ASSERT_TRUE(run_until(loop, [&] { return !stranger.strangers.empty(); }));
  EXPECT_TRUE(b.frames.empty());
  EXPECT_EQ(b.network.traffic(lane).links, 0);
}

TEST_P(Links, ACallerWithAWrongCertificateIsHungUpOn) {
  Identity forged = JobKey::generate().issue();
  forged.authority = key.issue().authority;  // it trusts the agent, so only the agent can object
  std::optional<Dialled> result;
  dial(loop, TlsContext(forged), {.lane = lane, .from = "x:1", .to = b.network.address()},
       [&](Dialled dialled) { result = std::move(dialled); });
  ASSERT_TRUE(run_until(loop, [&] { return result.has_value(); }));
  EXPECT_TRUE(is_hung_up_on(std::get<Connection>(*result).socket.get()));
  EXPECT_TRUE(a.refused.empty() && b.network.traffic(lane).bytes_sent == 0);
}

TEST_P(Links, ACallerWithNoCertificateIsHungUpOn) {
  tcp::socket socket = call(b);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> ssl(SSL_new(context.get()), SSL_free);
  SSL_set_fd(ssl.get(), socket.native_handle());
  ASSERT_EQ(SSL_connect(ssl.get()), 1);
  const std::string hello = encode(Hello{.lane = lane, .from = "x:1", .to = "y:1"}).header;
  std::signal(SIGPIPE, SIG_IGN);
  SSL_write(ssl.get(), hello.data(), static_cast<int>(hello.size()));
  EXPECT_TRUE(is_hung_up_on(socket.native_handle()));
  EXPECT_EQ(b.network.traffic(lane).bytes_sent, 0);
}

TEST_P(Links, GarbageAndSilentCallersDisturbNothing) {
  ASSERT_TRUE(reaches(a, b));
  std::vector<tcp::socket> silent;
  for (int count = 0; count < 100; ++count) silent.push_back(call(b));
  tcp::socket noisy = call(b);
  const Piece garbage = random_piece(10'000, 1);
  asio::write(noisy, asio::buffer(garbage->bytes().data(), garbage->size()));
  EXPECT_TRUE(is_hung_up_on(noisy.native_handle()));

  Agent newcomer(loop, key);
  EXPECT_TRUE(reaches(newcomer, b) && reaches(a, b));
  EXPECT_EQ(a.network.traffic(lane).frames_dropped, 0);
}

TEST_P(Links, APeerThatIsTooBusyToShakeHandsIsNotCalledAgain) {
  tcp::acceptor busy(loop, {asio::ip::address_v4::loopback(), 0});
  a.network.send(format_address({"127.0.0.1", busy.local_endpoint().port()}), lane, {"ping"});
  const tcp::socket first = busy.accept();
  loop.run_for(6s);
  busy.non_blocking(true);
  std::error_code none_waits;
  EXPECT_FALSE(busy.accept(none_waits).is_open());
}

TEST_P(Links, OnlyLargeFramesShowThatBytesFlow) {
  ASSERT_TRUE(reaches(a, b));
  for (int count = 0; count < 100; ++count) a.send(b, lane, {std::string(1000, 'x')});
  a.send(b, lane, {"last"});
  ASSERT_TRUE(run_until(loop, [&] { return b.frames.back().header == "last"; }));
  loop.poll();
  EXPECT_TRUE(b.flows.empty());

  a.send(b, lane, {"large", {random_piece(2 * kMaxSmallFrameBytes, 1)}});
  ASSERT_TRUE(run_until(loop, [&] { return !b.flows.empty(); }));
  EXPECT_EQ(b.flows.front(), a.network.address());
}

TEST_P(Links, AnAbsurdLengthEndsOnlyItsOwnLink) {
  std::optional<Dialled> result;
  dial(loop, TlsContext(key.issue()), {.lane = lane, .from = "", .to = b.network.address()},
       [&](Dialled dialled) { result = std::move(dialled); });
  ASSERT_TRUE(run_until(loop, [&] { return result.has_value(); }));
  const Connection& connection = std::get<Connection>(*result);
  connection.tls->encrypt(std::vector<std::byte>(8, std::byte{0xff}));
  connection.tls->seal();
  const std::string_view bytes = connection.tls->output();
  ASSERT_GT(::write(connection.socket.get(), bytes.data(), bytes.size()), 0);
  EXPECT_TRUE(is_hung_up_on(connection.socket.get()));
  EXPECT_TRUE(b.frames.empty());
  EXPECT_TRUE(reaches(a, b));
}

TEST_P(Links, ATakenPortIsExplained) {
  EXPECT_THAT(message_of<UsageError>([&] { Agent(loop, key, a.port()); }),
              testing::HasSubstr("the port is in use"));
}

}  // namespace
}  // namespace polder
