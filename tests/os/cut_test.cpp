#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <set>
#include <thread>

#include "os/descriptor.hpp"
#include "os/net/network.hpp"
#include "support.hpp"

namespace polder {
namespace {

void set_loopback(bool up) {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = up ? IFF_UP : 0;
  checked(::ioctl(socket.get(), SIOCSIFFLAGS, &request), "cannot switch the loopback device");
}

void cut_and_heal() {
  set_loopback(true);
  asio::io_context loop;
  const JobKey key = JobKey::generate();
  std::set<std::string> heard;
  const auto hear = [&](const Frame& frame) { heard.insert(frame.header); };
  const auto refused = [](const std::string&) { ADD_FAILURE() << "a cut is not a death"; };
  Network a(loop, key, {{"127.0.0.1", 0}}, heap(), {hear, refused});
  Network b(loop, key, {{"127.0.0.1", 0}}, heap(), {hear, refused});
  const auto talk_until = [&](auto condition) {
    return run_until(loop, [&] {
      a.send(b.address(), Lane::kStep, {"step from a"});
      a.send(b.address(), Lane::kBulk, {"bulk from a"});
      b.send(a.address(), Lane::kStep, {"step from b"});
      b.send(a.address(), Lane::kBulk, {"bulk from b"});
      loop.run_for(20ms);
      return condition();
    });
  };
  const auto all_heard = [&] { return heard.size() == 4; };

  ASSERT_TRUE(talk_until(all_heard));
  set_loopback(false);
  ASSERT_TRUE(talk_until([&] {
    return a.traffic(Lane::kStep).links + a.traffic(Lane::kBulk).links +
               b.traffic(Lane::kStep).links + b.traffic(Lane::kBulk).links ==
           0;
  }));
  heard.clear();
  set_loopback(true);
  EXPECT_TRUE(talk_until(all_heard));
}

TEST(Cut, SilentLinksAreDroppedAndComeBackWhenItHeals) {
  // A network namespace belongs to a thread, and to the threads that it starts.
  std::thread([] {
    if (::unshare(CLONE_NEWNET) < 0) GTEST_SKIP() << "making a network namespace needs root";
    cut_and_heal();
  }).join();
}

}  // namespace
}  // namespace polder
