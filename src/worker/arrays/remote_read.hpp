// The part of one read that goes through the agent.
#pragma once

#include <deque>

#include "worker/connection/agent_connection.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {

class RemoteRead {
 public:
  // What to ask of one owner, and where the answer's bytes belong.
  class Part {
   public:
    explicit Part(Lookup lookup) : lookup_(std::move(lookup)) {}

    void add(std::uint64_t offset, std::span<std::byte> out);
    // Where those bytes will be, if they are the last that were added. Otherwise null.
    const std::byte* find_repeat(std::uint64_t offset, std::size_t size) const;

   private:
    friend class RemoteRead;

    Lookup take_lookup();
    void take_answer(BlobReader& answer, std::size_t size);
    void scatter(BlobReader& answer, std::size_t size);
    void finish();

    Lookup lookup_;
    std::vector<std::span<std::byte>> destinations_;
    std::size_t filled_ = 0;  // of those
    // If the spans lie close together, all from the first to the last is fetched into this.
    std::optional<ByteSpan> stretch_;
    std::string stretch_bytes_;
  };

  Part& add_part(Lookup lookup) { return parts_.emplace_back(std::move(lookup)); }

  // Calls `meanwhile` when the first questions are on their way.
  void fetch(AgentConnection& agent, const std::function<void()>& meanwhile);

 private:
  std::deque<Part> parts_;
};

}  // namespace polder::worker
