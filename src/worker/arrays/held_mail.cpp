#include "worker/arrays/held_mail.hpp"

#include "worker/rounds/message_runs.hpp"

namespace polder::worker {

std::size_t Mail::size() const {
  std::size_t sum = runs.size();
  for (const Gap& gap : gaps) sum += gap.bytes.size();
  return sum;
}

void Mail::copy_to(std::span<std::byte> room) const {
  core::Packet all;
  std::size_t place = 0;
  for (const Gap& gap : gaps) {
    all.parts.push_back(bytes_in(runs).first(gap.place).subspan(std::exchange(place, gap.place)));
    all.parts.push_back(gap.bytes);
  }
  all.parts.push_back(bytes_in(runs).subspan(place));
  all.copy_to(room.data());
}

std::vector<core::Packet> Mail::by_sender() const {
  std::vector<core::Packet> packets;
  auto gap = gaps.begin();
  for (std::size_t place = 0; place < runs.size();) {
    auto [sender, left] = load_unaligned<RunHeader>(&bytes_in(runs)[place]);
    place += sizeof(RunHeader);
    for (auto& parts = packet_of(sender, packets).parts; left > 0; left -= parts.back().size()) {
      const std::size_t size =
          std::min(left, (gap != gaps.end() ? gap->place : runs.size()) - place);
      parts.push_back(size > 0 ? bytes_in(runs).subspan(place, size) : gap++->bytes);
      place += size;
    }
  }
  return packets;
}

PrivateBytes& HeldMail::whole() {
  if (gaps_.empty()) return held_;
  Mail mail;
  take(mail);
  held_.edit().resize(mail.size());
  mail.copy_to(std::as_writable_bytes(std::span(held_.edit())));
  return held_;
}

void HeldMail::begin_run(Rank sender) {
  run_start_ = held_.bytes().size();
  held_.edit() += chars_in(core::bytes_of(RunHeader{index(sender)}));
}

// A gap holds whole messages, so that no part of a packet ends inside one.
void HeldMail::add_to_run(BlobReader& parcel, std::size_t size) {
  std::string& runs = held_.edit();
  auto header = load_unaligned<RunHeader>(&bytes_in(runs)[run_start_]);
  header.bytes += size;
  std::memcpy(&runs[run_start_], &header, sizeof header);
  const std::size_t unit = held_.element().size;
  parcel.consume(size, 1, [&](std::size_t done, Bytes part) {
    const std::size_t head = std::min((unit - done % unit) % unit, part.size());
    const Bytes messages = part.subspan(head, (part.size() - head) / unit * unit);
    if (messages.size() >= kMaxPieceBytes / 2 && !parcel.blob().empty()) {
      runs += chars_in(part.first(head));
      gaps_.push_back({runs.size(), parcel.current_piece(), messages});
      part = part.subspan(head + messages.size());
    }
    runs += chars_in(part);
  });
}

void HeldMail::take(Mail& mail) {
  mail.runs.clear();
  mail.runs.swap(held_.edit());
  mail.gaps = std::exchange(gaps_, {});
}

}  // namespace polder::worker
