// `polder porter`: a node's task in its block's Slurm step. It starts a relay for each call of the
// trunk that began the step, and ends once it has neither. See journal/one-step-for-a-block.md.
#pragma once

#include <cstdint>
#include <string>

#include "model/codec.hpp"

namespace polder::remote {

// Its one message on standard output. Standard input brings an Identity that only this step has.
struct PorterAddress {
  std::string node;
  std::uint16_t port = 0;
  POLDER_FIELDS(node, port)
};

int run_porter();

}  // namespace polder::remote
