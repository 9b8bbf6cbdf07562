#include "agent/drill/network_faults.hpp"

#include "model/codec.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

constexpr Duration kLookGap = std::chrono::milliseconds(20);

}  // namespace

void write_network_faults(const std::filesystem::path& file, const NetworkFaults& network_faults) {
  write_durably(file, encode(network_faults).header);
}

NetworkFaultFilter::NetworkFaultFilter(asio::io_context& loop, std::filesystem::path file,
                                       const Member& self, Sink sink)
    : file_(std::move(file)),
      address_(self.address),
      sink_(std::move(sink)),
      random_(index(self.id)),
      looking_(loop),
      releasing_(loop) {
  look_outside();
}

void NetworkFaultFilter::look_outside() {
  network_faults_ = decode<NetworkFaults>(read_file(file_));
  looking_.expires_after(kLookGap);
  looking_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) look_outside();
  });
}

void NetworkFaultFilter::send(effect::Transmit frame) {
  if (network_faults_.cut_off.contains(address_) != network_faults_.cut_off.contains(frame.address))
    return;
  if (std::bernoulli_distribution(network_faults_.loss)(random_)) return;
  delayed_.emplace_back(Time::clock::now() + network_faults_.delay, std::move(frame));
  if (delayed_.size() == 1) release_due_frames();
}

void NetworkFaultFilter::release_due_frames() {
  for (; !delayed_.empty() && delayed_.front().first <= Time::clock::now(); delayed_.pop_front()) {
    sink_(std::move(delayed_.front().second));
  }
  if (delayed_.empty()) return;
  releasing_.expires_at(delayed_.front().first);
  releasing_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) release_due_frames();
  });
}

}  // namespace polder
