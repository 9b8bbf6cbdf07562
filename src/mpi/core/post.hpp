// Messages between ranks, and their matching. A send never waits: its copy leaves when the rank
// next passes a boundary. What arrives at a boundary is matched in order of sender, so no clock has
// a say.
#pragma once

#include <list>
#include <map>

#include "mpi/core/communicator.hpp"
#include "mpi/core/datatype.hpp"

namespace polder::mpi {

// Tags of the library's own, which MPI_ANY_TAG does not match.
inline constexpr int kCollectiveTag = -2;
inline constexpr int kFirstBatchTag = -4;    // and the next lower, for BSPlib's supersteps in turn
inline constexpr int kFirstReceiptTag = -8;  // and all lower, for synchronous sends

struct Envelope {
  std::uint64_t context = 0;
  int source = MPI_ANY_SOURCE;  // in the communicator
  int tag = MPI_ANY_TAG;
  std::uint64_t size = 0;
};

struct Receive {
  Envelope envelope;  // what it waits for, and then what it got
  Buffer buffer;
  int own_rank = 0;
  bool is_done = false;
  bool is_cancelled = false;
};
using Receiving = std::shared_ptr<Receive>;

class Post {
 public:
  void send(const Communicator& communicator, int rank, int tag, const Buffer& buffer,
            int receipt_tag = 0);
  // What it returns is done once the message has been matched.
  Receiving send_with_receipt(const Communicator& communicator, int rank, int tag,
                              const Buffer& buffer);
  Receiving receive(const Communicator& communicator, int source, int tag, Buffer buffer);
  void cancel(const Receiving& receive);

  // Of the message that such a receive would take now.
  std::optional<Envelope> find(const Communicator& communicator, int source, int tag);

  // Before a look at what has arrived. A program may spin on that, even if it always succeeds.
  void note_look();

  void pass_boundary() { exchange(nullptr); }
  void wait_until(const auto& is_over) {
    while (!is_over()) exchange(Call::name());
  }
  // A program may spin on this, so a test that fails passes one boundary and tries again.
  bool test(const auto& is_over) {
    note_look();
    if (is_over()) return true;
    pass_boundary();
    return static_cast<bool>(is_over());
  }

 private:
  struct Header {
    Envelope envelope;
    int sender = 0;       // in the job
    int receipt_tag = 0;  // 0 if the sender wants none
  };
  struct Message {
    Header header;
    std::string bytes;
  };

  void withdraw_offer();
  void clear_outbox();
  void enqueue(int job_rank, const Header& header, const Buffer& buffer);
  void exchange(const char* waiting_call);
  void match(std::string_view arrived);
  void deliver(const Header& header, std::string_view bytes, Receive& receive);
  std::list<Message>::iterator first_match(const Envelope& wanted);

  std::map<int, std::pair<std::size_t, std::string>> outbox_;  // by rank: place in parcels_, bytes
  std::vector<gate::Parcel> parcels_;
  gate::Outbox offer_;
  bool has_offered_ = false;
  std::size_t outbox_bytes_ = 0;
  std::list<Receiving> waiting_;
  std::list<Message> unexpected_;
  unsigned receipts_ = 0;
  int looks_ = 0;  // since the last boundary
};

Post& post();

}  // namespace polder::mpi
