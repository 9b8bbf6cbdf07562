// A relay's part in printing: it passes on its agent's streams as they grow.
#pragma once

#include <functional>

#include "agent/output/receipt.hpp"
#include "cli/remote/folder_watch.hpp"
#include "cli/remote/transport/order.hpp"
#include "cli/remote/transport/wire.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

class RelayLines {
 public:
  RelayLines(Wire& wire, const Order& order) : wire_(wire), offsets_(order.offsets) {}

  // Opens the streams for a new agent, by Stream.
  std::vector<Descriptor> begin(const std::filesystem::path& disk);
  void find_again(const std::filesystem::path& disk, bool has_agent);

  void take(const Delivery& delivery);

  // False if there was nothing to pass on.
  bool pass_on(FolderWatch& watch);
  void pass_on_end();
  void pass_on_the_rest(const std::function<void()>& wait);

 private:
  bool is_backed_up(Stream stream) const;
  bool pass_on_lines(Stream stream, bool to_the_end);

  Wire& wire_;
  std::array<std::uint64_t, kStreamFiles.size()> offsets_;
  std::filesystem::path disk_;
  std::optional<ReceiptFile> receipts_;
  Delivery delivery_;
  std::optional<Lines> earlier_end_;  // as it was before the streams were begun anew
};

}  // namespace polder::remote
