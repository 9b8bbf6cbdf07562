#include "cli/launch/ports.hpp"

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <set>

namespace polder {
namespace {

// Picked at random, this many would collide almost surely.
TEST(PortReservation, NoTwoShareAPort) {
  const std::vector<PortReservation> reservations(230);
  std::set<std::uint16_t> ports;
  for (const PortReservation& reservation : reservations) ports.insert(reservation.first());
  EXPECT_EQ(ports.size(), reservations.size());
}

TEST(PortReservation, AdmitsTheAgent) {
  const PortReservation reservation;
  asio::io_context loop;
  const asio::ip::tcp::endpoint address(asio::ip::make_address(kLoopback), reservation.first());
  EXPECT_NO_THROW(asio::ip::tcp::acceptor(loop, address));
}

}  // namespace
}  // namespace polder
